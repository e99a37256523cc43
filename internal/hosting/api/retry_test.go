package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestARefusedSelectionIsMadeAgainAfterARelease(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		feeder, id, path := headOn(t, w, gateway.Modbus, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		feeder.must("PUT", feeder.zone+"/mode"+longWait, fastTrip)
		for _, knob := range []string{fmt.Sprint("panel ", feeder.defaults()[0]), "local off", "writes refused"} {
			feeder.turn(id, knob)
			time.Sleep(2 * time.Second)
		}
		feeder.call("DELETE", path+"/hold?wait=1s", "")
		time.Sleep(time.Second)
		feeder.turn(id, "writes sound")
		time.Sleep(3 * time.Second)
		require.NotEqual(t, feeder.defaults()[0], feeder.groups()[0])
	})
}

func TestAChangeThatAnUnvouchedRelayRefusesCanBeCalledOff(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		feeder, id, _ := headOn(t, w, gateway.DNP3, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
		feeder.turn(id, "writes refused")
		feeder.call("PUT", feeder.zone+"/mode?wait=2s", fastTrip)
		feeder.call("PUT", feeder.zone+"/mode?wait=30s", normal)
		feeder.must("PUT", feeder.zone+"/mode?wait=30s", normal)
	})
}

func TestARefusedSelectionIsMadeAgainOnlyWhileItIsWanted(t *testing.T) {
	for name, c := range map[string]struct{ from, refused, last string }{
		"a mode that is called off":                                  {normal, fastTrip, normal},
		"a return, whose held copy would put the next fast trip off": {fastTrip, normal, normal},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				feeder, id, _ := headOn(t, w, gateway.Modbus, func(d *gateway.Device) { d.Direct, d.WasLeased = false, "" })
				feeder.must("PUT", feeder.zone+"/mode"+longWait, c.from)
				before := feeder.groups()[0]
				feeder.turn(id, "writes refused")
				for _, order := range []string{c.refused, c.last} {
					feeder.call("PUT", feeder.zone+"/mode?wait=1s", order)
				}
				feeder.turn(id, "writes sound")
				time.Sleep(4 * time.Second)
				require.Equal(t, before, feeder.groups()[0])
			})
		})
	}
}
