package relays_test

import (
	"log/slog"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// behindAConverter runs a feeder whose head is on Modbus, with a profile as of the last release and that release's pass in the log.
func behindAConverter(t *testing.T, w host.World, alive bool) (c *rig.Cluster, id node.ID, path string) {
	return headOn(t, w, gateway.Modbus, func(d *gateway.Device) {
		d.Direct, d.Arm, d.WasLeased = false, "", ""
		if !alive {
			d.Alive = ""
		}
	})
}

func headOn(t *testing.T, w host.World, protocol gateway.Protocol, adapt func(*gateway.Device)) (c *rig.Cluster, id node.ID, path string) {
	g, err := scenario.ReadGrid("../testdata/leased-modes.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{EveryGroup: true})
	require.NoError(t, err)
	id, bench := node.Relay(0, 0), emulate.NewBench(emulate.SpecFor(relay.SpecOf(p.Zones[0], 0)), slog.New(slog.DiscardHandler))
	t.Cleanup(bench.Close)
	c = rig.DeployedOn(t, w, func() (*grid.Grid, *plan.Plan) { return g, p }, func(_ *plan.Plan, inv *inventory.Inventory) {
		port, err := bench.ServeIn(w, protocol, "127.0.0.1:0", "")
		require.NoError(t, err)
		d := port.Device()
		adapt(&d)
		inv.Profiles["plain"], inv.Devices[0] = d, inventory.Device{Node: id.String(), Profile: "plain", Address: d.Address}
	})
	c.Relays[id] = bench
	for id := range c.Files {
		c.Start(id)
	}
	c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	time.Sleep(device.LongestHold) // a new node's wait
	c.Commission(id)
	time.Sleep(5 * time.Second)
	return c, id, c.Relay
}

func TestAnEarlierReleasesPassIsVoidAndItsRelayStillChangesMode(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, _, path := behindAConverter(t, w, true)
		head := rig.Decoded[describe.Relay](c, "GET", path, "")
		require.Equal(t, []any{"void", "pass_void", false}, []any{head.Commissioning, head.Why.Code, head.Stale})
		require.Contains(t, head.Why.Text, "commission it again")
		require.Equal(t, c.Defaults()[0], c.Groups()[0])
		c.Must("PUT", c.Zone+"/mode?wait=5s", rig.FastTrip)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	})
}

func TestAWriteThatAConverterHoldsPutsNoHeadOnFastTripOverAFeederInNormal(t *testing.T) {
	for name, restarts := range map[string]bool{"in one life": false, "through a restart": true} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, id, path := behindAConverter(t, w, true)
				c.Turn(id, "hold 20s")
				c.Call("PUT", c.Zone+"/mode?wait=2s", rig.FastTrip)
				c.Turn(id, "hold 0s")
				before := c.Groups()
				c.Call("PUT", c.Zone+"/mode?wait=1s", rig.Normal)
				if restarts {
					c.Stops[id]()
					c.Start(id)
				}
				c.Await("the held write to land", func() bool {
					require.Equal(t, before[1:], c.Groups()[1:], "the feeder has gone back under it")
					return c.Groups()[0] == c.InMode(plan.FastTrip)[0]
				})
				require.NotEqual(t, c.Defaults()[1:], before[1:], "the head must have had to wait for another")
				time.Sleep(device.LongestHold)
				c.Must("DELETE", path+"/hold?wait=30s", "")
				c.Await("normal", func() bool { return c.Groups()[0] == c.Defaults()[0] })
			})
		})
	}
}

func TestALostWriteDoesNotStallAPlainModbusRelay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, id, _ := behindAConverter(t, w, false)
		c.Stops[id]()
		c.Start(id)
		time.Sleep(5 * time.Second)
		c.Turn(id, "writes lost")
		c.Call("PUT", c.Zone+"/mode?wait=2s", rig.FastTrip)
		c.Turn(id, "writes sound")
		time.Sleep(10 * time.Second)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups(), "the change has stalled")
	})
}

func TestAnIdleModbusRelayThatDiesBehindAStoreIsSeen(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, id, path := behindAConverter(t, w, false)
		ordered := rig.Decoded[reply.Ordering](c, "PUT", c.Zone+"/mode?wait=30s", rig.FastTrip)
		require.Equal(t, achieved.Partial, ordered.Zones[0].Achieved)
		require.True(t, slices.ContainsFunc(ordered.Zones[0].Shortfalls, func(s achieved.Shortfall) bool { return s.Code == achieved.Unheard }))
		c.Turn(id, "converter stores")
		time.Sleep(30 * time.Second)
		then := time.Now()
		time.Sleep(30 * time.Second)
		require.True(t, rig.Decoded[describe.Relay](c, "GET", path, "").Stale, "it looks healthy")
		require.Contains(t, c.Recorded(then).Doubt, "may have left it since")
		require.Contains(t, string(c.Must("GET", c.Zone, "")), "give its profile alive")
	})
}

// An earlier release deployed such switchgear, and a frozen store could then hide any of its moves.
func TestSwitchgearThatMayBeAnsweredForIsNeitherKnownNorWorked(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGearedAs(t, w, plan.Restoration, emulate.SwitchProfile(gateway.DNP3))
		start := g.Without(g.ID)
		config, err := os.ReadFile(g.Files[g.ID])
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(g.Files[g.ID], regexp.MustCompile(`"direct": ?true`).ReplaceAll(config, []byte(`"direct":false`)), 0o600))
		start()
		time.Sleep(time.Minute)
		g.Call("PUT", g.Path+"?wait=10s", "")
		g.Made()
		require.False(t, rig.Decoded[sites.Standing](g.Cluster, "GET", g.Path+"?wait=2s", "").Known)
	})
}

// Many relays are shipped with a select that lasts for seconds, and only commissioning for a lease finds that out.
func TestASelectThatWasNeverTestedIsNoFence(t *testing.T) {
	for _, knob := range []string{"hold 8s", "overrun 8s"} {
		t.Run(knob, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, id, _ := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
				c.Turn(id, "arming 10s")
				c.Turn(id, knob)
				c.Call("PUT", c.Zone+"/mode?wait=400ms", rig.FastTrip)
				c.Turn(id, "hold 0s")
				c.Turn(id, "writes sound")
				before := c.Groups()
				require.NotEqual(t, c.Defaults()[1:], before[1:], "the head must have had to wait for another")
				c.Call("PUT", c.Zone+"/mode?wait=1s", rig.Normal)
				c.Await("the held write to land", func() bool {
					require.Equal(t, before[1:], c.Groups()[1:], "the feeder has gone back under it")
					return c.Groups()[0] == c.InMode(plan.FastTrip)[0]
				})
			})
		})
	}
}

func TestAnOrderNamesARelayThatMayBeAnsweredForInEveryMode(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, _, _ := behindAConverter(t, w, false)
		for _, order := range []string{rig.FastTrip, rig.Normal} {
			require.Contains(t, rig.Decoded[reply.Ordering](c, "PUT", c.Zone+"/mode?wait=30s", order).Message, "a converter's store", order)
		}
	})
}
