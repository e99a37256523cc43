package zone

import "github.com/epochrelay/epochrelay/internal/protocol/wire"

// mayLetReclose reports whether a standing order has an end time that could restore reclosing.
func (tt *timetable) mayLetReclose(order wire.Note) bool {
	return order.Orders() && order.Until != 0 && order.Zones.Has(tt.zone.Index) && tt.zone.LimitsReclosing(order.Mode)
}

// mayBeReplaced reports whether an order that the zone has missed could take over from one at its end.
func (tt *timetable) mayBeReplaced(order wire.Note) bool {
	return order.Started != 0 && tt.mayLetReclose(order)
}

// takeOwed logs what an API passes on. It is no part of the open order's outcome. It returns what has found no room.
func (tt *timetable) takeOwed(owed []wire.Note) (waiting []wire.Note) {
	for _, order := range owed {
		if tt.desk.book.PutsOff(order) {
			continue
		}
		if outcome := tt.enterOwed(order); outcome == wire.NoRoom {
			waiting = append(waiting, order)
		}
	}
	return waiting
}

func (tt *timetable) enterOwed(order wire.Note) wire.Outcome {
	note, outcome := tt.desk.book.Enter(order, tt.zone.Index)
	if outcome == wire.Taken {
		tt.desk.write(note)
		tt.desk.setGuard(note)
		tt.modes.awaitReadings()
	}
	return outcome
}
