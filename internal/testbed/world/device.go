package world

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// machinery is a model with what its kind of device does in the world.
type machinery interface {
	Advance(now time.Duration)
	Due() time.Duration
	Fail(model.Failures)
	writeBound() time.Duration
	do(sent time.Duration, command Command, answer func(Reply))
	feed(truegrid.Feed)
	alter(deviceState)
}

// installed is what ties a model to the world.
type installed struct {
	world *World
	id    node.ID
	kind  machinery
	// alarm is its earliest chore. Chores are never taken back, so one may find nothing to do.
	alarm time.Duration
	ring  func()
	deviceState
	// person numbers the failure whose person has control of it, or is 0.
	person int
}

func (d *installed) install(w *World, id node.ID, m machinery) {
	d.world, d.id, d.kind, d.alarm = w, id, m, node.Never
	d.ring = func() {
		if d.alarm <= w.now {
			d.alarm = node.Never
			d.use(func() {})
		}
	}
	w.devices[id] = d
}

// use acts on the device as of now, and sees to it that what follows is done on time.
func (d *installed) use(act func()) {
	d.kind.Advance(d.world.now)
	act()
	if due := d.kind.Due(); due < d.alarm {
		d.alarm = due
		d.world.chores.Add(due, d.ring)
	}
}

var fates = [...]model.Writes{model.WritesSound, model.WritesRefused, model.WritesSlow, model.WritesLost, model.WritesLate, model.WritesIgnored}

// reach is use for a node or a protocol's front end. It first draws the next write's fate, if each has its own.
func (d *installed) reach(act func()) {
	d.use(func() {
		if f := d.failures; d.mixed {
			f.Writes, f.Delay = fates[d.world.random.IntN(len(fates))], d.world.within(d.kind.writeBound())
			d.kind.Fail(f)
		}
		act()
	})
}

// report tells the node of a change, if it is connected. Only an inverter's report has a reading.
func (d *installed) report(reading *device.SiteReading) {
	if !d.disconnected {
		d.world.driver.Tell(d.id, Reply{Report: true, Site: reading})
	}
}

// Do gives a device a command that its node sent at a time. A later Advance calls answer, exactly once.
func (w *World) Do(id node.ID, sent time.Duration, command Command, answer func(Reply)) {
	if d := w.devices[id]; d.disconnected {
		w.chores.Add(w.now+model.ReportTime, func() { answer(Reply{}) })
	} else {
		d.reach(func() { d.kind.do(sent, command, answer) })
	}
}

// take replaces the device's state, and reports whether a person has just made a choice.
func (d *installed) take(state deviceState) (chosen bool) {
	before := d.person
	if d.deviceState, d.person = state, 0; state.local != nil {
		d.person = state.local.Number
	}
	d.kind.Fail(state.failures)
	return d.person != 0 && d.person != before
}

// Connected says whether a node can connect to its device.
func (w *World) Connected(id node.ID) bool { return !w.devices[id].disconnected }

// alter brings a device to what the failures in force make of it. A remote site has none.
func (w *World) alter(id node.ID) {
	if d := w.devices[id]; d != nil {
		d.kind.alter(stateOf(id, w.inForce))
	}
}

// deviceState is what some failures make of a device. Of two of one kind, the later counts.
type deviceState struct {
	failures                         model.Failures
	off, mixed, disconnected, broken bool
	local                            *timeline.Failure
	forgotten, restarting, tagged    bool
	// maintained is set if a broken relay is to be declared out though no change waits for it.
	maintained bool
	// wakes is how long a relay's modem takes to wake, if it sleeps.
	wakes time.Duration
	// slowPath is an event that makes its readings or its events late.
	slowPath *scenario.Event
}

func stateOf(id node.ID, failures []timeline.Failure) (s deviceState) {
	wrong := &s.failures
	for i, f := range failures {
		if f.Node != id {
			continue
		}
		switch e := f.Event; e.Kind {
		case scenario.RestartDevice:
			s.off = true
		case scenario.LocalControl:
			s.local = new(failures[i])
		case scenario.BadWrites:
			wrong.Writes, wrong.Delay, s.mixed = model.Writes(e.Mode), e.Delay, e.Mode == scenario.Mixed
		case scenario.LostReports:
			wrong.LosesReports = true
		case scenario.SlowAnswers:
			if e.Mode != "" {
				s.slowPath = e
			} else if e.Sleeps {
				s.wakes = e.Delay
			} else {
				wrong.Distance, wrong.Uneven = e.Delay, e.Uneven
			}
		case scenario.WrongSettings:
			wrong.OtherStamp = true
		case scenario.Tag:
			s.tagged = true
		case scenario.StuckPickup:
			wrong.Lingers = e.Delay
		case scenario.DeadWatchdog:
			wrong.NeverFallsBack, wrong.IgnoresPulses = e.Mode == scenario.NeverFallsBack, e.Mode == scenario.IgnoresPulses
		case scenario.DeviceClock:
			wrong.Drift = e.Drift
		case scenario.DropConnection:
			s.restarting = s.restarting || e.Restarts
			if s.disconnected = s.disconnected || !e.Doubted; e.Doubted {
				wrong.Doubt = device.BadPoint
			}
		case scenario.Bypass:
			s.disconnected, s.broken, s.forgotten, s.maintained = true, true, e.Forgotten, e.Planned
		default:
		}
	}
	return s
}
