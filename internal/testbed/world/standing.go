package world

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// standingOrder is one that the operator has given a zone.
type standingOrder struct {
	timeline.Standing
	mode string
	// turn is as in wire.Terms.
	turn int
	// toGive and toCancel are set until the zone has answered those. An API that has not heard of a cancelling may send the order after it.
	toGive, toCancel bool
	// logged is its state in the zone's newest epoch.
	logged node.OrderState
}

// wantStanding takes in a deed about a standing order at a time, and returns its record. The run's time zero is given.
func (s *standing) wantStanding(o *timeline.Order, zero, now time.Duration) *history.Record {
	i := slices.IndexFunc(s.orders, func(old *standingOrder) bool { return old.Number == o.Standing.Number })
	if i < 0 {
		i, s.orders = len(s.orders), append(s.orders, &standingOrder{Standing: *o.Standing, mode: o.Mode})
		for _, at := range []*time.Duration{&s.orders[i].From, &s.orders[i].Until} {
			if *at != 0 {
				*at += zero
			}
		}
	}
	order := s.orders[i]
	if o.Standing.Cancel {
		order.Cancel, order.toCancel = true, true
		return &history.Record{At: now, Kind: history.Cancel, Zone: o.Zone, ID: order.Number}
	}
	order.toGive = true
	var endsIn time.Duration
	if order.Until != 0 {
		endsIn = max(1, order.Until-now)
	}
	return &history.Record{At: now, Kind: history.Stands, Zone: o.Zone, ID: order.Number, Text: o.Mode, StartsIn: max(0, order.From-now), EndsIn: endsIn}
}

func (w *World) orderToStand(o *timeline.Order) {
	w.Add(w.standing[o.Zone].wantStanding(o, w.zero, w.now))
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
}

// waive gives a zone its one waiver, and reports whether the log follows that.
func (w *World) waive(zone int) bool {
	const number = 1 << 30 // apart from the scenario's
	want := w.standing[zone]
	if i := slices.IndexFunc(want.orders, func(o *standingOrder) bool { return o.Number == number }); i >= 0 {
		return want.orders[i].logged == node.OrderStarted
	}
	want.orders = append(want.orders, &standingOrder{Standing: timeline.Standing{Number: number}, mode: plan.Normal, turn: Setup{Replanned: true}.Turn(), toGive: true})
	w.Add(&history.Record{At: w.now, Kind: history.Waives, Zone: zone, ID: number})
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
	return false
}

// followOrders takes in those of a zone's newest epoch. As an API does, the operator repeats a cancelling that a lost log has taken along.
func (w *World) followOrders(want *standing, logged *history.Certificate) {
	if logged.Unbriefed {
		want.unbriefedIn = want.epoch
		w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
	}
	for _, order := range want.orders {
		state, changed := logged.Orders[uint64(order.Number)]
		if !changed {
			continue
		}
		order.logged = state
		if order.Cancel && order.lasts() {
			order.toCancel = true
			w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
		}
	}
}

func (o *standingOrder) lasts() bool {
	return o.logged == node.OrderScheduled || o.logged == node.OrderStarted
}

// note is the order as a zone is sent it, given the time of day at which the world's clock read 0.
func (o *standingOrder) note(zone int, origin time.Time) wire.Note {
	millis := func(at time.Duration) int64 {
		if at == 0 {
			return 0
		}
		return origin.Add(at).UnixMilli()
	}
	note := wire.Note{Hold: wire.Hold{Subject: wire.StandingOrder}, ID: fmt.Sprint("order-", o.Number)}
	note.Terms = wire.Terms{Edition: uint64(o.Number), Mode: o.mode, Zones: wire.SetOf(zone), From: millis(o.From), Until: millis(o.Until), Turn: o.turn}
	if o.logged == node.OrderStarted {
		note.Started = 1
	}
	return note
}

// carried returns the standing orders that the operator gives a zone's new log.
func (s *standing) carried(zone int, origin time.Time) (notes []wire.Note) {
	for _, order := range s.orders {
		if order.lasts() {
			notes = append(notes, order.note(zone, origin))
		}
	}
	return notes
}

func (s *starter) giveStanding(zone *plan.Zone, order *standingOrder) {
	w := s.world
	send := func(due *bool, note wire.Note) {
		s.takeUp(due, func(end func()) {
			s.give(zone, wire.Ask{Standing: &note}, func(*wire.View) {
				*due = false
				end()
				if note.Cancelled() {
					w.Add(&history.Record{At: w.now, Kind: history.Cancelled, Zone: zone.Index, ID: order.Number})
				}
			})
		})
	}
	if order.toCancel {
		send(&order.toCancel, order.note(zone.Index, w.Origin).Cancelling(wire.Author{}))
	}
	if order.toGive {
		send(&order.toGive, order.note(zone.Index, w.Origin))
	}
}

// brief tells a zone that has been without a leader that it has missed nothing more. Its orders have gone ahead.
func (s *starter) brief(zone *plan.Zone, end func()) {
	want := s.world.standing[zone.Index]
	s.give(zone, wire.Ask{Briefs: want.unbriefedIn}, func(view *wire.View) {
		if !view.Unbriefed && view.Certificate.Epoch > want.unbriefedIn {
			want.unbriefedIn = 0
		}
		if view.Unbriefed { // it has had another gap, or its log is a new one
			want.unbriefedIn = view.Certificate.Epoch
		}
		end()
	})
}
