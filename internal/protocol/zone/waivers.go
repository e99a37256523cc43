package zone

import "github.com/epochrelay/epochrelay/internal/protocol/wire"

// A waiver that a new log starts with may have ended in the lost one. So while lost-log stands,
// it lets no feeder reclose unless a person gives it again.

// mayBeSpent reports whether an order is such a waiver, in a zone that has some mode.
func (d *desk) mayBeSpent(order wire.Note, mode int) bool {
	return order.Orders() && order.Waives() && d.book.LostLog() && d.zone.LimitsReclosing(d.zone.OrderOf(mode))
}

// suspendWaivers takes back their starts in a zone that is found in a mode, and returns the modes that standing orders then ask for.
func (d *desk) suspendWaivers(found int) []int {
	for _, order := range d.book.Followed() {
		if d.mayBeSpent(order, found) {
			order.Started, order.Repeated, d.ordersDue = 0, d.book.Count()+1, 0
			d.write(order)
		}
	}
	return StandingModes(d.zone, d.book)
}

// confirmWaiver starts one that a person has just given.
func (d *desk) confirmWaiver(edition uint64) {
	if order, _ := d.book.Edition(edition); d.hasYetToStart(order) && d.mayBeSpent(order, d.modes.ordered) {
		d.start(order)
	}
}
