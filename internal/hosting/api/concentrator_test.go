package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func TestAConcentratorsOldValuesInventNoPerson(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, id, path := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		c.turn(id, "converter polls")
		c.must("PUT", c.zone+"/mode?wait=20s", fastTrip)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())
		head := decoded[control.Relay](c, "GET", path, "")
		require.Equal(t, []bool{false, true}, []bool{head.Local, head.Stale})
	})
}

func TestAPassVouchesForTheAgeOfFlaggedReadings(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, _, path := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct = false })
		require.False(t, decoded[control.Relay](c, "GET", path, "").Stale)
	})
}

func TestAConvertersRetryLeavesNoHeadOnFastTrip(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, id, path := behindAConverter(t, w, true)
		c.turn(id, "converter retries")
		c.turn(id, "slow 40ms")
		c.must("PUT", c.zone+"/mode?wait=20s", fastTrip)
		c.must("PUT", c.zone+"/mode?wait=20s", normal)
		require.Equal(t, c.defaults()[0], c.groups()[0])
		require.False(t, decoded[control.Relay](c, "GET", path, "").Local)
	})
}

func TestARestorationFinishesBehindAConcentrator(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		profile := emulate.SwitchProfile(gateway.DNP3)
		profile.Direct = false
		g := runningGearedAs(t, w, plan.Restoration, profile)
		g.turn("converter polls")
		time.Sleep(time.Second)
		g.must("PUT", g.path+"?wait=20s", "")
		g.must("DELETE", g.path+"?wait=20s", "")
		g.made("open", "away", "open", "home")
	})
}

func TestAFailedClosingStrandsNoSectionBehindAConcentrator(t *testing.T) {
	for _, fate := range []string{"lost", "refused"} {
		t.Run(fate, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				profile := emulate.SwitchProfile(gateway.DNP3)
				profile.Direct = false
				g := runningGearedAs(t, w, plan.Restoration, profile)
				mend := g.withdrawalWaits("open")
				g.turn("writes " + fate)
				mend()
				time.Sleep(5 * time.Second)
				require.Equal(t, "open", g.gear.Position())
				g.turn("writes sound")
				g.await("the section to close", func() bool { return g.gear.Position() == "home" })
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
			inBubble(t, func(t *testing.T, w host.World) {
				feeder, id, _ := headOn(t, w, c.protocol, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
				feeder.turn(id, "writes "+c.fate)
				feeder.call("PUT", feeder.zone+"/mode?wait=2s", fastTrip)
				feeder.turn(id, "writes sound")
				time.Sleep(c.within)
				require.Equal(t, feeder.inMode(plan.FastTrip), feeder.groups())
			})
		})
	}
}

func TestARefusedSelectionIsNotMadeAgainAfterALaterOrder(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		feeder, id, _ := headOn(t, w, gateway.Modbus, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		feeder.must("PUT", feeder.zone+"/mode"+longWait, fastTrip)
		fast := feeder.groups()[0]
		feeder.turn(id, "writes refused")
		feeder.call("PUT", feeder.zone+"/mode?wait=1s", normal)
		feeder.call("PUT", feeder.zone+"/mode?wait=2s", fastTrip)
		feeder.turn(id, "writes sound")
		for range 40 {
			time.Sleep(time.Second)
			require.Equal(t, fast, feeder.groups()[0])
		}
		require.Equal(t, feeder.inMode(plan.FastTrip), feeder.groups())
	})
}

func TestAnIgnoredRequestIsSentAgain(t *testing.T) {
	for name, vouched := range map[string]bool{"for the same order, with alive": true, "for the next order": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				profile := emulate.SwitchProfile(gateway.Modbus)
				if profile.Direct = false; !vouched {
					profile.Alive = ""
				}
				g := runningGearedAs(t, w, plan.Restoration, profile)
				g.turn("writes ignored")
				time.AfterFunc(time.Second, func() { g.turn("writes sound") })
				if !vouched {
					g.call("PUT", g.path+"?wait=2s", "")
				}
				g.call("PUT", g.path+"?wait=10s", "")
				g.made("open", "away")
			})
		})
	}
}
