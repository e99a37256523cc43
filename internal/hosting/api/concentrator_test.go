package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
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
