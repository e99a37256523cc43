package world

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	client "github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone whose log is new never guesses its mode. The operator does as its answer says: states the mode, or has the relays set at their panels.

// decideEvery is how often the operator looks at a zone whose mode is unknown.
const decideEvery = 500 * time.Millisecond

// crewStays is long enough for a node to see the visit.
const crewStays = 200 * time.Millisecond

// beginAgain has the operator begin a zone whose log is lost, and lift the hold that it starts with. They state
// its mode as they begin it, or a moment later, or only if it cannot go on without.
//
// An event whose own `count` takes most of a zone's disks is carried out as written. The operator then begins the zone again,
// with its mode or without, and releases its hold. If the zone cannot tell its mode, the operator states one, or has the relays
// set at their panels.
//
//reference:scenarios Failures of nodes
func (w *World) beginAgain(zone int) {
	want := w.standing[zone]
	w.release(zone, wire.Hold{Subject: wire.WholeZone})
	way := w.random.IntN(3)
	want.stated = way == 0
	if way != 1 {
		w.want(zone)
	}
	w.restart(w.station.Zone(zone))
}

// watchUnknown has the operator look at a zone for as long as its mode is unknown. An order for a mode
// may lapse meanwhile, so it is given again afterwards.
func (w *World) watchUnknown(zone int) {
	want := w.standing[zone]
	want.watched = true
	w.chores.Add(w.now+decideEvery, func() {
		if want.watched = false; want.logged.Unknown {
			want.look = true
			w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake})
			w.watchUnknown(zone)
		}
	})
}

// followBeginning takes in the modes of a zone's newest epoch, before they replace the last.
func (w *World) followBeginning(zone int, m node.Modes) {
	want := w.standing[zone]
	switch {
	case w.config.Away:
	case m.Unknown && !want.watched:
		w.watchUnknown(zone)
	case !m.Unknown && want.logged.Unknown && w.begun:
		want.look = true
		if w.driver.Obey(Order{Node: Starter(w.station), Verb: Wake}); m.LastPlain() != w.wantedMode(zone) {
			w.want(zone)
		}
	}
}

// followLateHold has the operator lift the hold of a lost log that came only after their release, as the field was heard.
func (w *World) followLateHold(zone int, held bool) {
	if want := w.standing[zone]; held && want.releasedEarly {
		want.releasedEarly = false
		w.chores.Add(w.now, func() { w.release(zone, wire.Hold{Subject: wire.WholeZone}) })
	}
}

func (w *World) wantedMode(zone int) int {
	number, _ := w.Zone(zone, Starter(w.station)).ModeNamed(cmp.Or(w.standing[zone].mode, plan.Normal))
	return number
}

// look reads a zone whose log is new. It deals with one that cannot go on by itself, and with any releases that were lost.
func (s *starter) look(zone *plan.Zone, end func()) {
	w := s.world
	w.standing[zone.Index].look = false
	s.watch(zone, func(_ node.Time, view *wire.View) bool {
		end()
		if g, undecided := client.Undecided(w.Zone(zone.Index, Starter(w.station)), view); undecided {
			s.decide(zone, g)
		}
		for r, heard := range view.Relays {
			if relay := w.relays[node.Relay(zone.Index, r)]; !view.Modes.Unknown && heard.Local && !heard.Released && heard.Group != plan.Inactive && relay != nil {
				relay.takeBackAgain(heard.Group)
			}
		}
		return true
	})
}

func (s *starter) decide(zone *plan.Zone, g switching.Reading) {
	w := s.world
	needed, away := client.Needed(g)
	goal := needed
	if wanted := w.wantedMode(zone.Index); !away && g.Spares(wanted) {
		goal = wanted
	}
	if _, found := g.Towards(goal); found {
		s.takeUp(&w.standing[zone.Index].look, func(end func()) { s.give(zone, wire.Ask{Mode: &goal}, func(*wire.View) { end() }) })
		return
	}
	for r, group := range g.Defaults(needed) {
		if relay := w.relays[node.Relay(zone.Index, r)]; r != g.Out && group != g.Groups[r] {
			w.chores.Add(w.now, func() { relay.setAtPanel(group) })
		}
	}
}

// setAtPanel has a crew put a relay on a group and hand it back, unless someone else has it.
func (r *relayDevice) setAtPanel(group plan.Group) {
	r.use(func() {
		if r.local == nil && r.Up() && int(group) <= len(r.Spec().Groups) {
			r.visits.byCrew = true
			r.TakeControl(group)
			r.world.chores.Add(r.world.now+crewStays, r.crewLeaves)
		}
	})
}

func (r *relayDevice) crewLeaves() {
	r.use(func() {
		if shown := r.Read(); r.local == nil && shown.Local {
			r.ReturnControl()
			r.takeBack(shown.Group, releases)
		}
	})
}
