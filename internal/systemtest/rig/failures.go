package rig

import (
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// InEachLayout is inBubble with a process for each node, and with one for each machine.
func InEachLayout(t *testing.T, test func(*testing.T, host.World)) {
	t.Parallel()
	t.Run("a process each", func(t *testing.T) { InBubble(t, test) })
	t.Run("served", func(t *testing.T) { InBubble(t, func(t *testing.T, w host.World) { test(t, Served{w}) }) })
}

func (c *Cluster) StopMachine(name string) {
	for _, id := range c.Deployment.Machines[name] {
		c.Stops[id]()
	}
}

func (c *Cluster) CanStop(machines ...string) fleet.Stopping {
	return Decoded[fleet.Stopping](c, "GET", "/v1/can-stop?machine="+strings.Join(machines, "&machine="), "")
}

// Effect is that of stopping some machines on the first zone that it harms, or else empty.
func (c *Cluster) Effect(machines ...string) string {
	answer := c.CanStop(machines...)
	require.Equal(c.T, len(answer.Zones) == 0, answer.Safe, answer.Message)
	if answer.Safe {
		return ""
	}
	return answer.Zones[0].Effect
}

// AgentsOn lists those of some machines.
func (c *Cluster) AgentsOn(machines ...string) []node.ID {
	ids, err := c.Deployment.Select(machines)
	require.NoError(c.T, err)
	return slices.DeleteFunc(ids, func(id node.ID) bool { return id.Role() != node.RoleAgent })
}

func WithFiveAgents(t *testing.T) (run func(*testing.T, host.World) *Cluster) {
	g, err := scenario.ReadGrid(Example + "grid.toml")
	require.NoError(t, err)
	for i := range g.Feeders {
		g.Feeders[i].Agents = 5
	}
	p, err := planner.Plan(g, planner.Options{})
	require.NoError(t, err)
	fiveAgents := func() (*grid.Grid, *plan.Plan) { return g, p }
	return func(t *testing.T, w host.World) *Cluster {
		return DeployedOn(t, w, fiveAgents, func(_ *plan.Plan, inv *inventory.Inventory) {
			for i := range inv.Machines {
				inv.Machines[i].Runs = []string{inventory.Agents, inventory.Field}
			}
		}).Run()
	}
}

func (c *Cluster) Turn(relay node.ID, knob string) {
	require.NoError(c.T, c.Relays[relay].Knobs().Turn(knob))
}

func (c *Cluster) Agents() []node.ID {
	return []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2)}
}

func (c *Cluster) Events(kind string) (events []*picture.Event) {
	page := Decoded[picture.Page](c, "GET", "/v1/events?limit=1000&zone="+url.QueryEscape(c.Plan.Zones[0].Name), "")
	return slices.DeleteFunc(page.Events, func(e *picture.Event) bool { return e.Kind != kind })
}
