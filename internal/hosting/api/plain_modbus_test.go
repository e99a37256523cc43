package api_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// plainMover runs a feeder whose head is leased, and is on Modbus with neither alive nor direct.
func plainMover(t *testing.T, w host.World) (c *cluster, id node.ID, path string) {
	g, err := scenario.ReadGrid("testdata/leased-modes.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{EveryGroup: true})
	require.NoError(t, err)
	id, bench := node.Relay(0, 0), emulate.NewBench(emulate.SpecFor(relay.SpecOf(p.Zones[0], 0)), slog.New(slog.DiscardHandler))
	t.Cleanup(bench.Close)
	c = deployedOn(t, w, func() (*grid.Grid, *plan.Plan) { return g, p }, func(_ *plan.Plan, inv *inventory.Inventory) {
		port, err := bench.ServeIn(w, gateway.Modbus, "127.0.0.1:0", "")
		require.NoError(t, err)
		d := port.Device()
		d.Alive = ""
		inv.Profiles["plain"], inv.Devices[0] = d, inventory.Device{Node: id.String(), Profile: "plain", Address: d.Address}
	})
	c.relays[id] = bench
	require.Less(t, c.run().groups()[0], c.defaults()[0], "the head must be leased")
	return c, id, c.relay
}

// losesWrites restarts a relay's gateway, orders a mode, and has the relay lose its writes for a while.
func (c *cluster) losesWrites(id node.ID, order string, length time.Duration) {
	c.stops[id]()
	c.start(id)
	time.Sleep(5 * time.Second)
	c.turn(id, "writes lost")
	c.call("PUT", fmt.Sprint(c.zone, "/mode?wait=", length), order)
	c.turn(id, "writes sound")
	time.Sleep(10 * time.Second)
}

func TestAPlainModbusRelaysPassOutlastsItsGateway(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, id, _ := plainMover(t, w)
		c.losesWrites(id, fastTrip, 20*time.Second)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups(), "the change has stalled")
		c.losesWrites(id, normal, 20*time.Second)
		require.Equal(t, c.fastest(), c.groups(), "the change has stalled")
	})
}

func TestALostWriteDoesNotStallAPlainModbusRelayWithNoPass(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, id, path := plainMover(t, w)
		c.must("DELETE", path+"/pass", "")
		time.Sleep(10 * time.Second)
		c.losesWrites(id, fastTrip, 2*time.Second)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups(), "the change has stalled")
	})
}

// journal/bug-devices-past-recall.md says why this is open.
func TestAnIdleModbusRelayThatDiesBehindAStoreIsSeen(t *testing.T) {
	bugtest.Open(t, "it looks healthy")
	inBubble(t, func(t *testing.T, w host.World) {
		c, id, path := plainMover(t, w)
		c.must("PUT", c.zone+"/mode?wait=30s", fastTrip)
		c.turn(id, "converter stores")
		time.Sleep(time.Minute)
		require.True(t, decoded[control.Relay](c, "GET", path, "").Stale, "it looks healthy")
	})
}
