// Package world is one simulated substation: its true grid, its devices, its failures and the people
// who work on it. It does no I/O and has no clock. A Driver runs the nodes, in virtual time, as
// processes or across machines, and brings the world up to date as time passes.
//
// Each thing happens as of its own moment, however late the world is advanced, and devices belong
// here. So a relay protects and falls back on time while its node is starved, paused or dead.
package world

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// Driver runs a world's nodes. It must not call Advance from any of these methods.
type Driver interface {
	history.Sink
	// Obey does something to a node.
	Obey(Order)
	// Tell passes a feed or a report to a node. A report may also say that World.Connected has changed.
	Tell(node.ID, Reply)
	// Present is the time now, which the world lags on a busy machine.
	Present() time.Duration
}

// Config is what a world is made from.
type Config struct {
	Timeline *timeline.Timeline
	Station  *timeline.Station
	Control  history.Control
	// Away is set on a machine that has only some of the station's agents. It has no grid and no devices.
	Away bool
	// NoteLeases has devices record when they would fall back.
	NoteLeases bool
	// Wakeful keeps no inverter off, whatever the scenario says, as where some are behind real gateways.
	Wakeful bool
}

// World is one substation.
//
// The grid, its devices and their failures are the same in `sim` and in `run`. The grid never sees an epoch or the coordination
// table.
//
//reference:testbed The grid and its devices
type World struct {
	*Director
	config Config
	driver Driver
	random *rand.Rand

	now, zero time.Duration
	// troubledAt is when a failure that troubles was last seen in force.
	troubledAt time.Duration
	// chores are what people and devices will do.
	chores   timeline.Agenda[func()]
	failures *timeline.Stream
	aims     *timeline.Aims

	stream  *timeline.Stream
	grid    *truegrid.Grid
	gridDue time.Duration
	signals []history.Record
	feeds   []truegrid.Feed

	devices   map[node.ID]*installed
	relays    map[node.ID]*relayDevice
	inverters map[node.ID]*inverter
	// waiting holds the relays that have yet to adopt an epoch.
	waiting   map[node.ID]bool
	setups    map[node.ID]Setup
	recovered map[node.ID]bool
	left      Left
	startup
	operator operator
	holding  holding
}

// Setup is what a node has been given.
type Setup struct {
	// Replanned is set once it has the next plan.
	Replanned bool
	Keys      Keys
}

// New returns a world that stays as it starts until Begin. The driver starts its Nodes.
func New(now time.Duration, config Config, driver Driver) (*World, error) {
	w := newWorld(now, config, driver)
	return w, w.build()
}

func newWorld(now time.Duration, config Config, driver Driver) *World {
	s := config.Timeline.Scenario
	wants := map[int]*standing{}
	for _, zone := range config.Station.Zones {
		wants[zone.Index] = new(standing)
	}
	return &World{
		Director: NewDirector(config.Station, launchNetwork(s.Network)), config: config, driver: driver,
		random: timeline.Dice(s.Seed).For(-11).For(config.Station.Index).Rand(),
		now:    now, zero: node.Never, gridDue: node.Never,
		failures: config.Timeline.Failures(config.Station), stream: config.Timeline.Stream(config.Station),
		startup: startup{standing: wants},
		devices: map[node.ID]*installed{}, inverters: map[node.ID]*inverter{},
		relays: map[node.ID]*relayDevice{}, waiting: map[node.ID]bool{}, setups: map[node.ID]Setup{}, recovered: map[node.ID]bool{},
	}
}

func (w *World) build() (err error) {
	if w.config.Away {
		return nil
	}
	for _, zone := range w.station.Zones {
		for i := range zone.Relays {
			w.addRelay(node.Relay(zone.Index, i))
		}
	}
	for i := range w.station.Sites {
		if site := &w.station.Sites[i]; site.Control == plan.Switched {
			w.addSwitch(node.Site(site.Index), site)
		} else if !w.config.Timeline.Remote(site) {
			w.addInverter(site)
		}
	}
	w.gridDue = w.now
	if w.grid, err = truegrid.New(w.now, w.station, w.stream, gridOutput{w}); err == nil {
		w.grid.Hasty = w.config.Control == history.EarlyClose
	}
	return err
}

// Nodes lists those that a driver runs for a station: its own, and then the starter.
func Nodes(station *timeline.Station) []node.ID {
	return append(append(station.Nodes(), station.Standbys...), Starter(station))
}

// Setup returns what a node has been given by now.
func (w *World) Setup(id node.ID) Setup { return w.setups[id] }

// Waiting counts the relays that hold no epoch yet, and is above 0 until the zones have been begun.
func (w *World) Waiting() int {
	if w.config.Away || w.begun {
		return len(w.waiting)
	}
	return max(1, len(w.waiting))
}

// Begin sets the scenario's time zero.
func (w *World) Begin(zero time.Duration) {
	s := w.config.Timeline.Scenario
	w.zero, w.aims = zero, w.config.Timeline.Aims(w.station)
	if w.network != s.Network {
		w.network = s.Network
		for _, id := range Nodes(w.station) {
			w.order(Order{Node: id, Verb: Recondition})
		}
	}
	if !w.config.Away {
		w.grid.Begin(zero)
		w.gridDue = w.now
		w.operate(&s.Operation)
	}
}

// Due returns the time at which Advance next has work to do. Any other method can change it.
func (w *World) Due() time.Duration {
	return min(w.gridDue, w.chores.Due(), w.failureDue(), w.aimDue())
}

func (w *World) failureDue() time.Duration { return w.afterZero(w.failures.Due()) }

func (w *World) aimDue() time.Duration {
	if w.aims == nil {
		return node.Never
	}
	return w.afterZero(w.aims.Due())
}

func (w *World) afterZero(at time.Duration) time.Duration {
	if w.zero == node.Never || at == node.Never {
		return node.Never
	}
	return w.zero + at
}

// Advance brings the world up to a time.
func (w *World) Advance(now time.Duration) {
	for due := w.Due(); due <= max(now, w.now); due = w.Due() {
		switch w.now = max(w.now, due); due {
		case w.chores.Due():
			w.chores.Take()()
		case w.gridDue:
			for i := range w.signals {
				w.grid.Signal(w.now, &w.signals[i])
			}
			w.signals, w.gridDue = w.signals[:0], node.Never
			w.gridDue = w.grid.Step(w.now)
			w.feed()
		case w.failureDue():
			if a := w.failures.Take(); a.Order != nil {
				w.orderMode(a.Order)
			} else {
				w.Inflict(*a.Failure)
			}
		default:
			w.Inflict(w.aims.Take())
		}
	}
	w.now = max(w.now, now)
}

// Inflict begins or ends a failure.
func (w *World) Inflict(f timeline.Failure) {
	if f.Event != nil && f.Event.Kind == scenario.Hold { // the end of a failure may come by its number alone
		w.orderHold(f)
		return
	}
	if slices.ContainsFunc(w.inForce, troubles) {
		w.troubledAt = w.now
	}
	record, orders := w.Apply(f)
	w.recordFailure(record, w.outlasts(f))
	for _, order := range orders {
		w.order(order)
	}
}

// outlasts is for how long a failure that has just ended still costs time. A node that has lost a write, or
// has restarted in mid-move, waits if a converter may be holding that write.
func (w *World) outlasts(f timeline.Failure) time.Duration {
	if f.End && w.unfenced(f.Node) && (f.Event == nil || f.Event.Kind != scenario.Tag) { // a tag holds no write up
		return HeldWait
	}
	return 0
}

func (w *World) unfenced(id node.ID) bool {
	if d := w.devices[id]; d != nil {
		if gear, is := d.kind.(*switchgear); is {
			return gear.Unfenced
		}
	}
	r := w.relays[id]
	return r != nil && r.Spec().Unfenced
}

// HeldWait is that wait, and time for the move to be made again.
const HeldWait = device.LongestHold + 4*time.Second

func (w *World) recordFailure(record history.Record, after time.Duration) {
	if after > 0 {
		w.chores.Add(w.now+after, func() { w.recordFailure(record, 0) })
		return
	}
	record.At = w.now
	w.Add(&record)
}

func (w *World) order(o Order) {
	switch o.Verb {
	case Alter:
		w.alter(o.Node)
		return
	case Kill:
		w.Died(o.Node)
	default:
	}
	w.driver.Obey(o)
	if o.Verb == Start && o.Node.Role() == node.RoleAgent && w.Forgotten(o.Node.Zone()) {
		w.beginAgain(o.Node.Zone())
	}
}

// Died says that a node is dead. A driver calls it if that was not the world's order.
func (w *World) Died(id node.ID) {
	if delete(w.recovered, id); id.Role() == node.RoleSite && w.devices[id] == nil {
		w.Signal(history.Record{Node: id, At: w.now, Kind: history.Down})
	}
}

// Observe takes in what a node records. Only Adopted, Elected, Recovered and a Certified with other modes matter.
func (w *World) Observe(r *history.Record) {
	switch r.Kind {
	case history.Adopted:
		delete(w.waiting, r.Node.Principal())
	case history.Certified:
		if want := w.standing[r.Node.Zone()]; r.Epoch > want.epoch {
			want.epoch, want.groups = r.Epoch, r.Certificate.Groups
			w.followBeginning(r.Node.Zone(), r.Certificate.Modes)
			w.followLog(want, r.Certificate.Modes)
			w.followLateHold(r.Node.Zone(), r.Certificate.ZoneHeld)
			w.followOrders(want, r.Certificate)
		}
	case history.Recovered:
		w.recovered[r.Node] = !w.State(r.Node).Dead
	default:
	}
	w.Director.Observe(r)
}

// Add records something. An aimed failure may be waiting for it.
func (w *World) Add(r *history.Record) {
	if r.Kind == history.Active && w.grid != nil && w.grid.CatchUp() {
		w.gridDue = min(w.gridDue, w.now)
	}
	if w.driver.Add(r); w.aims != nil {
		w.aims.Hear(r.At-w.zero, r)
	}
}

func (w *World) note(kind history.Kind, id node.ID) {
	w.Add(&history.Record{At: w.now, Kind: kind, Node: id})
}

// Signal passes a signal to the grid, at the next Advance.
func (w *World) Signal(signal history.Record) {
	if !w.config.Away {
		w.signals, w.gridDue = append(w.signals, signal), min(w.gridDue, max(w.now, signal.At))
	}
}

// Drill lets a trainer act on the true grid.
func (w *World) Drill(act func(*truegrid.Grid)) {
	act(w.grid)
	w.gridDue = w.now
}

// gridOutput is the world as its grid sees it.
type gridOutput struct{ *World }

func (o gridOutput) Feed(f truegrid.Feed) { o.feeds = append(o.feeds, f) }

// feed delivers what the grid has sent, now that its cause is in the history.
func (w *World) feed() {
	for _, f := range w.feeds {
		if d := w.devices[f.Node]; d != nil {
			d.use(func() { d.kind.feed(f) })
		} else {
			w.driver.Tell(f.Node, Reply{Feed: new(f)})
		}
	}
	w.feeds = w.feeds[:0]
}

// Zone returns a zone of the plan that a node has.
func (w *World) Zone(index int, id node.ID) *plan.Zone {
	if w.setups[id].Replanned {
		return DoctorZone(w.station.Next.Zones[index], w.config.Control)
	}
	return DoctorZone(w.station.Zone(index), w.config.Control)
}

// within is an even draw from 0 to most.
func (w *World) within(most time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(most) + 1))
}
