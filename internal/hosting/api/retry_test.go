package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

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
		"a mode that is called off": {normal, fastTrip, normal},
		"a return that stands":      {fastTrip, normal, normal},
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
				require.Equal(t, c.last == c.from, feeder.groups()[0] == before)
			})
		})
	}
}
