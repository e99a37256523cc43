package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A crew that holds a feeder may count on it not to reclose. So a held feeder keeps a mode that limits reclosing, however
// the orders for that mode have ended. The orders themselves are logged as usual, and the feeder follows them once it is released.
//
// The way back can stall, or wait for an island. A hold that comes meanwhile turns the feeder round.

// crews is what a leader keeps for that rule.
type crews struct {
	modes *modes
	// asked is the mode that the orders last came to. left is as in ledger.Entry.
	asked, left int
}

// meet takes up the log's, once the modes have.
func (c *crews) meet() {
	mo := c.modes
	if !mo.unknown() {
		c.asked, c.left = Asked(mo.zone, mo.desk.book, mo.ordered, mo.plain), mo.log.saved.Left
	}
}

// RestoresReclosing reports whether the way from one mode to another does, if only for a while. The goal may well be a fast trip.
func RestoresReclosing(zone *plan.Zone, from, to int) bool {
	switch {
	case from == 0 || to == from:
		return false
	case zone.Crosses(from, to):
		return reclosesOnCrossing(zone, from, to)
	}
	return zone.LimitsReclosing(zone.OrderOf(from)) && len(zone.Modes[from-1].Moves) > 0
}

// reclosesOnCrossing reports whether a relay that does not reclose in one mode for fire has a group that does on its way to another.
func reclosesOnCrossing(zone *plan.Zone, from, to int) bool {
	start := zone.Ends(from)
	regains := func(m plan.Move) bool { return regainsReclosing(&zone.Relays[m.Relay], start[m.Relay], m.To) }
	// The two orders part at the end of the shorter, or else in normal.
	shorter, longer := from, to
	if zone.Extends(from, to) {
		shorter, longer = to, from
	}
	var beyond []plan.Move
	if zone.Direct(from, to) {
		beyond = zone.Modes[longer-1].Moves[len(zone.Modes[shorter-1].Moves):]
	} else {
		shorter = 0
	}
	for r, group := range zone.Ends(shorter) {
		if regains(plan.Move{Relay: r, To: group}) {
			return true
		}
	}
	return slices.ContainsFunc(beyond, regains)
}

// guard reports whether the zone's holds keep it from leaving the mode of an order.
func (c *crews) guard(order string) bool { return c.anyHold() && c.modes.zone.LimitsReclosing(order) }

func (c *crews) anyHold() bool {
	return slices.ContainsFunc(c.modes.desk.holds, func(h wire.Hold) bool { return h.Subject.KeepsMode() })
}

// hearOrders takes in the mode that they come to.
func (c *crews) hearOrders(asked int) {
	if asked != c.asked {
		c.asked, c.left = asked, cmp.Or(c.limitInForce(), c.limitPutOff(), c.left)
	}
	if !RestoresReclosing(c.modes.zone, c.left, asked) {
		c.left = 0
	}
}

// allowed is the mode that the orders ask for, unless that would restore reclosing under a hold.
func (c *crews) allowed() int {
	if c.guard(c.modes.zone.OrderOf(c.left)) {
		return c.left
	}
	return c.asked
}

// keep reports whether only holds keep the zone in the mode that it is bound for.
func (c *crews) keep() bool { return c.left != 0 && c.modes.ordered == c.left }

// limitEnds reports whether the way to the zone's goal restores reclosing.
func (c *crews) limitEnds() bool {
	return RestoresReclosing(c.modes.zone, c.limitInForce(), c.modes.goal())
}

// barsLeaving reports whether no relay may move on the way back. The event of a quiet relay's tag may have been lost, so that
// waits for their readings. One that shows a tag turns the zone round, as an order for the mode does, but only in the next epoch.
func (c *crews) barsLeaving() bool {
	mo := c.modes
	if mo.phase != node.Leaving {
		return false
	}
	turnsRound := (c.keep() || mo.ordered == mo.in) && mo.goal() == mo.in && mo.bypasses.mayEnter(mo.in)
	return turnsRound || (c.limitEnds() && !allRoused(mo.leases.relays))
}

// limitInForce is the mode on whose order the relays stand, if that limits reclosing. It is otherwise 0.
func (c *crews) limitInForce() int {
	return c.ifLimiting(cmp.Or(c.modes.zone.Base(c.modes.in), c.modes.in))
}

// limitPutOff is such a mode that the zone would be in, but for a switch.
func (c *crews) limitPutOff() int {
	if c.modes.switches.serves == 0 {
		return 0
	}
	return c.ifLimiting(c.modes.ordered)
}

func (c *crews) ifLimiting(mode int) int {
	if !RestoresReclosing(c.modes.zone, mode, 0) {
		return 0
	}
	return mode
}

// meetHold is for a new hold, which no earlier override was about.
func (c *crews) meetHold() {
	c.left = cmp.Or(c.limitInForce(), c.left)
	c.modes.follow(c.modes.standing)
}

// meetCarriedHolds is for a new log that has just found its mode. Every such log has the hold Relearned,
// so that alone does not keep it from a mode that a supervisor has named in beginning it. Any other order waits for that hold too.
func (c *crews) meetCarriedHolds(byBegin bool) {
	binds := func(n wire.Note) bool {
		passed := byBegin && ledger.IsRelearned(n)
		return n.Subject.KeepsMode() && !passed
	}
	if slices.ContainsFunc(c.modes.desk.book.Standing(), binds) {
		c.meetHold()
	}
}

// forgetLeft is for when the relays are out of the mode that was left. A later hold brings that back no more.
func (c *crews) forgetLeft() {
	if c.left != 0 && !c.keep() && c.limitInForce() == 0 && c.modes.switches.serves == 0 {
		c.left = 0
	}
}

// override lets the zone follow its orders despite the holds that stand.
func (c *crews) override() {
	c.left = 0
	c.modes.follow(c.modes.standing)
}

// takeOverride carries out a supervisor's override, unless a hold or an order for a mode is newer than all that they can have known of.
func (d *desk) takeOverride(ask *wire.Ask) {
	tag, _ := d.book.Standing().Find(func(n wire.Note) bool { return n.Subject == wire.Tag })
	switch {
	case !d.modes.crews.keep():
		d.decide(wire.Note{}, wire.Needless)
	case numberOf(d.log.saved, max(d.stops.Hold, tag.Placed)) > ask.Despite:
		d.decide(wire.Note{}, wire.Outdated)
	case numberOf(d.log.saved, d.book.LastOrdered(d.zone.Index)) > max(ask.Despite, ask.Follows):
		d.decide(wire.Note{}, wire.Outdated)
	default:
		d.decide(d.deed(wire.OverrideOrder, 0, ask.Author), wire.Taken)
		d.modes.crews.override()
	}
}
