package sim

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// station is one substation with all its nodes. It runs on one goroutine and draws from one
// generator, so what it records depends on the seed alone.
type station struct {
	*timeline.Station
	run    *run
	sink   history.Sink
	random *rand.Rand
	keys   *keyring

	now, begin time.Duration
	agenda     timeline.Agenda[task]
	processes  map[node.ID]*process
	spare      []*packet
	// waiting counts the relays that have yet to hold an epoch.
	waiting int
	// spent is the cost at the end of the scenario.
	cost, spent history.Cost

	grid    *truegrid.Grid
	gridDue time.Duration
	signals []equipment.Signal

	director *timeline.Director
	upsets   *timeline.Stream
	upsetDue time.Duration
	operator *operator
	// record is lent to the sink, which saves an allocation for each event.
	record history.Record
}

// task is a datagram's arrival if it has a packet, and else a process's alarm.
type task struct {
	process *process
	packet  *packet
}

func (r *run) newStation(at *timeline.Station, sink history.Sink) (s *station, err error) {
	s = &station{
		Station: at, run: r, sink: sink, random: r.dice.For(at.Index).Rand(), keys: r.keyrings[at.Index],
		processes: map[node.ID]*process{}, upsets: r.timeline.Upsets(at), upsetDue: node.Never,
		director: timeline.NewDirector(at, r.timeline.Scenario.Network),
	}
	defer s.explainPanic(&err)
	if s.grid, err = truegrid.New(0, at, r.timeline.Stream(at), s); err != nil {
		return nil, err
	}
	for _, id := range at.Nodes() {
		s.processes[id] = s.newProcess(id)
		s.processes[id].start()
	}
	s.operator = s.newOperator()
	return s, nil
}

// explainPanic turns a node's failed assertion into an error that says how to replay it.
func (s *station) explainPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("substation %d, %v after launch: %v\n%s", s.Index, s.now, cause, debug.Stack())
	}
}

// advance runs up to a time, or until stop says so.
func (s *station) advance(until time.Duration, stop func() bool) (err error) {
	defer s.explainPanic(&err)
	for stop == nil || !stop() {
		for _, signal := range s.signals {
			s.grid.Signal(s.now, signal)
			s.gridDue = s.now
		}
		s.signals = s.signals[:0]
		due := min(s.gridDue, s.upsetDue, s.operator.chores.Due(), s.agenda.Due())
		if due >= until {
			s.now = until
			return nil
		}
		switch s.now = due; due {
		case s.gridDue:
			s.gridDue = s.grid.Step(due)
		case s.upsetDue:
			s.direct(*s.upsets.Take().Upset)
			s.awaitUpset()
		case s.operator.chores.Due():
			s.operator.chores.Take()()
		default:
			if t := s.agenda.Take(); t.packet != nil {
				t.process.arrive(t.packet)
			} else {
				t.process.ring()
			}
		}
	}
	return nil
}

// open starts the scenario.
func (s *station) open() {
	s.begin, s.gridDue, s.cost = s.now, s.now, history.Cost{}
	s.note(history.Begin, 0)
	s.grid.Begin(s.now)
	s.operator.chores.Add(s.now+s.operator.At, s.operator.proceed)
	s.awaitUpset()
}

func (s *station) close() {
	s.note(history.End, 0)
	s.Add(&history.Record{At: s.now, Kind: history.Spent, Cost: &s.spent})
}

func (s *station) awaitUpset() {
	if s.upsetDue = s.upsets.Due(); s.upsetDue != node.Never {
		s.upsetDue += s.begin
	}
}

// direct begins or ends an upset.
func (s *station) direct(u timeline.Upset) {
	record, orders := s.director.Apply(u)
	record.At = s.now
	s.Add(&record)
	for _, order := range orders {
		s.processes[order.Node].obey(order.Verb)
	}
}

func (s *station) note(kind history.Kind, id node.ID) {
	s.record = history.Record{At: s.now, Kind: kind, Node: id}
	s.Add(&s.record)
}

// Add records something.
func (s *station) Add(r *history.Record) { s.sink.Add(r) }

// Signal passes a model's signal to the grid, once the present task is done.
func (s *station) Signal(signal equipment.Signal) { s.signals = append(s.signals, signal) }

// Feed passes the grid's feed to a relay or a site.
func (s *station) Feed(f equipment.Feed) {
	switch p := s.processes[f.Node]; {
	case p == nil || p.machine == nil:
	case p.device != nil:
		p.device.Feed(f)
		p.wakeBy(s.now)
	default:
		p.plant.Feed(f)
		p.wakeBy(s.now)
	}
}

// within is an even draw from 0 to most.
func (s *station) within(most time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(most) + 1))
}
