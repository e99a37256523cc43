package world

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/zonestart"
)

// Starter is the operator's node that begins a station's zones, logs their relays' passes and orders their modes.
// The first operator is left for the API.
func Starter(station *timeline.Station) node.ID { return node.Operator(1 + station.Index) }

// startup is the work of putting a station's zones in service.
type startup struct {
	// again lists the zones for the starter's next life. Nil is all of them.
	again    []*plan.Zone
	standing map[int]*standing
	// life counts the starter's restarts.
	life int
	// begun is set once the first starter is done.
	begun bool
	// Err says why the zones could not be begun.
	Err error
	// Origin is the time of day at which the world's clock read 0.
	Origin time.Time
	// DeviceName, if set, gives the text by which a node knows its device.
	DeviceName func(node.ID) string
}

// launchNetwork holds until time zero. On a worse one the zones might never start.
func launchNetwork(n scenario.Network) scenario.Network {
	const slowest, lossiest = 500 * time.Millisecond, 0.2
	n.Delay, n.Jitter, n.Loss = min(n.Delay, slowest), min(n.Jitter, slowest), min(n.Loss, lossiest)
	return n
}

// restart has the starter see to some zones again, besides any that it has not finished.
func (w *World) restart(zones ...*plan.Zone) {
	if w.config.Away {
		return
	}
	for _, zone := range zones {
		if !slices.Contains(w.again, zone) {
			w.again = append(w.again, zone)
		}
	}
	w.life++
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Kill})
	w.driver.Obey(Order{Node: Starter(w.station), Verb: Start})
}

// NewStarter commissions the relays, and returns the machine of the Starter, whose clock read 0 at origin.
func (w *World) NewStarter(config node.Config, origin time.Time) node.Machine {
	if w.again == nil {
		w.again = slices.Clone(w.station.Zones)
	}
	var zones []zonestart.Zone
	for _, listed := range w.again {
		zone := w.Zone(listed.Index, config.ID)
		starting := zonestart.Zone{Index: zone.Index, Agents: zone.Agents, Field: node.Field(zone), Out: w.named(zone.Index)}
		starting.Orders, starting.Plain = w.standing[zone.Index].carried(zone.Index, w.Origin), w.standing[zone.Index].logged.LastPlain()
		begun := history.Record{At: w.now, Kind: history.Begun, Zone: zone.Index}
		if w.standing[zone.Index].stated {
			starting.Mode = new(w.wantedMode(zone.Index))
			begun.Text = zone.ModeName(*starting.Mode)
		}
		for i := range zone.Relays {
			id, spec := node.Relay(zone.Index, i), relay.SpecOf(zone, i)
			if spec.Leased() && relay.Commission(spec, w.newBench(id), func(string) {}) == nil {
				starting.Passes = append(starting.Passes, wire.Pass{Relay: i, Digest: w.Pass(id, &spec)})
				w.note(history.Commissioned, id)
			}
		}
		zones = append(zones, starting)
		// In mid-rollout its agents may refuse the starter's plan.
		if !slices.ContainsFunc(node.Agents(zone), func(id node.ID) bool { return w.setups[id].Replanned != w.setups[config.ID].Replanned }) {
			w.Add(&begun)
		}
	}
	return &starter{Starter: zonestart.NewStarter(config, origin, zones), world: w, life: w.life, turns: newTurns()}
}

// Pass is what a relay's node expects its zone's log to hold.
func (w *World) Pass(id node.ID, spec *relay.Spec) uint64 {
	if w.DeviceName == nil {
		return spec.Pass("")
	}
	return spec.Pass(w.DeviceName(id))
}

// GivePass puts a pass in the memory of a relay's node that is about to start, as commissioning would have. It counts
// only along with the log's, which the starter gives to relays that pass on its bench. One that the node has struck out stays so.
func GivePass(memory *node.Memory, spec *relay.Spec, pass uint64) {
	if spec.Leased() && !relay.Doubts(memory, pass) {
		relay.Trust(memory, pass)
	}
}

type starter struct {
	*zonestart.Starter
	world  *World
	life   int
	failed bool
	turns
}

func (s *starter) Step(now node.Time) node.Time {
	// A driver may kill it a moment after it was replaced. That it is done says nothing of its successor's zones.
	if s.life != s.world.life {
		return node.Never
	}
	switch done, err := s.Done(); {
	case s.failed:
	case err != nil && !s.world.begun:
		s.world.Err = fmt.Errorf("beginning substation %d: %w", s.world.station.Index, err)
	case err != nil:
		s.failed = true
		s.world.chores.Add(s.world.now+time.Second, func() { s.world.restart() })
	case done:
		s.world.again, s.world.begun = s.world.again[:0], true
	}
	if s.world.begun {
		s.giveOrders(now)
	}
	return s.Starter.Step(now)
}

// newBench copies a relay with its watchdog as it is. One that is dead from time zero has always been.
func (w *World) newBench(id node.ID) model.Bench {
	failures := slices.Clone(w.inForce)
	for early := w.config.Timeline.Failures(w.station); !w.begun && early.Due() == 0; {
		if f := early.Take().Failure; f != nil {
			failures = append(failures, *f)
		}
	}
	b, state := model.NewBench(w.relays[id].Spec()), stateOf(id, failures)
	b.Fail(model.Failures{NeverFallsBack: state.failures.NeverFallsBack, IgnoresPulses: state.failures.IgnoresPulses})
	return b
}
