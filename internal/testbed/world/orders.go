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

// releases is how often the operator releases a relay that is within reach.
const releases = 10

// polled of them outlast the leader's wait to ask an idle relay, by when it knows of any visit.
const polled = 4

// takeBack has the operator release a relay that a person has left on a default, which nothing else
// would end. A release can be lost with its leader, so it is repeated while the relay stays there.
func (r *relayDevice) takeBack(left plan.Group, tries int) {
	w := r.world
	w.chores.Add(w.now+time.Second, func() {
		groups, on := r.Spec().Groups, r.Read().Group
		// Whatever the next person chooses ends on a relay's only default, so its release is still owed.
		only := int(left) == len(groups) && cmp.Or(groups[0].Fallback, 1) == left
		if r.local != nil && !only || tries == 0 || int(left) > len(groups) { // a rollout may have taken the group away
			return
		}
		want := w.standing[r.id.Zone()]
		refused := r.id.Index() < len(want.relays) && mayNeedRelease(&want.relays[r.id.Index()])
		switch fallback := groups[left-1].Fallback; {
		case !r.Up() || r.local != nil:
			r.takeBack(left, tries) // nothing shows until it has power, and is handed back
			return
		case fallback != 0:
			// A node that missed the person cannot know that the fallback is not of their choice.
			if (on == left || on == fallback) && int(fallback) < len(groups) {
				r.takeBack(on, tries-1)
			}
			return
		case on != left:
			astray := r.id.Index() < len(want.groups) && int(on) != want.groups[r.id.Index()]
			if astray && groups[on-1].Fallback == 0 {
				r.takeBack(on, tries) // it is only part of the way back, and its release may have ended there
			} else if astray && only {
				r.takeBack(left, tries)
			}
			return
		case tries < releases-polled && left == w.Zone(r.id.Zone(), r.id).Relays[r.id.Index()].Default() && want.logged == node.Modes{} && want.given == want.wanted && !refused:
			return // it is where it belongs, and the zone has answered
		}
		release := wire.Hold{Subject: wire.OneRelay, Index: r.id.Index()}
		if !slices.Contains(want.release, release) {
			if c := w.Conditions(r.id); c.In|c.Out == 0 && w.State(r.id) == (State{}) && r.Up() && !r.disconnected {
				tries--
			}
			w.note(history.Released, r.id)
			w.want(r.id.Zone(), release)
		}
		r.takeBack(left, tries)
	})
}

// mayNeedRelease reports whether a relay is a person's with no release standing, or has not said.
func mayNeedRelease(heard *wire.RelayView) bool {
	return heard.Local && !heard.Released || heard.Silent || heard.Unheard || heard.Unreadable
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
