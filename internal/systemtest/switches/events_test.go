package switches_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// Local control comes and goes while the transfer waits for a relay. A poll may catch one such visit, so two times are tried.
func TestAVisitThatOnlyEventsShowStopsATransfer(t *testing.T) {
	for protocol, late := range map[gateway.Protocol]string{gateway.DNP3: "hold-events 500ms", gateway.MMS: "lag 20ms"} {
		for _, after := range []time.Duration{2300 * time.Millisecond, 2700 * time.Millisecond} {
			t.Run(fmt.Sprint(protocol, after), func(t *testing.T) {
				rig.InBubble(t, func(t *testing.T, w host.World) {
					g := rig.RunningGeared(t, w, plan.Restoration, protocol)
					g.Turn(late)
					thaw := g.Freeze(g.MoverOf(g.Name))
					g.Turn("request on")
					time.Sleep(after)
					g.Made()
					g.Turn("local on")
					time.Sleep(10 * time.Millisecond)
					g.Turn("local off")
					time.Sleep(time.Second)
					thaw()
					time.Sleep(15 * time.Second)
					require.NotEqual(t, "away", g.Gear.Position(), "it closed after the visit")

					g.Turn("request off")
					time.Sleep(5 * time.Second)
					g.Turn("request on")
					g.AwaitShown("away")
				})
			})
		}
	}
}
