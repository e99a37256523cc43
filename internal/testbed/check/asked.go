package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file requires that a zone changes mode when it must, and only then. Every state on the way may be
// proven, and the mode still be the wrong one.

const (
	// followWithin is ample for a zone with no failure and no fault to leave one mode and enter another.
	followWithin = 3 * time.Second
	// restAfter is ample for such a zone to have carried out all that was asked of it before.
	restAfter = time.Second
)

// quiet reports whether nothing has stood in the way of a zone, or of those that it may wait for, since a moment.
func (z *zone) quiet(since time.Duration) bool {
	p := z.part
	return healthy(p.header.Network) && !p.burning.since(since) && (!p.options.SlowRelays || z.switchedBy <= since) &&
		!slices.ContainsFunc(append(z.partners(since), z), func(z *zone) bool { return z.hampered.since(since) || z.manned.since(since) || z.mayWaitOut(since) })
}

// judgeFollowing requires that an island which has formed by itself is followed, whatever its zone was doing.
//
// `Unfollowed`: an island formed by itself 3 s ago, with no failure or fault since, and relays have yet to move. Slow disks
// count as a failure only if they are the leader's or a majority's. The island may wait for a tie that an operator works.
//
//reference:report Invariants
func (z *zone) judgeFollowing() {
	p := z.part
	for _, l := range z.links {
		s, since := l.site, p.now-followWithin
		if !s.Island || !s.byHand || s.stirred > since || z.formedWithout || !z.quiet(since) || z.awaitsAttendant(since) {
			continue
		}
		p.verdicts[invariants].Checked++
		if z.changing.on && !z.standsAt(z.needs(s)) { // one that is withdrawn stays while an open tie bars it
			z.violate(invariants, p.now, "Unfollowed: %s had formed by itself %v before, and its relays had not all moved", s, (p.now - s.stirred).Round(time.Millisecond))
		}
	}
}

// awaitsAttendant reports whether a tie with no device of its own has had leave to close since a moment. Only its
// operator can give that back.
func (z *zone) awaitsAttendant(since time.Duration) bool {
	return slices.ContainsFunc(z.links, func(l *link) bool {
		s := l.site
		return !s.Island && s.attended() && s.permitted.since(since)
	})
}

// notePermit takes a permit from the log, since no record shows the leave that an attended switch's node gives.
func (z *zone) notePermit(logged *node.Modes) {
	for _, l := range z.links {
		if logged.Away && logged.Serves == node.Site(l.site.Index) {
			l.site.permitted.set(true, z.part.now)
		}
	}
}

// attended reports whether an operator works the switch, by what its node answers.
func (s *site) attended() bool { return slices.Contains(s.part.header.Attended, node.Site(s.Index)) }

// lastAsked is when anything last happened that may take a zone to another mode.
func (z *zone) lastAsked() time.Duration {
	last := max(z.steered, z.orderedAt)
	for _, l := range z.links {
		if l.site.Control == plan.Switched {
			last = max(last, l.site.stirred)
		}
		if l.site.Control == plan.Switched && l.site.status.Connected {
			last = max(last, l.site.awoke) // a node that starts makes a refused request anew
		}
	}
	return last
}

func (z *zone) noteRest() {
	p, asked := z.part, z.lastAsked()
	// What was asked of it amid failures may still be on its way.
	heard := z.calm(asked-Patience) || z.calm(p.now-Patience)
	if since := p.now - restAfter; p.began && asked < since && heard && !z.changing.since(since) && z.quiet(since) {
		z.rested = p.now
	}
}

// keepingMayEnd reports whether the log keeps a mode only for tags that are off, or for holds while one is being lifted.
func (z *zone) keepingMayEnd() bool {
	tagged, lifting := slices.ContainsFunc(z.relays, func(r relay) bool { return r.tag.on.on }), false
	for _, order := range z.holds.open {
		lifting = lifting || order.lifts
	}
	return z.keptIn != 0 && !tagged && (lifting || !z.holds.crewLogged.on)
}

// judgeAsked requires that a zone at rest gives a relay no other default, as it might after the loss of its log.
// What people have done to its relays since may leave it no choice.
func (r *relay) judgeAsked(group plan.Group) {
	z, p := r.zone, r.zone.part
	if z.rested <= z.lastAsked() || z.manned.since(z.rested) || r.replanned || !p.header.Virtual {
		return
	}
	if r.held > z.latest() && (z.turnIsDue() || z.keepingMayEnd()) {
		return // it has the epoch before its leader, whose record alone shows the orders
	}
	z.violate(invariants, p.now, "Unasked: %s was moved to group %d, out of %s, though nothing had asked for another mode", r, group, z.routes[z.goal].Name)
	z.rested = 0
}
