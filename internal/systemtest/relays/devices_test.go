package relays_test

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// rewired lays the example out with that relay on a protocol and a profile of its own.
func rewired(t *testing.T, w host.World, protocol gateway.Protocol, adapt func(*gateway.Device)) *rig.Cluster {
	var bench *emulate.Bench
	c := rig.Deployed(t, w, func(p *plan.Plan, inv *inventory.Inventory) {
		bench = emulate.NewBench(emulate.SpecFor(relay.SpecOf(p.Zones[0], rig.Lone.Index())), slog.New(slog.DiscardHandler))
		t.Cleanup(bench.Close)
		port, err := bench.ServeIn(w, protocol, "127.0.0.1:0", "")
		require.NoError(t, err)
		d := port.Device()
		adapt(&d)
		inv.Profiles["own"], inv.Devices[rig.Lone.Index()] = d, inventory.Device{Node: rig.Lone.String(), Profile: "own", Address: d.Address}
	})
	c.Relays[rig.Lone] = bench
	return c
}

func awaitLone(c *rig.Cluster, code string) {
	c.T.Helper()
	c.Await(code, func() bool {
		why := c.LoneRelay().Why
		return why != nil && why.Code == code && c.Relays[rig.Lone].Group() == c.Defaults()[rig.Lone.Index()]
	})
}

func TestARelayThatAnswersWritesSlowlyIsNotWorn(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Turn(rig.Lone, "answer-after 400ms")
		before := c.Acts[0].Load()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, c.Acts[0].Load()-before)
		awaitLone(c, "slow_device")
	})
}

func TestARelayInDoubtIsNotLeased(t *testing.T) {
	for protocol, knob := range map[gateway.Protocol]string{gateway.MMS: "service blocked", gateway.DNP3: "quality chattering", gateway.Modbus: "converter stores"} {
		t.Run(string(protocol), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rewired(t, w, protocol, func(*gateway.Device) {}).Run()
				c.Turn(rig.Lone, knob)
				awaitLone(c, "unreadable")
				require.True(t, c.LoneRelay().Stale)
				require.True(t, c.Alarmed("is in doubt"))
				require.Regexp(t, `epochrelay_relays_in_doubt{zone="F1.*} 1`, string(c.Must("GET", "/metrics", "")))
			})
		})
	}
}

func TestALeaseOutlastsUnrelatedEvents(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rewired(t, w, gateway.DNP3, func(*gateway.Device) {}).Run()
		c.Turn(rig.Lone, "events 10ms")
		c.Turn(rig.Lone, "lag 20ms")
		for range 500 {
			time.Sleep(10 * time.Millisecond)
			require.True(t, slices.Equal(c.Groups(), c.Fastest()))
		}
	})
}

func TestARelayThatOverrunsLosesItsPass(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		hold := fmt.Sprint("/v1/relays/", c.LoneRelay().Name, "/hold")
		c.Must("PUT", hold, "")
		awaitLone(c, "held")
		c.Turn(rig.Lone, "overrun 7s")
		c.Must("DELETE", hold, "")
		awaitLone(c, "pass_revoked")
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Zero(t, c.LoneRelay().LeaseS)
		}
		require.True(t, c.Alarmed("later than its write bound"))
	})
}

func TestADirectModbusRelayIsLeasedWithoutAlive(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rewired(t, w, gateway.Modbus, func(d *gateway.Device) { d.Alive = "" }).Run()
		hold := fmt.Sprint("/v1/relays/", c.LoneRelay().Name, "/hold")
		c.Must("PUT", hold, "")
		awaitLone(c, "held")
		c.Turn(rig.Lone, "writes ignored")
		c.Must("DELETE", hold, "")
		time.Sleep(2 * time.Second)
		c.Turn(rig.Lone, "writes sound")
		c.AwaitGroups(c.Fastest())
	})
}

func TestARelayWithNoPulseIsNotLeased(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rewired(t, w, gateway.Modbus, func(d *gateway.Device) { d.Pulse, d.Watchdog = "", "holding:1" })
		for id := range c.Files {
			c.Start(id)
		}
		c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
		c.Commission(rig.Lone)
		awaitLone(c, "old_profile")
		require.False(t, c.LoneRelay().Stale)
	})
}

func TestARepeatOfAPassThatHasBeenRevokedIsNotConfirmed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		path, body := fmt.Sprint("/v1/relays/", c.LoneRelay().Name, "/pass"), fmt.Sprintf(`{"digest": %q}`, c.LoneRelay().Pass)
		c.Must("DELETE", path, "")
		time.Sleep(6 * time.Second)
		c.Turn(rig.Lone, "overrun 7s")
		n.Narrow.Store(rig.Operator, true) // its orders arrive, and no view does
		for range 2 {
			require.Equal(t, reply.NotCertified, c.Call("PUT", path+"?wait=5s", body).Code)
		}
		n.Narrow.Delete(rig.Operator)
		awaitLone(c, "pass_revoked")
		require.Equal(t, reply.Superseded, c.Call("PUT", path, body).Code, "it is said to have its pass")
	})
}
