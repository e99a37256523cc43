package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// A mode's order is proven from the defaults. So it halts while a relay may be on some other group for good: a person's,
// or a leased one that the relay has failed to leave. So it does while it needs a relay that is bypassed. The others may still
// stop reclosing, which changes no curve.

// halt answers questions about that. It has no state of its own.
type halt struct{ modes *modes }

func (h halt) stands() bool { return h.modes.people.anyLocal() || h.anyLingers() || h.awaitsReturn() }

// awaitsReturn reports whether the zone can get no further into its mode until the relay that is out is back.
func (h halt) awaitsReturn() bool { return h.modes.phase == node.Entering && h.modes.bypasses.lacks() }

// admitsReturn reports whether that relay may come back on normal's default, since every other is known to be on normal's curves.
func (h halt) admitsReturn() bool {
	mo := h.modes
	return h.awaitsReturn() && mo.change.NoneBeyond(mo.zone.HaltedEnds(mo.in))
}

// endless reports whether a relay in service may be on a leased group, and cannot be trusted to leave it.
func (h halt) endless(r int) bool {
	return h.modes.leases.known.OnDefault(r) == node.Never && !h.modes.isOut(r)
}

// lingers is endless for a relay that no person has.
func (h halt) lingers(r int) bool { return h.endless(r) && !h.modes.people.have(r) }

// awaits reports whether a relay keeps the zone from its mode, though it may have no move to make.
func (h halt) awaits(r int) bool {
	return (h.modes.phase == node.Entering && h.lingers(r)) || (h.modes.isOut(r) && h.awaitsReturn())
}

// keepsClosed is awaits for a change out of normal that has yet to open.
func (h halt) keepsClosed(r int) bool {
	return h.modes.in == 0 && h.modes.goal() != 0 && h.lingers(r)
}

func (h halt) anyLingers() bool { return h.firstToLinger() != switching.Nobody }

func (h halt) firstToLinger() int {
	for r := range h.modes.leases.relays {
		if h.lingers(r) {
			return r
		}
	}
	return switching.Nobody
}

// limit keeps a released relay to the curves of normal's default while another lingers. The change then takes it aside.
func (h halt) limit(r int, turn switching.Turn) switching.Turn {
	mo := h.modes
	if mo.in == 0 || !h.anyLingers() {
		return turn
	}
	planned := &mo.zone.Relays[r]
	allowed, at := []plan.Group{planned.Default(), mo.zone.OneShotStep(mo.in, r)}, planned.Fallback(mo.leases.relays[r].report.Group)
	switch {
	case turn.Group == plan.Inactive || slices.Contains(allowed, turn.Group):
		return turn
	case slices.Contains(allowed, at):
		return switching.Turn{Group: at, WaitsFor: switching.Nobody}
	}
	return switching.Turn{WaitsFor: h.firstToLinger()}
}

// allows reports whether a relay is free to take a step of the open change.
func (h halt) allows(r int, to plan.Group) bool {
	mo := h.modes
	if !h.stands() {
		return true
	}
	oneShot := mo.zone.OneShotStep(mo.in, r)
	if mo.phase == node.Entering {
		return to == oneShot && !h.lingers(r)
	}
	return mo.leases.relays[r].report.Group == oneShot && !mo.people.anyLocal()
}

// allowsEntering reports whether every lease that will end has ended, and the zone then has some step towards a mode.
func (h halt) allowsEntering(now node.Time, mode int) bool {
	mo, ended := h.modes, true
	for r := range mo.leases.relays {
		ended = (h.endless(r) || mo.countdowns.leaseEnded(now, r)) && ended
	}
	canStop := func(relay relayState) bool {
		r := relay.ID.Index()
		return !mo.people.have(r) && !h.lingers(r) && !mo.isOut(r) && mo.zone.OneShotStep(mode, r) != plan.Inactive
	}
	halts := h.stands() || (plan.ForFire(mo.zone.ModeName(mode)) && !mo.bypasses.spares(mode))
	return ended && (!halts || slices.ContainsFunc(mo.leases.relays, canStop) || h.opensForARelease(mode))
}

// opensForARelease reports whether a change out of normal must open before a released relay moves.
// That relay would otherwise go to normal's default, and reclose on its way to a mode that is to stop that.
func (h halt) opensForARelease(mode int) bool {
	mo := h.modes
	for r := range mo.leases.relays {
		if mo.in == 0 && mo.people.releasing(r) && !mo.isOut(r) {
			return RestoresReclosing(mo.zone, mode, 0) && mo.bypasses.mayEnter(mode)
		}
	}
	return false
}
