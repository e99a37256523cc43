package check

import (
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// This file follows a write that lands after W, on a relay that cannot fence it. Its node waits for one that comes within
// device.LongestHold, so that must leave the zone as it was proven. The node then takes it for a person's choice.

type lateWrite struct {
	// overran holds from the last such write until the relay is its zone's again.
	overran spell
	// landing is set from its record until that of its group, and awaited if it has come in time.
	landing, awaited bool
}

func (r *relay) overrun(rec *history.Record) {
	now := r.zone.part.now
	r.overran = spell{on: true, ever: true, edge: now}
	r.landing, r.awaited = true, now <= rec.Until
	if !r.awaited {
		r.leaveOut()
	}
}

func (r *relay) leaveOut() {
	now := r.zone.part.now
	r.movedUnasked = now
	r.out.set(true, now)
	r.zone.manned.set(true, now)
	r.reviewRest()
	r.moved()
}

// landed follows a change of group, which has been judged like any other if it was awaited.
func (r *relay) landed() {
	if r.landing && r.awaited {
		r.leaveOut()
	}
	r.landing = false
}

// overtaken reports whether a late write had the relay out at some time in the fault.
func (w *witness) overtaken() bool { return w.overran.since(w.fault.at) }

// withAPerson reports whether a person has had the relay, and its zone does not yet have it back. No bypass or late write counts.
func (r *relay) withAPerson() bool { return r.out.on && r.local.since(r.out.edge-1) }
