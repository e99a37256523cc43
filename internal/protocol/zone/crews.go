package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A crew that holds a feeder may count on it not to reclose. So a held feeder keeps a mode that limits reclosing, however
// the orders for that mode have ended. The orders themselves are logged as usual, and the feeder follows them once it is released.
//
// The way back can stall, or wait for an island. A hold that comes meanwhile turns the feeder round.

// guardsACrew reports whether the zone's holds keep it from leaving the mode of an order.
func (mo *modes) guardsACrew(order string) bool {
	return mo.desk.anyRelayHeld() && mo.zone.LimitsReclosing(order)
}

// RestoresReclosing reports whether the way from one mode to another does, if only for a while. The way to a mode for fire is left to crossing.go.
func RestoresReclosing(zone *plan.Zone, from, to int) bool {
	limits := zone.LimitsReclosing(zone.OrderOf(from)) && len(zone.Modes[from-1].Moves) > 0
	return limits && to != from && !plan.ForFire(zone.ModeName(to))
}

// bind has the zone make for the mode that its orders ask for, unless that would restore reclosing under a hold.
func (mo *modes) bind(asked int) {
	if asked != mo.ordered {
		mo.left = cmp.Or(mo.limitInForce(), mo.limitPutOff(), mo.left)
	}
	if !RestoresReclosing(mo.zone, mo.left, asked) {
		mo.left = 0
	}
	mo.ordered = asked
	if mo.guardsACrew(mo.zone.OrderOf(mo.left)) {
		mo.ordered = mo.left
	}
}

// kept reports whether only holds keep the zone in the mode that it is bound for.
func (mo *modes) kept() bool { return mo.left != 0 && mo.ordered == mo.left }

// limitInForce is the mode on whose order the relays stand, if that limits reclosing. It is otherwise 0.
func (mo *modes) limitInForce() int { return mo.ifLimiting(cmp.Or(mo.zone.Base(mo.in), mo.in)) }

// limitPutOff is such a mode that the zone would be in, but for a switch.
func (mo *modes) limitPutOff() int {
	if mo.switches.serves == 0 {
		return 0
	}
	return mo.ifLimiting(mo.ordered)
}

func (mo *modes) ifLimiting(mode int) int {
	if !RestoresReclosing(mo.zone, mode, 0) {
		return 0
	}
	return mode
}

// meetHold is for a new hold, which no earlier override was about.
func (mo *modes) meetHold() {
	mo.left = cmp.Or(mo.limitInForce(), mo.left)
	mo.follow(mo.standing)
}

// meetCarriedHolds is for a new log that has just found its mode. Every such log has the hold Relearned,
// so that alone does not keep it from the mode that an operator has stated.
func (mo *modes) meetCarriedHolds() {
	ofACrew := func(n wire.Note) bool { return n.HoldsRelays() && !ledger.IsRelearned(n) }
	if slices.ContainsFunc(mo.desk.book.Standing(), ofACrew) {
		mo.meetHold()
	}
}

// forgetLeft is for when the relays are out of the mode that was left. A later hold brings that back no more.
func (mo *modes) forgetLeft() {
	if !mo.kept() && mo.limitInForce() == 0 && mo.switches.serves == 0 {
		mo.left = 0
	}
}

// override lets the zone follow its orders despite the holds that stand.
func (mo *modes) override() {
	mo.left, mo.ordered = 0, Asked(mo.zone, mo.desk.book, mo.ordered, mo.plain)
}

// takeOverride carries out a supervisor's override, unless a hold is newer than all that they can have known of.
func (d *desk) takeOverride(ask *wire.Ask) {
	switch {
	case !d.modes.kept():
		d.decide(wire.Note{}, wire.Needless)
	case numberOf(d.log.saved, d.stops.Hold) > ask.Despite:
		d.decide(wire.Note{}, wire.Outdated)
	default:
		d.decide(d.deed(wire.OverrideOrder, 0, ask.Author), wire.Taken)
		d.modes.override()
	}
}
