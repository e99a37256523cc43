package relays_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestARefusedSelectionIsMadeAgainAfterARelease(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		feeder, id, path := headOn(t, w, gateway.Modbus, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		feeder.Must("PUT", feeder.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		for _, knob := range []string{fmt.Sprint("panel ", feeder.Defaults()[0]), "local off", "writes refused"} {
			feeder.Turn(id, knob)
			time.Sleep(2 * time.Second)
		}
		feeder.Call("DELETE", path+"/hold?wait=1s", "")
		time.Sleep(time.Second)
		feeder.Turn(id, "writes sound")
		time.Sleep(3 * time.Second)
		require.NotEqual(t, feeder.Defaults()[0], feeder.Groups()[0])
	})
}

func TestAChangeThatAnUnvouchedRelayRefusesIsCalledOffOnlyOnceThatMoves(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		feeder, id, _ := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		feeder.Turn(id, "writes refused")
		feeder.Call("PUT", feeder.Zone+"/mode?wait=2s", rig.FastTrip)
		for range 3 {
			require.Equal(t, http.StatusGatewayTimeout, feeder.Call("PUT", feeder.Zone+"/mode?wait=30s", rig.Normal).Status)
		}
		feeder.Turn(id, "writes sound")
		time.Sleep(device.LongestHold)
		feeder.Call("PUT", feeder.Zone+"/mode?wait=30s", rig.Normal)
		feeder.Must("PUT", feeder.Zone+"/mode?wait=30s", rig.Normal)
		require.Equal(t, feeder.Defaults(), feeder.Groups())
	})
}

func TestARefusedSelectionIsMadeAgainOnlyWhileItIsWanted(t *testing.T) {
	for name, c := range map[string]struct{ from, refused, last string }{
		"a mode that is called off":                                  {rig.Normal, rig.FastTrip, rig.Normal},
		"a return, whose held copy would put the next fast trip off": {rig.FastTrip, rig.Normal, rig.Normal},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				feeder, id, _ := headOn(t, w, gateway.Modbus, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
				feeder.Must("PUT", feeder.Zone+"/mode"+rig.LongWait, c.from)
				before := feeder.Groups()[0]
				feeder.Turn(id, "writes refused")
				for _, order := range []string{c.refused, c.last} {
					feeder.Call("PUT", feeder.Zone+"/mode?wait=1s", order)
				}
				feeder.Turn(id, "writes sound")
				time.Sleep(4 * time.Second)
				require.Equal(t, before, feeder.Groups()[0])
			})
		})
	}
}
