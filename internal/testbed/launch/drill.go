package launch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/truegrid"
)

// drillTime outlasts a site's promise, so that a cut shows all of its effects.
const drillTime = 16 * time.Second

// trainer is the api.Drills of a training cluster.
type trainer struct {
	client *control.Client
	ready  func()
	// launcher is set once the scenario has begun.
	launcher atomic.Pointer[launcher]
	// failures are numbered downwards, apart from the scenario's.
	failures atomic.Int64
	// started counts the drills. Each draws from its number and the scenario's seed.
	started atomic.Int64
}

type drill struct {
	name   string
	kind   scenario.Kind
	target scenario.Target
}

var drills = [...]drill{
	{"cloud-front", scenario.CloudFront, ""},
	{"fault", scenario.ShortCircuit, ""},
	{"restoration", scenario.Restoration, ""},
	{"cut-off-relay", scenario.Partition, scenario.Relay},
	{"partition", scenario.Partition, scenario.Zone},
	{"kill-leader", scenario.Kill, scenario.Leader},
}

func (t *trainer) Names() (names []string) {
	for _, d := range drills {
		names = append(names, d.name)
	}
	return names
}

func (t *trainer) Start(name string, zone int) {
	l := t.launcher.Load()
	if l == nil {
		t.note(zone, "no drill starts until the cluster is up")
		return
	}
	d := drills[slices.Index(t.Names(), name)]
	s := l.stationOf(zone)
	random := timeline.Dice(l.Timeline.Scenario.Seed).For(-14).For(int(t.started.Add(1))).Rand()
	s.call(func() {
		tell := func(text string) { t.note(zone, text) }
		switch d.kind {
		case scenario.CloudFront:
			s.world.Drill(func(g *truegrid.Grid) {
				tell(fmt.Sprintf("a cloud front crosses the substation's %d solar sites in %v", g.Shade(host.Now(), drillTime), drillTime))
			})
		case scenario.ShortCircuit:
			s.world.Drill(func(g *truegrid.Grid) {
				g.Strike(zone, &timeline.Fault{Place: random.Float64(), Type: random.Float64(), Resistance: random.Float64()}, tell)
			})
		case scenario.Restoration:
			s.world.Drill(func(g *truegrid.Grid) { tell(g.Restore(zone, host.Now(), drillTime)) })
		default:
			t.fail(s, d, zone, random)
		}
	})
}

func (t *trainer) note(zone int, text string) { t.client.Watcher.Note(zone, "drill", text) }

func (t *trainer) fail(s *station, d drill, zone int, random *rand.Rand) {
	f := timeline.Failure{Number: int(t.failures.Add(-1)), Event: &scenario.Event{Kind: d.kind, Target: d.target}, Node: node.Agent(zone, 0)}
	text := "the leader is killed"
	switch relays := s.Zone(zone).Relays; d.target {
	case scenario.Relay:
		f.Node = node.Relay(zone, random.IntN(len(relays)))
		text = relays[f.Node.Index()].Name + " is cut off"
	case scenario.Zone:
		text = "the zone's agents are cut off from everything else"
	default:
	}
	t.note(zone, fmt.Sprintf("%s for %v", text, drillTime))
	s.world.Inflict(f)
	f.End = true
	s.At(host.Now()+drillTime, func() { s.enter(func() { s.world.Inflict(f) }) })
}
