package orders_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// BenchmarkRequests times a site's requests to the five-machine example.
func BenchmarkRequests(b *testing.B) {
	c := rig.Running(b, host.Linux{})
	off := func(int) {
		c.Must("PUT", c.Site+"/status", `{"connected": false}`)
		c.AwaitGroups(c.Fastest())
	}
	rig.Timed(b, "a status", off, func(int) { c.Must("PUT", c.Site+"/status", rig.Full) })
	rig.Timed(b, "a permit", off, func(int) { c.Must("PUT", c.Site+"/permit", rig.Full) })
}

// BenchmarkInverterRises times a rise of the sun, until a limited inverter that takes 0.3 s to obey gives it all.
func BenchmarkInverterRises(b *testing.B) {
	const obey = 300 * time.Millisecond
	for _, rate := range []int{5, 1} {
		inverter, err := emulate.NewInverterBench("127.0.0.1:0", 1000, device.SiteSpec{Obey: obey, WriteBound: time.Second}, slog.New(slog.DiscardHandler))
		require.NoError(b, err)
		b.Cleanup(inverter.Close)
		c := rig.Deployed(b, host.Linux{}, func(_ *plan.Plan, inv *inventory.Inventory) {
			inv.Profiles["inverter"] = gateway.Device{Protocol: gateway.SunSpec, SwitchMS: int(obey.Milliseconds()), RequestsPerS: rate, SoleWriter: true, FollowsChanges: true}
			inv.Devices = append(inv.Devices, inventory.Device{Node: "s0", Profile: "inverter", Address: inverter.Address()})
		})
		for id := range c.Files {
			c.Start(id)
		}
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		for id := range c.Relays {
			c.Commission(id)
		}
		shine := func(output int16, done func(given plan.Status, limit int) bool) {
			inverter.Offer(plan.Status{Connected: true, Output: output})
			c.Await("the inverter", func() bool { return done(inverter.State()) })
		}
		rig.Timed(b, fmt.Sprint(rate, " requests a second"), func(int) {
			shine(50, func(_ plan.Status, limit int) bool { return limit > 0 && limit < 800 })
			time.Sleep(3 * time.Second) // for the fall's own requests to be over
		}, func(int) {
			shine(800, func(given plan.Status, _ int) bool { return given.Output == 800 })
		})
	}
}
