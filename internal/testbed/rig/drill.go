package rig

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Drill is a cloud front or a short circuit that a trainer asks a grid process for.
type Drill struct {
	Kind scenario.Kind `json:"kind"`
	Zone int           `json:"zone"`
	For  time.Duration `json:"for"`
}

func (g *grids) drill(d *Drill) {
	agent := node.Agent(d.Zone, 0)
	s, tell := g.stationOf[agent], func(text string) { g.launcher.Send(&News{Node: agent, Drill: text}) }
	if d.Kind == scenario.CloudFront {
		tell(fmt.Sprintf("a cloud front crosses the substation's %d solar sites in %v", s.Shade(host.Now()+lead, d.For), d.For))
	} else {
		s.Strike(d.Zone, &timeline.Fault{Place: rand.Float64(), Type: rand.Float64(), Resistance: rand.Float64()}, tell)
	}
	s.step()
}
