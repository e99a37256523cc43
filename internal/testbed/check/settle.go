package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file compares each relay with an instant oracle: how soon it follows, and how often it is right.

// following is how a relay keeps up with the oracle.
type following struct {
	oracle plan.Group
	// lastRight[g] is when the oracle last left group g.
	lastRight []time.Duration
	accounted time.Duration
	// astray holds while it is not on the oracle's group, and below while it is on a faster one.
	astray, below spell
	// stuck is set once that has been reported.
	stuck bool

	wear

	moves []move
	// received counts the zone's deliveries that it has reached.
	received int
	switches int

	// healing is set from the return of contact until it is current: on the oracle's group, at epoch healedTo.
	healing  bool
	healedTo uint64
}

// move is a switching sample: a change after which the relay needs another group.
type move struct {
	*delivery
	to plan.Group
	// superseded is set once a later change has moved the oracle again.
	superseded bool
}

// consult asks the oracle again, after a change in the sites' wishes.
func (z *zone) consult(cause *delivery) {
	p := z.part
	z.wished.Fastest(z.fastest)
	for i, group := range z.fastest {
		r := &z.relays[i]
		if group == r.oracle {
			continue
		}
		r.account()
		for m := range r.moves {
			r.moves[m].superseded = true
		}
		if cause != nil && p.began && group != r.group {
			r.moves = append(r.moves, move{delivery: cause, to: group})
		}
		r.lastRight[r.oracle], r.oracle = p.now, group
		if z.covers(p.now) {
			p.figures.changes.Oracle++
		}
		r.progress()
	}
}

// progress ends the samples that the relay has now met.
func (r *relay) progress() {
	z, p := r.zone, r.zone.part
	if r.astray.set(r.group != r.oracle, p.now) {
		r.stuck = false
	}
	r.below.set(r.group < r.oracle, p.now)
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

// hindered reports whether the relay has been away or picked up since a moment.
func (r *relay) hindered(since time.Duration) bool {
	return r.away.since(since) || r.picked.since(since)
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

func (r *relay) moveEnds(m move, unfinished bool) {
	z, p := r.zone, r.zone.part
	o := outcome{took: p.now - m.at, unfinished: unfinished}
	o.blocked = r.cutFrom(m.delivery) || r.heldUp(m.at)
	// The zone aimed elsewhere than the oracle: it may lack another site's news.
	astray := m.epoch != nil && m.epoch.Groups[r.index] != int(m.to)
	if astray && !o.blocked {
		o.blocked = slices.ContainsFunc(z.links, func(l *link) bool { return l.site.away.since(m.at) })
	}
	if r.above.since(m.at) && !o.blocked && r.anyAhead(false, func(other *relay) bool { return other.putOff(m.at) }) {
		if z.covers(m.at) {
			p.figures.deferred++
		}
		return
	}
	if z.covers(m.at) {
		p.figures.switching.add(o)
		if !o.blocked {
			z.switching.add(o.duration())
		}
	}
	if !o.blocked && healthy(p.header.Network) && !z.troubled.since(m.at-aftermath) {
		p.figures.promptness.add(r, m.at, o)
	}
}

func (r *relay) healEnds(unfinished bool) {
	since := r.isolated.edge
	blocked := r.zone.stalled.since(since+r.zone.part.lag) || r.heldUp(since+r.zone.part.lag)
	r.zone.part.figures.heal.add(outcome{took: r.zone.part.now - since, unfinished: unfinished, blocked: blocked})
	r.healing = false
}

// account adds up the time for which the relay has been reachable, and on a wrong group.
func (r *relay) account() {
	z, p := r.zone, r.zone.part
	since := r.accounted
	r.accounted = p.now
	if !z.chosen || !r.running() {
		return
	}
	var wrong time.Duration
	switch {
	case r.group > r.top:
		wrong = p.covered(since)
	case r.group != r.oracle:
		wrong = p.covered(max(since, r.lastRight[r.group]+settleWithin))
	}
	p.figures.runningS += p.covered(since).Seconds()
	if r.group == r.top {
		p.figures.fallbackS += wrong.Seconds()
	}
	if r.isolated.on {
		return
	}
	p.figures.reachableS += p.covered(since).Seconds()
	p.figures.wrongS += wrong.Seconds()
	if r.top > 1 {
		p.figures.switchableS += p.covered(since).Seconds()
		p.figures.switchableWrongS += wrong.Seconds()
	}
}

func (r *relay) countSwitch(cause node.Cause) {
	z, changes := r.zone, &r.zone.part.figures.changes
	if !z.covers(z.part.now) {
		return
	}
	r.switches++
	changes.System++
	changes.BusiestRelay = max(changes.BusiestRelay, r.switches)
	if cause == node.CauseFallback {
		changes.Fallbacks++
	}
}

func (r *relay) sweep() {
	z, p := r.zone, r.zone.part
	r.catchUp()
	r.expire()
	if !r.astray.on || r.stuck || !z.overdue(r.astray.edge) || z.faulted.since(p.now-aftermath) {
		return
	}
	// Slow links and rationed switches may keep a relay above the oracle's group, never below.
	putOff := func(other *relay) bool { return other.putOff(p.now - Patience) }
	if r.below.on && z.overdue(r.below.edge) || healthy(p.header.Network) && !r.anyAhead(false, putOff) {
		r.stuck = true
		z.violate(convergence, p.now, "%s is on group %d, and has not been on the right one (now %d) since %.3f s",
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
