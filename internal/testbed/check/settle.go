package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
)

// This file compares each relay with an instant oracle: how soon it follows, and how often it is right.

// following is how a relay keeps up with the oracle.
type following struct {
	oracle plan.Group
	// lastRight[g] is when the oracle last left group g.
	lastRight []time.Duration
	accounted time.Duration
	// astray holds while it is not on the oracle's group, and below while it is on a faster one, or another mode's.
	astray, below spell
	// stuck is set once that has been reported, and lengthens the violation.
	stuck func()

	wear

	moves []move
	// received counts the zone's deliveries that it has reached.
	received int
	switches int
	// swings are the switches since the last that had a reason.
	swings []time.Duration

	// healing is set from the return of contact until it is current: on the oracle's group, at epoch healedTo.
	healing  bool
	healedTo uint64
}

// move is a switching sample: a change after which the relay needs another group.
type move struct {
	*delivery
	switchover *switchover
	to         plan.Group
	// superseded is set once a later change has moved the oracle again.
	superseded bool
	// faster is set if it goes down the ladder, and hadRoom once the inverters are no longer the reason that it is late.
	faster, hadRoom bool
	// switching is the zone's timeSwitching when it became due.
	switching time.Duration
}

// consult asks the oracle again, after a change in the sites' wishes or from a mode.
func (z *zone) consult(cause *delivery, from int) {
	p := z.part
	if z.bad.wished = p.now; z.goal == 0 {
		z.wished.Fastest(z.fastest)
	}
	var whole *switchover
	for i, group := range z.fastest {
		r := &z.relays[i]
		if z.goal > 0 {
			group = z.routes[z.goal].end(i)
		}
		if group == r.oracle {
			continue
		}
		r.account()
		for m := range r.moves {
			r.moves[m].superseded = true
		}
		if cause != nil && p.began && group != r.group {
			if whole == nil {
				whole = &switchover{cause: cause.site.cause(), modal: from != z.goal, from: from, to: z.goal}
			}
			r.moves = append(r.moves, move{delivery: cause, switchover: whole, to: group, faster: group < min(r.group, r.top), switching: z.timeSwitching()})
			whole.relays, whole.due = whole.relays+1, whole.due+1
		}
		r.lastRight[r.oracle], r.oracle = p.now, group
		if z.covers(p.now) {
			p.figures.Changes.Oracle++
		}
		r.progress()
	}
	if whole != nil {
		z.measureWaves(whole, from)
	}
}

// progress ends the samples that the relay has now met.
func (r *relay) progress() {
	z, p := r.zone, r.zone.part
	if r.astray.set(r.group != r.oracle, p.now) {
		r.stuck = nil
	}
	r.below.set(r.group < r.oracle || r.astray.on && r.group > r.top, p.now)
	r.reviewRest()
	if r.healing && r.held >= max(1, r.healedTo) && !r.astray.on {
		r.healEnds(false)
	}
	if len(r.moves) == 0 || !r.armed() {
		return
	}
	held := z.epoch(r.held)
	obeys := held != nil && held.Groups[r.index] == int(r.group)
	r.moves = slices.DeleteFunc(r.moves, func(m move) bool {
		met := r.group == m.to || m.superseded && obeys && (m.unseen || m.epoch != nil && m.epoch.number <= r.held)
		if met {
			r.moveEnds(m, false)
		}
		return met
	})
}

// hindered reports whether the relay has been away, picked up or unwritable, or its zone manned, since a moment.
func (r *relay) hindered(since time.Duration) bool {
	return r.away.since(since) || r.picked.since(since) || r.impaired.since(since) || r.zone.manned.since(since)
}

// anyAhead reports whether a test holds for the relay, or for any that would have to move
// before it: its backups on the way up, and its primaries on the way down.
func (r *relay) anyAhead(up bool, test func(*relay) bool) bool {
	next := r.primaries
	if up {
		next = r.backups
	}
	return test(r) || slices.ContainsFunc(next, func(other *relay) bool { return other.anyAhead(up, test) })
}

// heldUp reports whether, since a moment, the relay has been due to move a way in which a
// relay was away or picked up. A later change may have turned it round.
func (r *relay) heldUp(since time.Duration) bool {
	hindered := func(other *relay) bool { return other.hindered(since) }
	return r.below.since(since) && r.anyAhead(true, hindered) || r.above.since(since) && r.anyAhead(false, hindered)
}

// forcedSince is how long after a moment pickups kept the relay from moving: until its own last dropout,
// or that after which a relay ahead of it moved. A later change can end the wait with the pickup still on.
func (r *relay) forcedSince(since time.Duration) time.Duration {
	until := since
	if !r.picked.on && r.picked.since(since) {
		until = r.picked.edge
	}
	note := func(other *relay) bool {
		if until = max(until, other.freed); other.picked.on && other.astray.since(since) {
			until = r.zone.part.now
		}
		return false
	}
	_ = r.below.since(since) && r.anyAhead(true, note) || r.above.since(since) && r.anyAhead(false, note)
	return until - since
}

// inPlay reports whether a switch has been asked for, or has been away, since a moment.
func (s *site) inPlay(since time.Duration) bool {
	return s.Control == plan.Switched && (s.wish > 0 || s.position == plan.Away || s.stirred > since)
}

// partners lists the zones of the switches that have been in play since a moment. Such a switch waits for all of
// them, and this zone for the switch.
func (z *zone) partners(since time.Duration) (zones []*zone) {
	for _, l := range z.links {
		if l.site.inPlay(since) {
			zones = append(zones, l.site.zones()...)
		}
	}
	return zones
}

// modeHeldUp reports whether, since a move became due, a change of mode has been under way in which a relay
// was hindered. A switch also waits for its other zones, and moves only while no fault burns.
//
// In a change of mode, any relay of the zones concerned can block a sample. So can a fault that keeps a switch from moving.
//
//reference:report Samples
func (z *zone) modeHeldUp(m move) bool {
	if !z.changing.since(m.at) && !m.switchover.modal {
		return false
	}
	zones := []*zone{z}
	for _, l := range z.links {
		if s := l.site; s.inPlay(m.at) || s.Control == plan.Switched && s == m.site {
			if zones = append(zones, s.zones()...); s.away.since(m.at) || s.part.burning.since(m.at) {
				return true
			}
		}
	}
	return slices.ContainsFunc(zones, func(z *zone) bool {
		return z.stalled.since(m.at) || slices.ContainsFunc(z.relays, func(r relay) bool { return r.hindered(m.at) })
	})
}

func (r *relay) moveEnds(m move, unfinished bool) {
	z, p := r.zone, r.zone.part
	o := figures.Outcome{Took: p.now - m.at, Unfinished: unfinished}
	o.Blocked = r.cutFrom(m.delivery) || r.heldUp(m.at) || z.modeHeldUp(m) || r.aimedElsewhere(m)
	m.switchover.moved(r, m.at, o)
	deferred := r.above.since(m.at) && r.anyAhead(false, func(other *relay) bool { return other.putOff(m.at) })
	if !deferred {
		r.judgePromptness(m, o)
	}
	switch {
	case !z.covers(m.at):
	case deferred && !o.Blocked:
		p.figures.Deferred++
	default:
		p.figures.Switching.Add(o)
		z.sample(Switching, m.at, o)
		p.figures.Forced.Add(figures.Outcome{Took: r.forcedSince(m.at)})
		if !o.Blocked {
			z.switching.Add(o.Duration())
		}
	}
}

// aimedElsewhere reports whether the zone had reason to name another group than the oracle's: it may lack
// another site's news, or be in doubt about a switch.
func (r *relay) aimedElsewhere(m move) bool {
	return m.epoch != nil && m.epoch.Groups[r.index] != int(m.to) &&
		slices.ContainsFunc(r.zone.links, func(l *link) bool { return l.site.away.since(m.at) || l.site.inDoubt(m) })
}

// inDoubt reports whether, since a move became due, a switch has had a request that one zone may serve
// while another refuses it or is in trouble, or has had yet to come back from an earlier one.
func (s *site) inDoubt(m move) bool {
	since := m.at
	returning := !m.switchover.modal && s.wish == 0 && (s.position == plan.Away || s.stirred > since)
	return s.Control == plan.Switched && (returning || s.declined.since(since) ||
		(s.wish > 0 || s.stirred > since) && slices.ContainsFunc(s.zones(), func(z *zone) bool { return !z.calm(since) }))
}

func (r *relay) healEnds(unfinished bool) {
	since := r.isolated.edge
	blocked := r.zone.stalled.since(since+r.zone.part.lag) || r.heldUp(since+r.zone.part.lag)
	r.zone.part.figures.Heal.Add(figures.Outcome{Took: r.zone.part.now - since, Unfinished: unfinished, Blocked: blocked})
	r.healing = false
}

// account adds up the time for which the relay has been reachable, and on a wrong group.
func (r *relay) account() {
	z, p := r.zone, r.zone.part
	since := r.accounted
	r.accounted = p.now
	if !z.chosen || !r.working() {
		return
	}
	var wrong time.Duration
	switch {
	case !r.armed() && r.group != plan.Inactive:
		wrong = p.covered(since)
	case r.group != r.oracle:
		wrong = p.covered(max(since, r.lastRight[r.group]+settleWithin))
	}
	p.figures.RunningS += p.covered(since).Seconds()
	if r.group == r.top {
		p.figures.FallbackS += wrong.Seconds()
	}
	if r.isolated.on {
		return
	}
	p.figures.ReachableS += p.covered(since).Seconds()
	p.figures.WrongS += wrong.Seconds()
	if r.Groups() > 1 {
		p.figures.SwitchableS += p.covered(since).Seconds()
		p.figures.SwitchableWrongS += wrong.Seconds()
	}
}

func (r *relay) countSwitch(cause node.Cause) {
	z, changes := r.zone, &r.zone.part.figures.Changes
	r.judgeSwings()
	if !z.covers(z.part.now) {
		return
	}
	r.switches++
	changes.System++
	changes.BusiestRelay = max(changes.BusiestRelay, r.switches)
	if cause == node.CauseFallback {
		changes.Fallbacks++
		r.noteFallback()
	}
}

func (r *relay) sweep() {
	z, p := r.zone, r.zone.part
	r.catchUp()
	r.expire()
	r.judgeManned()
	r.judgeBypassed()
	r.judgeHeld()
	if r.astray.on && r.stuck != nil {
		r.stuck()
		return
	}
	if !r.astray.on || !z.overdue(max(r.astray.edge, z.steered)) || z.faulted.since(p.now-aftermath) {
		return
	}
	if slices.ContainsFunc(z.partners(p.now-Patience), func(other *zone) bool { return !other.settled() }) {
		return
	}
	// Slow links and rationed switches may keep a relay above the oracle's group, never below.
	putOff := func(other *relay) bool { return other.putOff(p.now - Patience) }
	if r.below.on && z.overdue(r.below.edge) || healthy(p.header.Network) && !r.anyAhead(false, putOff) {
		r.stuck = z.violateOn(convergence, p.now, "%s is on group %d, and has not been on the right one (now %d) since %.3f s",
			r, r.group, r.oracle, p.seconds(r.astray.edge))
	}
}

func (r *relay) expire() {
	r.moves = slices.DeleteFunc(r.moves, func(m move) bool {
		stale := r.zone.part.stale(m.at)
		if stale {
			r.moveEnds(m, true)
		}
		return stale
	})
}

func (r *relay) end() {
	r.expire()
	if r.healing {
		r.healEnds(true)
	}
}
