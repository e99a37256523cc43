package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A crossing is a change from one mode for fire to another. It is direct if the order of one extends that of the other:
// the relays then move only on the part that the longer one adds, where nothing recloses, so it may stall like any change.
// A plan without such an order has only the way through normal, on which the zone does not wait for a relay.
// It never sets out on that from one fast trip to the other, unless a switch needs it to.

// mostBalks is how often one relay may turn a zone back from normal under one order. One that ignores writes
// seems to recover whenever it need not move, and each try has the others reclose for some seconds.
const mostBalks = 2

// crossing answers questions about the way from the zone's mode to its goal. It has no state of its own.
type crossing struct{ modes *modes }

// changesOver reports whether the zone may take up its goal's order, since the relays stand on the part that the two share.
func (c crossing) changesOver(now node.Time) bool {
	mo, goal := c.modes, c.modes.goal()
	shared := mo.zone.Extends(goal, mo.in) || c.goesBack() && mo.change.NoneBeyond(mo.zone.Ends(goal))
	if !shared || c.barred() {
		return false
	}
	return !mo.switches.away && !mo.people.anyLocal() && mo.leases.ended(now)
}

// goesBack reports whether the goal lies on the order of the present mode.
func (c crossing) goesBack() bool { return c.modes.zone.Extends(c.modes.in, c.modes.goal()) }

// stays reports whether the zone must meanwhile make for the end of the mode that it has.
func (c crossing) stays() bool {
	mo, goal := c.modes, c.modes.goal()
	goalIsAhead := mo.zone.Extends(goal, mo.in) || c.goesBack() && !mo.change.NoneShort(mo.zone.Ends(goal))
	return goalIsAhead || c.barred()
}

// haltedOn is the group on which a relay has ended its way back in a direct crossing, or Inactive.
func (c crossing) haltedOn(r int) plan.Group {
	mo, shorter := c.modes, c.modes.goal()
	if mo.phase != node.Leaving || !mo.bypasses.spares(mo.in) {
		return plan.Inactive
	}
	if shorter == mo.in { // it is ordered back, and has yet to turn round
		shorter, _ = mo.zone.ModeNamed(plan.FastTrip)
	}
	if mo.zone.Extends(mo.in, shorter) {
		if end := mo.zone.Ends(shorter)[r]; mo.change.Only(r, end) {
			return end
		}
	}
	return plan.Inactive
}

func (c crossing) barred() bool { return len(c.obstacles()) > 0 }

func (c crossing) obstacles() (relays []int) {
	for r := range c.modes.words {
		if c.barredBy(r) {
			relays = append(relays, r)
		}
	}
	return relays
}

// barredBy reports whether a relay keeps the zone in the mode for fire that it has. A zone sets out only once
// the relay has answered since the order. On the way through normal, it turns round if the relay cannot move.
func (c crossing) barredBy(r int) bool {
	mo, relay, goal := c.modes, &c.modes.leases.relays[r], c.modes.goal()
	switch {
	case !mo.zone.Crosses(mo.in, goal):
		return false
	case mo.isOut(r):
		return !mo.bypasses.spares(goal)
	case mo.phase != node.Closed && mo.zone.Direct(mo.in, goal):
		return false
	}
	unread := mo.phase != node.Leaving && (mo.leases.unseen(r) || relay.report.Answered < mo.words[r].sinceOrder)
	stuck := relay.lost || mo.people.have(r) || relay.report.Unwritable || mo.words[r].balks >= mostBalks
	return halt{mo}.lingers(r) || (stuck || unread) && (mo.mustMove(r, mo.in) || mo.mustMove(r, goal))
}
