package replay

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// This file checks what relays switch to and when: P3, P5 and the 500 ms of P4.

// relay is a device, with the process of its node.
type relay struct {
	*process
	*spec.Relay
	person
	// group is 0 while it has no power, and kept is the last that it had.
	index, group, kept int
	epoch              uint64
	// former are the epochs under which a write may still be on its way.
	former                                   []heldUntil
	picked, operated, commissioned, bypassed bool
	// disturbed is when it last lost power, or came into service.
	adoptedAt, blindUntil, pickedAt, droppedAt, faultedAt, disturbed time.Duration
}

type heldUntil struct {
	epoch uint64
	until time.Duration
}

// move is a relay that an epoch sends to another group, because of a change scheduled at a time.
type move struct {
	relay *relay
	epoch uint64
	from  time.Duration
	// switched is set if a switch had to move first, which the simulated ones do not while their substation has a fault.
	switched bool
}

const (
	followCalm  = "ms to follow a change, calm zones"
	idleSeconds = "zone-seconds with a relay needlessly on its default"
	followAny   = "ms to follow a change, nothing left out"
)

func (p *part) takeRelay(r *relay, rec *record) bool {
	z := r.zones[0]
	switch rec.K {
	case "adopted":
		p.check("P3 epoch rises", rec.Epoch >= r.epoch, "%s goes from epoch %d to %d", r.name, r.epoch, rec.Epoch)
		r.former = slices.DeleteFunc(append(r.former, heldUntil{r.epoch, p.now + r.WriteBound + p.lag}), func(h heldUntil) bool { return h.until < p.now })
		if r.epoch = rec.Epoch; r.adoptedAt <= r.started && p.begun && r.started > 0 && p.calm(z, r.started+p.lag) {
			p.sheet.Note("s from a gateway's start to its first epoch, calm zones", (p.now - r.started).Seconds())
		}
		r.adoptedAt = p.now
		p.after(1, func() {
			p.check("P3 certified", z.epochs[rec.Epoch] != nil, "%s holds epoch %d, which nobody certified", r.name, rec.Epoch)
		})
	case "completed":
		return p.takeCertificate(z, rec)
	case "active":
		p.switchGroup(r, rec)
	case "power_off":
		r.group, r.picked, r.operated, r.disturbed, z.calmAt = 0, false, false, p.now, p.now
		z.touch()
	case "bypassed", "in_service":
		r.bypassed, r.picked, r.disturbed, z.calmAt = rec.K == "bypassed", false, p.now, p.now
		z.touch()
	case "commissioned":
		r.commissioned = true
	case "released":
		r.released = true
	case "local", "remote":
		p.takePerson(r, rec)
	case "pickup":
		if !r.picked {
			r.picked, r.pickedAt = true, p.now
		}
		p.pickUp(r, rec.OperateS)
	case "trip":
		r.operated = true
		p.trip(r)
	case "dropout":
		r.picked, r.operated, r.droppedAt = false, false, p.now
	case "leased":
	default:
		return false
	}
	if rec.K == "adopted" || rec.K == "active" {
		p.sweepMoves(z)
	}
	return true
}

// judgeCause allows without a certificate only the fallback of the last group.
func (p *part) judgeCause(r *relay, rec *record) {
	z := r.zones[0]
	switch {
	case rec.Cause == "outside":
		p.check("person wins", r.local, "%s is changed from outside, with nobody in control of it", r.name)
	case (r.chosen || r.local) && rec.Cause == "start" && rec.Group == r.kept, r.chosen && rec.Cause == "grant" && rec.Group == r.found:
	case rec.Cause != "grant":
		p.check("P4 own fallback", rec.Group == r.Fallback(r.kept), "%s goes from group %d to %d by %s", r.name, r.kept, rec.Group, rec.Cause)
	case rec.Group != r.Fallback(r.kept):
		held := append(slices.Clone(r.former), heldUntil{r.epoch, p.now})
		held = slices.DeleteFunc(held, func(h heldUntil) bool { return h.until < p.now })
		p.after(1, func() {
			named := slices.ContainsFunc(held, func(h heldUntil) bool {
				e := z.epochs[h.epoch]
				return e != nil && e.signed && int(e.groups[r.index]) == rec.Group
			})
			p.check("P3 group named", named, "%s is on group %d, which epoch %d does not certify", r.name, rec.Group, held[len(held)-1].epoch)
		})
		if r.Leased(rec.Group) {
			p.check("commissioned", r.commissioned, "%s is leased, and has never passed", r.name)
		}
	}
}

func (p *part) switchGroup(r *relay, rec *record) {
	z := r.zones[0]
	p.judgeCause(r, rec)
	if rec.Cause == "grant" {
		p.judgeKept(r, rec.Group)
		p.judgeSideStep(r, rec.Group)
	}
	p.judgePerson(r, rec)
	if r.group != 0 && rec.Group != r.group && rec.Cause != "start" {
		// Its timer cannot have run out before the pickup, so a whole stagger must have passed.
		overdue := r.operated && rec.Cause == "fallback" && p.now-r.pickedAt >= r.Stagger*99/100
		p.check("P5 pickup", overdue || !r.picked && !p.heldUp(r), "%s changes group during a pickup", r.name)
	}
	if since := min(spec.Leaderless(z.outages), r.outage.Since()); since != spec.Never && r.group != 0 && r.Leased(r.kept) && !r.Leased(rec.Group) && !r.chosen {
		p.sheet.Note("s from losing contact to the default", (p.now - since).Seconds())
	}
	if r.group == 0 {
		r.disturbed, z.calmAt = p.now+r.SwitchTime, p.now
	}
	if r.kept > 0 && !r.Settings(r.kept).Trips() {
		r.disturbed = p.now + r.SwitchTime // it was no primary in a fault that is already on
	}
	r.group, r.blindUntil = min(rec.Group, len(r.Ladder)+len(r.Others)), p.now+r.SwitchTime
	r.kept = r.group
	for _, f := range p.faults {
		if w := f.witnesses[r]; w != nil {
			f.judged = false
			p.quicken(w)
		}
	}
	z.touch()
}

func (p *part) expectMoves(z *zone, c *certificate, before *epoch, cause report, switched bool) {
	for i, r := range z.relays {
		if p.begun && cause.at > 0 && len(before.groups) == len(c.Groups) && i < len(c.Groups) && c.Groups[i] != int(before.groups[i]) && r.Dwell == 0 && r.Budget == 0 {
			z.moves = append(z.moves, move{r, c.Epoch, cause.at, switched})
		}
	}
	p.sweepMoves(z) // across machines this comes late, and a relay may have moved already
}

// sweepMoves ends each move once the relay is on the group of that epoch or a later one.
// One that is given up on, or is already late when the history ends, took for ever.
func (p *part) sweepMoves(z *zone) {
	z.moves = slices.DeleteFunc(z.moves, func(m move) bool {
		r, tookMS := m.relay, 1000*(p.now-m.from).Seconds()
		if e := z.epochs[r.epoch]; e == nil || !e.signed || r.epoch < m.epoch || int(e.groups[r.index]) != r.group {
			if age := p.now - m.from; age < 2*spec.Release && (!p.ended || age <= spec.Follow) {
				return false
			}
			tookMS = math.Inf(1)
		}
		p.sheet.Note(followAny, tookMS)
		faulted := func(other *zone) bool { return (other == z || m.switched) && other.faultAt >= m.from-p.lag }
		if p.calm(z, m.from-spec.Fallback) && !slices.ContainsFunc(slices.Collect(maps.Values(p.zones)), faulted) {
			p.sheet.Note(followCalm, tookMS)
		}
		return true
	})
}

// judgeLearning wants each relay of a calm zone to have heard of every epoch that is not recent, though it need not move.
// A gateway that has restarted must have been told again.
func (p *part) judgeLearning(z *zone) {
	since := p.now - spec.Fallback
	for len(z.certified) > 1 && z.certified[1].at <= since {
		z.certified = z.certified[1:]
	}
	if !p.begun || !p.calm(z, since) || len(z.certified) == 0 || z.certified[0].at > since {
		return
	}
	heldUp := z.log.Phase != 0 && slices.ContainsFunc(z.relays, func(r *relay) bool { return r.group == 0 })
	moves := map[int]bool{}
	for _, m := range z.loggedMode().Moves {
		moves[m.Relay] = true
	}
	for _, r := range z.relays {
		if heldUp && moves[r.index] {
			continue // while its move waits for a relay that is still booting, it cannot take up an epoch that names it
		}
		if due := z.certified[0].epoch; r.awake && r.group != 0 && !p.excused(r) {
			p.check("epoch learned", r.epoch >= due && r.adoptedAt >= r.started, "%s, which started at %v, has not heard of epoch %d or a later one", r.name, r.started, due)
		}
	}
}

// noteIdle counts a second in which a relay of a calm zone is on its default and need not be.
func (p *part) noteIdle(z *zone) {
	for _, r := range z.relays {
		if p.begun && p.calm(z, p.now-spec.Fallback) && r.group == len(r.Ladder) && r.group > 1 && !p.mixed() && z.In(z.Mode(spec.Normal), z.groups()) {
			r.group--
			idle := z.Conflict(p) == ""
			if r.group++; idle {
				p.sheet.Note(idleSeconds, 1)
				return
			}
		}
	}
}

// Conclude makes the checks that need every stream.
//
// `P4 500 ms` needs 100 moves in zones with no failure for 5 s and no fault meanwhile. The time with nothing left out is shown beside it.
//
//reference:audit What a check allows
func Conclude(sheet *verdict.Sheet) {
	adapted, idle := sheet.Score("P3 group named").Made > 0, len(sheet.Samples(idleSeconds))
	sheet.Check("adapts", adapted || idle < 10, "no relay ever left its default, in %d zone-seconds in which one could", idle)
	for name, figure := range map[string]string{"P4 500 ms": followCalm, "P4 500 ms, modes": followOrder} {
		if all := sheet.Samples(figure); len(all) >= 100 {
			p99 := all[len(all)*99/100]
			sheet.Check(name, p99 <= 1000*spec.Follow.Seconds(), "the 99th percentile of %d moves in calm zones is %.0f ms", len(all), p99)
		}
	}
}
