package relays_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func TestAConcentratorsOldValuesInventNoPerson(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, id, path := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		c.Turn(id, "converter polls")
		c.Must("PUT", c.Zone+"/mode?wait=20s", rig.FastTrip)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		head := rig.Decoded[describe.Relay](c, "GET", path, "")
		require.Equal(t, []bool{false, true}, []bool{head.Local, head.Stale})
		require.Contains(t, string(c.Call("GET", "/metrics", "").Body), `epochrelay_relays_unvouched{zone="F1"} 1`)
	})
}

func TestAPassVouchesForTheAgeOfFlaggedReadings(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, _, path := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct = false })
		require.False(t, rig.Decoded[describe.Relay](c, "GET", path, "").Stale)
	})
}

func TestAConvertersRetryLeavesNoHeadOnFastTrip(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, id, path := behindAConverter(t, w, true)
		c.Turn(id, "converter retries")
		c.Turn(id, "slow 40ms")
		c.Must("PUT", c.Zone+"/mode?wait=20s", rig.FastTrip)
		c.Must("PUT", c.Zone+"/mode?wait=20s", rig.Normal)
		require.Equal(t, c.Defaults()[0], c.Groups()[0])
		require.False(t, rig.Decoded[describe.Relay](c, "GET", path, "").Local)
	})
}

func behindAConcentrator() gateway.Device {
	profile := emulate.SwitchProfile(gateway.DNP3)
	profile.Direct, profile.Alive = false, "analog-output:1"
	return profile
}

func TestARestorationFinishesBehindAConcentrator(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGearedAs(t, w, plan.Restoration, behindAConcentrator())
		g.Turn("converter polls-often")
		time.Sleep(time.Second)
		g.Must("PUT", g.Path+"?wait=20s", "")
		g.Must("DELETE", g.Path+"?wait=20s", "")
		g.Made("open", "away", "open", "home")
	})
}

func TestAFailedClosingStrandsNoSectionBehindAConcentrator(t *testing.T) {
	for _, fate := range []string{"lost", "refused"} {
		t.Run(fate, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				g := rig.RunningGearedAs(t, w, plan.Restoration, behindAConcentrator())
				mend := g.WithdrawalWaits("open")
				g.Turn("writes " + fate)
				mend()
				time.Sleep(5 * time.Second)
				require.Equal(t, "open", g.Gear.Position())
				g.Turn("writes sound")
				g.Await("the section to close", func() bool { return g.Gear.Position() == "home" })
			})
		})
	}
}

func TestAFailedSelectionIsMadeAgainBehindAConverter(t *testing.T) {
	for _, c := range []struct {
		protocol gateway.Protocol
		fate     string
		within   time.Duration
	}{{gateway.Modbus, "refused", 2 * time.Second}, {gateway.DNP3, "ignored", 40 * time.Second}} {
		t.Run(c.fate, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				feeder, id, _ := headOn(t, w, c.protocol, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
				feeder.Turn(id, "writes "+c.fate)
				feeder.Call("PUT", feeder.Zone+"/mode?wait=2s", rig.FastTrip)
				feeder.Turn(id, "writes sound")
				time.Sleep(c.within)
				require.Equal(t, feeder.InMode(plan.FastTrip), feeder.Groups())
			})
		})
	}
}

func TestARefusedSelectionIsNotMadeAgainAfterALaterOrder(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		feeder, id, _ := headOn(t, w, gateway.Modbus, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		feeder.Must("PUT", feeder.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		fast := feeder.Groups()[0]
		feeder.Turn(id, "writes refused")
		feeder.Call("PUT", feeder.Zone+"/mode?wait=1s", rig.Normal)
		feeder.Call("PUT", feeder.Zone+"/mode?wait=2s", rig.FastTrip)
		feeder.Turn(id, "writes sound")
		for range 40 {
			time.Sleep(time.Second)
			require.Equal(t, fast, feeder.Groups()[0])
		}
		require.Equal(t, feeder.InMode(plan.FastTrip), feeder.Groups())
	})
}

func TestAnIgnoredRequestIsSentAgain(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		profile := emulate.SwitchProfile(gateway.Modbus)
		profile.Direct = false
		g := rig.RunningGearedAs(t, w, plan.Restoration, profile)
		g.Turn("writes ignored")
		time.AfterFunc(time.Second, func() { g.Turn("writes sound") })
		g.Call("PUT", g.Path+"?wait=10s", "")
		g.Made("open", "away")
	})
}
