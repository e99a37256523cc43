package rig

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// Geared is a running cluster in which one switch has emulated switchgear.
type Geared struct {
	*Cluster
	Gear       *emulate.SwitchBench
	Name, Path string
	ID         node.ID
	Inventory  *inventory.Inventory

	Mutex sync.Mutex
	moves []string
	// Bypassed names a relay that trips nothing, and so may be on any group.
	Bypassed string
}

func RunningGeared(t *testing.T, w host.World, kind plan.Kind, protocol gateway.Protocol) *Geared {
	return RunningGearedAs(t, w, kind, emulate.SwitchProfile(protocol))
}

func RunningGearedAs(t *testing.T, w host.World, kind plan.Kind, profile gateway.Device) *Geared {
	return RunningGearedOn(t, w, kind, profile, func(*plan.Plan) {})
}

func RunningGearedOn(t *testing.T, w host.World, kind plan.Kind, profile gateway.Device, change func(*plan.Plan)) *Geared {
	g := new(Geared)
	profile.SwitchMS = 200
	g.Gear = emulate.NewSwitchBench(profile.WriteBound(), kind == plan.Island, g.moved)
	t.Cleanup(g.Gear.Close)
	port, err := g.Gear.ServeIn(w, profile.Protocol, "127.0.0.1:0", "")
	require.NoError(t, err)
	g.Cluster = DeployedOn(t, w, WithModes, func(p *plan.Plan, inv *inventory.Inventory) {
		change(p)
		g.Name = (&Cluster{T: t, Plan: p}).SwitchOf(kind)
		site := &p.Sites[slices.IndexFunc(p.Sites, func(s plan.Site) bool { return s.Name == g.Name })]
		g.ID, g.Path = node.Site(site.Index), "/v1/"+site.Kind()+"s/"+g.Name
		g.Inventory, inv.Profiles["switchgear"] = inv, profile
		inv.Devices = append(inv.Devices, inventory.Device{Node: g.Name, Profile: "switchgear", Address: port.Address()})
	})
	g.Run()
	return g
}

// moved checks, at the instant of each closing that the node commands, that the relays themselves are ready for it.
func (g *Geared) moved(to string, byHand bool) {
	g.Mutex.Lock()
	defer g.Mutex.Unlock()
	if byHand {
		return
	}
	g.moves = append(g.moves, to)
	for _, zone := range g.Plan.Zones {
		number := zone.ModeOf(g.ID.Index())
		if number == 0 {
			continue
		}
		mode := &zone.Modes[number-1]
		for r, path := range zone.Paths(mode) {
			switch group, name := g.Relays[node.Relay(zone.Index, r)].Group(), zone.Relays[r].Name; {
			case name == g.Bypassed:
			case to == "away" && len(path) > 1:
				assert.Equal(g.T, path[len(path)-1], group, "it closed away before %s was ready", name)
			case to == "home" && mode.Isolated:
				assert.LessOrEqual(g.T, group, zone.Relays[r].Default(), "it closed home before %s was back", name)
			}
		}
	}
}

func (g *Geared) Made(want ...string) {
	g.T.Helper()
	g.Mutex.Lock()
	defer g.Mutex.Unlock()
	require.Equal(g.T, want, g.moves)
	g.moves = nil
}

func (g *Geared) Turn(lines ...string) {
	for _, line := range lines {
		require.NoError(g.T, g.Gear.Knobs().Turn(line))
	}
}

// AwaitShown waits for the API to give a position, or with "" to say that it does not know.
func (g *Geared) AwaitShown(position string) {
	g.T.Helper()
	g.Await("the position "+position, func() bool {
		s := Decoded[sites.Standing](g.Cluster, "GET", g.Path+LongWait, "")
		return s.Driven && s.Position == position && s.Known == (position != "")
	})
}
