package relays_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

var withSlowWrites = rig.Planned("../testdata/reclosers.toml")

// withASlowHead has it on DNP3, with a write bound of 2 s, and a second to switch.
func withASlowHead(t *testing.T, w host.World, answer time.Duration, adapt func(*gateway.Device)) *rig.Cluster {
	id := node.Relay(0, 0)
	var bench *emulate.Bench
	c := rig.DeployedOn(t, w, withSlowWrites, func(p *plan.Plan, inv *inventory.Inventory) {
		bench = emulate.NewBench(emulate.SpecFor(relay.SpecOf(p.Zones[0], 0)), slog.New(slog.DiscardHandler))
		t.Cleanup(bench.Close)
		port, err := bench.ServeIn(w, gateway.DNP3, "127.0.0.1:0", "")
		require.NoError(t, err)
		d := port.Device()
		adapt(&d)
		inv.Profiles["head"], inv.Devices[0] = d, inventory.Device{Node: id.String(), Profile: "head", Address: d.Address}
	})
	c.Relays[id] = bench
	c.Turn(id, "slow 1s")
	c.Turn(id, fmt.Sprint("lag ", answer))
	for id := range c.Files {
		c.Start(id)
	}
	c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	return c
}

// reclosingAfterATurn orders fast trip some time after normal, and returns for how long the head then recloses.
func reclosingAfterATurn(t *testing.T, c *rig.Cluster, after time.Duration) (took time.Duration) {
	head := &c.Plan.Zones[0].Relays[0]
	c.Call("PUT", c.Zone+"/mode?wait=50ms", `{"mode": "normal"}`)
	time.Sleep(after)
	ordered := time.Now()
	c.Call("PUT", c.Zone+"/mode?wait=50ms", rig.FastTrip)
	for ; time.Since(ordered) < 12*time.Second; time.Sleep(10 * time.Millisecond) {
		if head.Settings(c.Groups()[0]).Recloses() {
			took = time.Since(ordered)
		}
	}
	require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	return took
}

// The step back leaves between 1 and 4 s after the order for normal, so the first turns come too early for it, and the last too late.
func TestASlowRecloserStopsInFiveSecondsWheneverItIsTurnedRound(t *testing.T) {
	step := 3 * time.Second / time.Duration(sweeptest.Size(12, 5))
	for name, c := range map[string]struct {
		answer time.Duration
		adapt  func(*gateway.Device)
	}{
		"with events": {900 * time.Millisecond, func(*gateway.Device) {}},
		"polled":      {650 * time.Millisecond, func(d *gateway.Device) { d.PollMS = 250 }},
		"quiet":       {time.Second, func(d *gateway.Device) { d.IntegrityS = 50 }},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				cluster := withASlowHead(t, w, c.answer, c.adapt)
				cluster.Must("PUT", cluster.Zone+"/mode?wait=30s", rig.FastTrip)
				var longest time.Duration
				for after := 1200 * time.Millisecond; after < 4200*time.Millisecond; after += step {
					longest = max(longest, reclosingAfterATurn(t, cluster, after))
				}
				require.Positive(t, longest, "no step back was made")
				// The emulator delays only its answers, where a link would delay each write by half as much.
				require.LessOrEqual(t, longest+c.answer/2, 5*time.Second)
			})
		})
	}
}
