package world

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// standing is what the operator wants of a zone.
type standing struct {
	mode string
	// release lists what is yet to be released. The first that is in no order yet was given at releasedAt.
	release    []wire.Hold
	releasedAt time.Duration
	// putOff is an order that waits for a rollout.
	putOff *timeline.Order
	// logged is the modes of the newest epoch.
	logged node.Modes
	epoch  uint64
	// groups are those that it names.
	groups []int
	// bypassed is the relay that is, since bypassedAt, and bypass an order about one that is yet to be answered.
	bypassed   node.ID
	bypassedAt time.Duration
	bypass     *wire.Bypass
	// watched is set while the operator has in mind that its mode is unknown, and look when it is time to see why.
	watched, look bool
	// stated has the zone begun with the mode that is wanted. unstated leaves that out of the next order too.
	stated, unstated bool
	// relays is as the answer to the last order had them.
	relays []wire.RelayView
	// wanted counts the changes to these, and given is the count that the zone has taken.
	wanted, given int
}

func (w *World) orderMode(o *timeline.Order) {
	switch _, has := w.Zone(o.Zone, Starter(w.station)).ModeNamed(o.Mode); {
	case w.config.Away:
	case w.grid.Quiet:
		w.standing[o.Zone].putOff = o
	case has: // a later plan may lack it
		w.Add(&history.Record{At: w.now, Kind: history.Ordered, Zone: o.Zone, Text: o.Mode})
		w.standing[o.Zone].mode = o.Mode
		w.want(o.Zone)
	}
}

// toNormal has the operator take every zone to normal and ask for no mode, as before a rollout. It reports
// whether they are there.
func (w *World) toNormal(node.ID) bool {
	w.grid.Quiet = false
	there := w.grid.AtHome()
	for _, zone := range w.station.Zones {
		want := w.standing[zone.Index]
		if cmp.Or(want.mode, plan.Normal) != plan.Normal {
			want.putOff = cmp.Or(want.putOff, &timeline.Order{Zone: zone.Index, Mode: want.mode})
			w.orderMode(&timeline.Order{Zone: zone.Index, Mode: plan.Normal})
		}
		there = there && (len(zone.Modes) == 0 || want.given == want.wanted) && want.logged == node.Modes{}
	}
	w.grid.Quiet, w.operator.awaitsNormal = true, !there
	return there
}

// resumeModes gives the orders that toNormal has put off.
func (w *World) resumeModes() {
	w.grid.Quiet = false
	for _, zone := range w.station.Zones {
		if want := w.standing[zone.Index]; want.putOff != nil {
			w.orderMode(want.putOff)
		}
	}
}

// want has the operator tell a zone again what it wants of it, and release some things.
func (w *World) want(zone int, release ...wire.Hold) {
	want := w.standing[zone]
	if len(release) > 0 {
		want.releasedAt = cmp.Or(want.releasedAt, w.now)
	}
	want.release, want.wanted, want.unstated = append(want.release, release...), want.wanted+1, false
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
}

// giveOrders tells each zone what is wanted of it, one order at a time.
func (s *starter) giveOrders(now node.Time) {
	w := s.world
	for _, zone := range w.station.Zones {
		want := w.standing[zone.Index]
		if want.bypass != nil && !s.ordering[zone] && want.given == want.wanted && !s.WaitsFor(zone.Index) {
			s.ordering[zone] = true
			s.Start(s.Order(node.Agents(zone), wire.Ask{Bypass: want.bypass}, func(*wire.View) { want.bypass, s.ordering[zone] = nil, false }))
		}
		if want.look && !s.ordering[zone] && want.given == want.wanted && !s.WaitsFor(zone.Index) {
			want.look = false
			s.look(zone)
		}
		if want.given == want.wanted || s.ordering[zone] || s.WaitsFor(zone.Index) {
			continue
		}
		number := w.wantedMode(zone.Index)
		ask, wanted := wire.Ask{Mode: &number, Release: slices.Clone(want.release)}, want.wanted
		if want.unstated {
			ask.Mode = nil
		}
		ask.Given, want.releasedAt = now-node.AtMost(w.now-cmp.Or(want.releasedAt, w.now)), 0
		s.ordering[zone] = true
		s.Start(s.Order(node.Agents(zone), ask, func(view *wire.View) {
			if view.Declined && want.wanted == wanted {
				want.mode = zone.ModeName(view.Modes.Ordered)
				w.Add(&history.Record{At: w.now, Kind: history.Declined, Zone: zone.Index, ID: view.Modes.Ordered, Text: "the feeder is serving a switch, or has a relay out"})
			}
			want.relays = view.Relays
			want.given, want.release, s.ordering[zone] = wanted, want.release[len(ask.Release):], false
		}))
	}
}
