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

func TestSwitchgearThatStaysOpenRaisesAnAlert(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Island, gateway.Modbus)
		zone := g.Plan.Zones[g.Plan.Sites[g.ID.Index()].Zones[0]].Name
		counts := func(stuck int) {
			time.Sleep(5 * time.Second)
			require.Contains(t, string(g.Must("GET", "/metrics", "")), fmt.Sprintf("epochrelay_zone_switches_stuck_open{zone=%q} %d\n", zone, stuck))
		}
		counts(0)
		g.Turn("hand open")
		counts(1)
		g.Turn("local off")
		counts(1)
		g.Must("DELETE", g.Path+rig.LongWait, "")
		counts(0)
		require.Contains(t, string(g.Must("GET", "/alerts.yaml", "")), "expr: epochrelay_zone_switches_stuck_open > 0")
	})
}
