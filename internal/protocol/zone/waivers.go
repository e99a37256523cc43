package zone

import "github.com/epochrelay/epochrelay/internal/protocol/wire"

// A waiver that a new log starts with may have ended in the lost one. So while lost-log stands,
// it lets no feeder reclose unless a person gives it again.

// mayBeSpent reports whether an order is such a waiver, in a zone that has some mode.
func (tt *timetable) mayBeSpent(order wire.Note, mode int) bool {
	return order.Orders() && order.Waives() && tt.desk.book.LostLog() && tt.zone.LimitsReclosing(tt.zone.OrderOf(mode))
}

// suspendWaivers takes back their starts in a zone that is found in a mode, and returns the modes that standing orders then ask for.
func (tt *timetable) suspendWaivers(found int) []int {
	for _, order := range tt.desk.book.Followed() {
		if tt.mayBeSpent(order, found) {
			order.Started, order.Repeated, tt.ordersDue = 0, tt.desk.book.Count()+1, 0
			tt.desk.write(order)
		}
	}
	return StandingModes(tt.zone, tt.desk.book)
}

// confirmWaiver starts one that a person has just given.
func (tt *timetable) confirmWaiver(edition uint64) {
	if order, _ := tt.desk.book.Edition(edition); tt.hasYetToStart(order) && tt.mayBeSpent(order, tt.modes.ordered) {
		tt.start(order)
	}
}
