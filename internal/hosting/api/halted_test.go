package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestSwitchgearThatStaysOpenRaisesAnAlert(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		g := runningGeared(t, w, plan.Island, gateway.Modbus)
		zone := g.plan.Zones[g.plan.Sites[g.id.Index()].Zones[0]].Name
		counts := func(stuck int) {
			time.Sleep(5 * time.Second)
			require.Contains(t, string(g.must("GET", "/metrics", "")), fmt.Sprintf("epochrelay_zone_switches_stuck_open{zone=%q} %d\n", zone, stuck))
		}
		counts(0)
		g.turn("hand open")
		counts(1)
		g.turn("local off")
		counts(1)
		g.must("DELETE", g.path+longWait, "")
		counts(0)
		require.Contains(t, string(g.must("GET", "/alerts.yaml", "")), "expr: epochrelay_zone_switches_stuck_open > 0")
	})
}
