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
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// drillTime outlasts a site's promise, so that a cut shows all of its effects.
const drillTime = 16 * time.Second

// trainer is the api.Drills of a training cluster.
type trainer struct {
	desk  *control.Desk
	ready func()
	// launcher is set once the scenario has begun.
	launcher atomic.Pointer[launcher]
	// upsets are numbered downwards, apart from the scenario's.
	upsets int
}

type drill struct {
	name   string
	kind   scenario.Kind
	target scenario.Target
}

var drills = [...]drill{
	{"cloud-front", scenario.CloudFront, ""},
	{"fault", scenario.ShortCircuit, ""},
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
	l.loop.Post(func() {
		s := l.stations[slices.IndexFunc(l.stations, func(s *station) bool { return s.Zone(zone) != nil })]
		if d.target == "" {
			s.grid.cable.Send(&rig.Order{Drill: &rig.Drill{Kind: d.kind, Zone: zone, For: drillTime}})
		} else {
			t.upset(s, d, zone)
		}
	})
}

func (t *trainer) note(zone int, text string) { t.desk.Note(zone, "drill", text) }

func (t *trainer) upset(s *station, d drill, zone int) {
	t.upsets--
	u := timeline.Upset{Number: t.upsets, Event: &scenario.Event{Kind: d.kind, Target: d.target}, Node: node.Agent(zone, 0)}
	text := "the leader is killed"
	switch relays := s.Zone(zone).Relays; d.target {
	case scenario.Relay:
		u.Node = node.Relay(zone, rand.IntN(len(relays)))
		text = relays[u.Node.Index()].Name + " is cut off"
	case scenario.Zone:
		text = "the zone's agents are cut off from everything else"
	default:
	}
	t.note(zone, fmt.Sprintf("%s for %v", text, drillTime))
	s.upset(&u, host.Now())
	s.launcher.loop.At(host.Now()+drillTime, func() {
		u.End = true
		s.upset(&u, host.Now())
	})
}
