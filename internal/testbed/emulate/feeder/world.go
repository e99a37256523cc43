package feeder

import (
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// world is the true grid, the protection inside each relay, and the history. Whoever enters
// it first brings it up to the present, event by event, so that trip times owe nothing to
// the scheduler and the history is in order. Nothing calls an emulator from inside it.
type world struct {
	mutex       sync.Mutex
	origin, now time.Duration
	history.Sink

	grid    *truegrid.Grid
	gridDue time.Duration
	signals []equipment.Signal
	relays  []*elements
	relayOf map[node.ID]*elements
	// offers are statuses on their way to sites.
	offers []equipment.Feed
}

// enter runs an action at the present moment.
func (w *world) enter(action func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.advance(host.Now() - w.origin)
	action()
}

func (w *world) advance(until time.Duration) {
	for {
		for _, signal := range w.signals {
			w.grid.Signal(w.now, signal)
			w.gridDue = w.now
		}
		w.signals = w.signals[:0]
		due, first := w.gridDue, (*elements)(nil)
		for _, r := range w.relays {
			if r.model.Due() < due {
				due, first = r.model.Due(), r
			}
		}
		if w.now = max(w.now, min(due, until)); due > until {
			return
		}
		if first != nil {
			first.model.Advance(w.now)
		} else {
			w.gridDue = w.grid.Step(w.now)
		}
	}
}

// note stamps a record, from inside the world.
func (w *world) note(r history.Record) {
	r.At = w.now
	w.Add(&r)
}

// Signal implements equipment.Wiring.
func (w *world) Signal(s equipment.Signal) { w.signals = append(w.signals, s) }

// Feed implements truegrid.Output.
func (w *world) Feed(f equipment.Feed) {
	if r := w.relayOf[f.Node]; r != nil {
		r.model.Feed(f)
	} else {
		w.offers = append(w.offers, f)
	}
}

// elements is a model relay inside an emulator. The history learns of its group from here,
// and never from its gateway.
type elements struct {
	world *world
	id    node.ID
	model *equipment.Relay
}

func (w *world) addRelay(id node.ID, relay *plan.Relay) (e *elements) {
	w.enter(func() {
		spec := equipment.RelaySpec{ID: id, Ladder: relay.Ladder, SwitchTime: relay.SwitchTime}
		e = &elements{world: w, id: id, model: equipment.NewRelay(w.now, spec, w)}
		w.relays, w.relayOf[id] = append(w.relays, e), e
	})
	return e
}

func (e *elements) PickedUp() (busy bool) {
	e.world.enter(func() { busy = e.model.State(0).Busy })
	return busy
}

func (e *elements) Switch(group plan.Group, cause node.Cause) (done bool) {
	w := e.world
	w.enter(func() {
		if e.model.Advance(w.now); !e.model.State(0).Busy {
			e.model.Select(0, group)
			w.note(history.Record{Kind: history.Switched, Node: e.id, Group: group, Cause: cause})
			done = true
		}
	})
	return done
}

// source is a site or a transfer as the true grid knows it. It belongs to the world.
type source struct {
	world *world
	id    node.ID
	// limit is the level in force, and seq numbers the last status taken in.
	limit plan.Level
	seq   uint64
}

func (s *source) limited(level plan.Level) {
	if level != s.limit {
		s.limit = level
		s.world.note(history.Record{Kind: history.Limited, Node: s.id, Level: level})
		s.took(s.seq)
	}
}

func (s *source) took(seq uint64) {
	s.seq = seq
	s.world.Signal(equipment.Signal{Node: s.id, At: s.world.now, Kind: equipment.Limited, Seq: seq, Level: s.limit})
}

// levelOf is the lowest level that covers an inverter's limit.
func levelOf(site *plan.Site, limit int16) plan.Level {
	if limit < 0 {
		return 0
	}
	level := plan.Level(1)
	for int16(site.Bands[level-1]) < limit {
		level++
	}
	return level
}
