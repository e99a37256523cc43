package world

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	client "github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// standing is what the operator wants of a zone.
type standing struct {
	// releasedEarly is set if the release of a lost log's hold has found the zone not held.
	releasedEarly bool

	mode string
	// orders are the standing ones.
	orders []*standingOrder
	// unbriefedIn is an epoch in which the zone waited to be briefed, until it has been.
	unbriefedIn uint64
	// releases are those that are yet to be answered.
	releases []*release
	// putOff is an order that waits for a rollout.
	putOff *timeline.Order
	// logged is the modes of the newest epoch.
	logged node.Modes
	epoch  uint64
	// groups are those that it names.
	groups []int
	// bypassed is the relay that is, since bypassedAt, and bypass a request about one that is yet to be answered.
	bypassed   node.ID
	bypassedAt time.Duration
	bypass     *wire.Bypass
	// watched is set while the operator has in mind that its mode is unknown, and look when it is time to see why.
	watched, look bool
	// stated has the zone begun with the mode that is wanted.
	stated bool
	// relays is as the answer to the last order had them.
	relays []wire.RelayView
	// wanted counts the orders for a mode, and given is the count that the zone has taken.
	wanted, given int
}

// release is an order to release something, and when it was given.
type release struct {
	// order is its number in the history, if it lifts a hold.
	order int
	wire.Hold
	at time.Duration
}

// answered reports whether the zone has dealt with every order for a mode, and every release.
func (s *standing) answered() bool { return s.given == s.wanted && len(s.releases) == 0 }

func (s *standing) releasing(hold wire.Hold) bool {
	return slices.ContainsFunc(s.releases, func(r *release) bool { return r.Hold == hold })
}

func (w *World) orderMode(o *timeline.Order) {
	switch _, has := w.Zone(o.Zone, Starter(w.station)).ModeNamed(o.Mode); {
	case w.config.Away:
	case o.Standing != nil:
		w.orderToStand(o)
	case w.grid.Quiet:
		w.standing[o.Zone].putOff = o
	case has: // a later plan may lack it
		w.Add(&history.Record{At: w.now, Kind: history.Ordered, Zone: o.Zone, Text: o.Mode})
		w.standing[o.Zone].mode = o.Mode
		w.want(o.Zone)
	}
}

// toNormal has the operator take every zone to normal, unless it may keep its mode, and give no more orders that have no ID.
// It reports whether they are ready for a rollout. In a scenario with standing orders that takes waivers.
func (w *World) toNormal(node.ID) bool {
	w.grid.Quiet = false
	there := w.grid.AtHome()
	for _, zone := range w.station.Zones {
		ready := w.readyForRollout(zone)
		there = there && ready
	}
	w.grid.Quiet, w.operator.awaitsNormal = true, !there
	return there
}

// readyForRollout is toNormal for one zone.
func (w *World) readyForRollout(zone *plan.Zone) bool {
	want := w.standing[zone.Index]
	switch logged := want.logged; {
	case len(zone.Modes) == 0:
		return logged == node.Modes{}
	case w.operator.keepsModes(zone.Index):
		return want.answered() && logged == node.Modes{Ordered: logged.In, In: logged.In, Standing: logged.Standing, Plain: logged.Plain}
	case slices.ContainsFunc(w.config.Timeline.Scenario.Events, func(e scenario.Event) bool { return e.Stands != "" }):
		return w.waive(zone.Index) && want.answered() && logged == node.Modes{Standing: true, Plain: logged.Plain}
	case cmp.Or(want.mode, plan.Normal) != plan.Normal:
		want.putOff = cmp.Or(want.putOff, &timeline.Order{Zone: zone.Index, Mode: want.mode})
		w.orderMode(&timeline.Order{Zone: zone.Index, Mode: plan.Normal})
	}
	return want.answered() && want.logged == node.Modes{}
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

// want has the operator order the mode that it wants of a zone.
func (w *World) want(zone int) {
	w.standing[zone].wanted++
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
}

// release has the operator release something.
func (w *World) release(zone int, hold wire.Hold) {
	want, r := w.standing[zone], &release{Hold: hold, at: w.now}
	if hold.Subject == wire.WholeZone { // any other only takes a relay back
		w.holding.orders++
		r.order = w.holding.orders
		w.Add(&history.Record{At: w.now, Kind: history.Lift, Zone: zone, ID: r.order, Text: "a lost log"})
	}
	want.releases = append(want.releases, r)
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
}

// giveOrders takes up all that is wanted of each zone.
func (s *starter) giveOrders(now node.Time) {
	for _, zone := range s.world.station.Zones {
		want := s.world.standing[zone.Index]
		if s.WaitsFor(zone.Index) {
			continue
		}
		if want.given != want.wanted {
			s.takeUp(&want.wanted, func(end func()) { s.giveMode(zone, end) })
		}
		for _, order := range want.orders {
			s.giveStanding(zone, order)
		}
		if want.unbriefedIn != 0 {
			s.takeUp(&want.unbriefedIn, func(end func()) { s.brief(zone, end) })
		}
		for _, r := range want.releases {
			s.takeUp(r, func(end func()) { s.giveRelease(now, zone, r, end) })
		}
		if want.bypass != nil {
			s.takeUp(&want.bypass, func(end func()) { s.giveBypass(now, zone, end) })
		}
		if want.look && want.answered() {
			s.takeUp(&want.look, func(end func()) { s.look(zone, end) })
		}
	}
}

func (s *starter) giveMode(zone *plan.Zone, end func()) {
	w, want := s.world, s.world.standing[zone.Index]
	wanted := want.wanted
	s.give(zone, wire.Ask{Mode: new(w.wantedMode(zone.Index))}, func(view *wire.View) {
		if view.Declined && want.wanted == wanted {
			kept := view.Modes.Ordered
			if !view.Modes.Unknown {
				kept = view.Modes.LastPlain()
			}
			want.mode = zone.ModeName(kept)
			w.Add(&history.Record{At: w.now, Kind: history.Declined, Zone: zone.Index, ID: kept, Text: "the feeder is serving a switch, follows a standing order, or has a relay out"})
		}
		want.given, want.relays = wanted, view.Relays
		end()
	})
}

func (s *starter) giveRelease(now node.Time, zone *plan.Zone, r *release, end func()) {
	want := s.world.standing[zone.Index]
	order := wire.Ask{Release: []wire.Hold{r.Hold}, Given: now - node.AtMost(s.world.now-r.at)}
	send := func() {
		s.give(zone, order, func(view *wire.View) {
			if r.order != 0 && slices.Contains(want.releases, r) {
				s.world.Add(&history.Record{At: s.world.now, Kind: history.Answered, Zone: zone.Index, ID: r.order})
				want.releasedEarly = view.Outcome == wire.Needless && !slices.Contains(view.Holds, r.Hold)
			}
			want.relays = view.Relays
			want.releases = slices.DeleteFunc(want.releases, func(other *release) bool { return other == r })
			end()
		})
	}
	if r.Subject != wire.OneRelay {
		send()
		return
	}
	s.watch(zone, func(at node.Time, view *wire.View) bool {
		ready := r.Index >= len(view.Relays) || client.HandedBack(view, r.Index) || at > now+client.HandBackWait
		if ready {
			send()
		}
		return ready
	})
}
