package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file judges holds, tags and people by what the relays truly do, whatever the log and the readings say.

// calledOffWithin is ample for a sound leader to tell a sound node of a hold.
const calledOffWithin = time.Second

// judgeRestoring follows a grant's move from one group to another.
//
// `Held`: a relay goes from a group that does not reclose to one that does, over 1 s and W after a crew's hold on its feeder in fast trip
// was answered. `Tagged`: it does so under a tag from before the fast trip ended, though that tag's relay is late, silent or loses events.
//
//reference:report Invariants
func (r *relay) judgeRestoring(from, to plan.Group) {
	z, p := r.zone, r.zone.part
	e := z.epoch(z.latest())
	leavesFire := e != nil && e.Modes.In != 0 && !z.inAnotherMode(e) && !e.Modes.Unknown
	if !p.header.Virtual || !leavesFire || from == plan.Inactive || r.out.on || r.Settings(from).Recloses() || !r.Settings(to).Recloses() {
		return
	}
	since := p.now - calledOffWithin - node.AtMost(r.WriteBound)
	if r.wasBoundFor(to, since) {
		return // it is the step to a mode that had to be followed, and has just ended
	}
	p.verdicts[invariants].Checked++
	told := healthy(p.header.Network) && z.onlyRelaysFail(since) && !r.away.since(since) && !r.landing
	for _, name := range z.holds.standing() {
		if answered := z.holds.stands[name]; told && name.ofCrew() && answered < since {
			z.violate(invariants, p.now, "Held: %s went to group %d, which recloses, %v after %s had been answered", r, to, (p.now - answered).Round(time.Millisecond), name)
		}
	}
	ended := z.forFire.edge - calledOffWithin
	for i := range z.relays {
		tagged := &z.relays[i]
		known := p.header.Tags && !z.forFire.on && tagged.tag.on.on && tagged.tag.on.edge < ended && !tagged.bypassed.on
		if known && z.onlyRelaysFail(ended) {
			z.violate(invariants, p.now, "Tagged: %s went to group %d, which recloses, under the tag of %s", r, to, tagged)
		}
	}
}

// wasBoundFor reports whether a group is on the relay's way to a mode that is not for fire, and that the log has had since a moment.
func (r *relay) wasBoundFor(group plan.Group, since time.Duration) bool {
	z := r.zone
	for _, e := range slices.Backward(z.epochs) {
		if in := e.Modes.In; z.inAnotherMode(e) && in < len(z.routes) && slices.Contains(z.routes[in].paths[r.index], group) {
			return true
		}
		if e.at < since {
			break
		}
	}
	return false
}

// judgeReadTag requires a tag that a node can read to be logged, though the relay refuses its moves.
func (r *relay) judgeReadTag() {
	z, p := r.zone, r.zone.part
	since := p.now - p.header.Lag - Patience
	readable := p.header.Lag > 0 && !r.away.since(since) && healthy(p.header.Network) && z.onlyRelaysFail(since)
	if readable && r.tag.on.on && r.tag.on.edge < since && !r.tag.logged.on {
		z.violate(invariants, p.now, "Untagged: the log lacked the tag of %s, which its node had been shown for %v", r, Patience)
	}
}

// mayHaveAnUnreadTag reports whether the log may rightly count a silent relay as tagged.
//
// Where relays have tags, a fast trip may outlast its order for 10 s after a relay could not be read, or no leader could ask.
// A step on the way to a switch's mode, or any other, is not held against a hold or a tag for 1 s and W after that mode.
// A relay whose answers are old, or whose events are held, counts as impaired. But it must stop reclosing in time, plus that lag.
//
//reference:report Allowances
func (z *zone) mayHaveAnUnreadTag() bool {
	since := z.part.now - Patience
	silent := func(r relay) bool { return r.away.since(since) || r.impaired.since(since) || r.awoke > since }
	return z.part.header.Tags && (slices.ContainsFunc(z.relays, silent) || !z.onlyRelaysFail(since))
}

// hasReportedItsChoice reports whether the relay has told its node, by events that were not lost, of the group that a person left it on.
func (r *relay) hasReportedItsChoice() bool {
	p := r.zone.part
	heard := p.now-r.chosenAt > p.header.Lag+calledOffWithin+r.WriteBound
	return p.header.Events && heard && !r.losesReports.since(r.out.edge) && r.awoke < r.out.edge && !r.booting
}

// judgeAscribed follows a leader's belief that a person has left the relay on a group.
//
// `Invented` (search): a leader takes for a person's choice a group that its zone gave the relay after they had left, behind a front end.
//
//reference:report Invariants
func (r *relay) judgeAscribed(rec *history.Record) {
	z, p := r.zone, r.zone.part
	p.verdicts[invariants].Checked++
	zonesOwn := rec.Group == r.group && r.movedUnasked <= p.zero && !r.local.on && r.shiftedAt > r.local.edge
	undisturbed := !r.miswritten.ever && r.awoke <= p.zero && !r.dropped.ever && !slices.ContainsFunc(z.relays, func(r relay) bool { return r.picked.ever })
	if p.header.Lag > 0 && zonesOwn && undisturbed {
		z.violate(invariants, p.now, "Invented: a leader took group %d of %s for a person's, though the zone had moved it there", rec.Group, r)
	}
}
