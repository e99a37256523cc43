package check

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// This file follows a relay that is bypassed: the others must keep the whole order, and it must be in its place when it trips again.

func (r *relay) bypass(on bool) {
	z, p := r.zone, r.zone.part
	if w := r.witness; w != nil {
		w.steady = false
	}
	if !on {
		r.markBypass()
	}
	r.bypassed.set(on, p.now)
	// One that a person has also had goes back to its zone as any other of theirs.
	r.out.set(on || r.local.since(r.out.edge-1), p.now)
	z.manned.set(slices.ContainsFunc(z.relays, func(r relay) bool { return r.out.on }), p.now)
	z.formedWithout = on && slices.ContainsFunc(z.links, func(l *link) bool { return l.site.byHand && z.bypassedFrom(z.needs(l.site)) })
	r.moved()
}

// bypassedFrom reports whether a relay is bypassed that a mode does not spare.
func (z *zone) bypassedFrom(mode int) bool {
	return slices.ContainsFunc(z.relays, func(r relay) bool { return r.bypassed.on && !slices.Contains(z.routes[mode].Spares, r.index) })
}

// waits lists the moves that one comes after, and those that they come after if they are a bypassed relay's.
func (z *zone) waits(w *route, m int) []int {
	after := slices.Clip(w.Moves[m].After)
	for _, earlier := range w.Moves[m].After {
		for own, move := range w.Moves[:earlier+1] {
			if move.Relay == w.Moves[earlier].Relay && z.relays[move.Relay].bypassed.on {
				after = append(after, z.waits(w, own)...)
			}
		}
	}
	return after
}

// judgeBypassed requires that no lease lasts beside a bypassed relay: no table is proven without it.
func (r *relay) judgeBypassed() {
	z, p := r.zone, r.zone.part
	if !r.bypassed.on || p.now-r.bypassed.edge <= Patience {
		return
	}
	r.judgeReturn()
	for i := range z.relays {
		if other := &z.relays[i]; other.leased() && !other.watchdogDead {
			z.violate(invariants, p.now, "%s was still leased after %s had been bypassed for %v", other, r, Patience)
		}
	}
}

// judgeReturn requires that a mended relay is let back in, if an order for fire waits for it.
func (r *relay) judgeReturn() {
	z, p := r.zone, r.zone.part
	since := p.now - Patience - z.waitsOut()
	awaited := plan.ForFire(z.routes[z.goal].Name) && z.bypassedFrom(z.goal) && z.boundForFire(since)
	anotherIsOut := slices.ContainsFunc(z.relays, func(other relay) bool { return other.index != r.index && other.out.since(since) })
	if awaited && !anotherIsOut && !z.troubled.since(since) && !r.away.since(since) && workable(p.header.Network) {
		z.violate(convergence, p.now, "%s is still bypassed, though it has been mended for %v and %s waits for it", r, Patience, z.routes[z.goal].Name)
	}
}
