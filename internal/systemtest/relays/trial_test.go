package relays_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestANodeThatRestartsFindsOutWhetherItsRelaysFenceStillWorks(t *testing.T) {
	for _, protocol := range []gateway.Protocol{gateway.DNP3, gateway.Modbus} {
		for _, works := range []bool{true, false} {
			t.Run(fmt.Sprint(protocol, " ", works), func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					c, id, path := headOn(t, w, protocol, func(*gateway.Device) {})
					c.ReportSwitches()
					start := c.Without(id)
					if !works {
						c.Turn(id, "arming 10s")
					}
					time.Sleep(10 * time.Second)
					start()
					time.Sleep(30 * time.Second)
					require.Equal(t, !works, rig.Decoded[describe.Relay](c, "GET", path, "").Commissioning == "revoked")
					for range 100 {
						require.Equal(t, works, c.Groups()[0] < c.Defaults()[0], "whether it is leased")
						time.Sleep(100 * time.Millisecond)
					}
				})
			})
		}
	}
}
