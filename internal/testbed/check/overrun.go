package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This file follows a write that lands after W, on a relay that cannot fence it. The relay is out until that is put right.

const (
	// undoneWithin is ample for a node to see a late selection, and to undo it at a second try.
	undoneWithin = 2 * time.Second
	// undoneAtDropout is ample for one that a pickup has held up.
	undoneAtDropout = 100 * time.Millisecond
)

type lateWrite struct {
	// overran holds from the last such write until the relay is its zone's again.
	overran spell
	// undoneAt is when its node must have dealt with that write, or 0.
	undoneAt time.Duration
}

func (r *relay) overrun() {
	z, now := r.zone, r.zone.part.now
	r.overran = spell{on: true, ever: true, edge: now}
	r.undoneAt = now + undoneWithin + node.AtMost(r.WriteBound+r.SwitchTime)
	r.movedUnasked = now
	r.out.set(true, now)
	z.manned.set(true, now)
	r.reviewRest()
	r.doubted = true // it may lose its pass
	r.moved()
}

// overtaken reports whether a late write had the relay out at some time in the fault.
func (w *witness) overtaken() bool { return w.overran.since(w.fault.at) }

// judgeUndoing requires that a node with nothing in its way soon has its relay on a default that the zone is proven with.
// Only then may the relay count again.
func (r *relay) judgeUndoing() {
	z, p := r.zone, r.zone.part
	since := p.now - undoneWithin
	if r.undoneAt == 0 || p.now < r.undoneAt || r.picked.since(p.now-undoneAtDropout) || r.impaired.since(since) || r.away.since(since) {
		return
	}
	r.undoneAt = 0
	if slices.ContainsFunc(z.relays, func(other relay) bool { return other.undoneAt != 0 || other.withAPerson() }) {
		return
	}
	p.verdicts[invariants].Checked++
	if why := z.unprovenBy(r); why != "" {
		z.violate(invariants, p.now, "Left: a late write to %s had not been undone after %v (%s)", r, (p.now - r.overran.edge).Round(time.Millisecond), why)
	}
}

// withAPerson reports whether a person has had the relay, and its zone does not yet have it back. No bypass or late write counts.
func (r *relay) withAPerson() bool { return r.out.on && r.local.since(r.out.edge-1) }
