package relays_test

import (
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestASlowRelayWithNoFlagsDoesNotShowAsSilent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, id, path := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.WasLeased = "" })
		c.Must("PUT", c.Zone+"/mode?wait=20s", rig.FastTrip)
		c.Turn(id, "outstation refuses-flags")
		time.Sleep(310 * time.Second) // for its node to forget that it had them
		c.Turn(id, "lag 200ms")
		c.Turn(id, "drop 100ms")
		time.Sleep(5 * time.Second)
		c.Throughout(20*time.Second, "it is heard", func() bool { return !rig.Decoded[describe.Relay](c, "GET", path, "").Stale })
	})
}
