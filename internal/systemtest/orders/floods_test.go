package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// An order for a mode goes ahead of every hold, pass and bypass that waits for its zone, and is never refused as `busy`. The
// API serves 32 holds and releases at a time. The rest queue, and get `busy` after half a second.
func TestAnOrderForAModeGoesAheadOfAFloodOfHolds(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		n.Spoil(5*time.Millisecond, 6*time.Millisecond, 0)
		timed := func(mode string) time.Duration {
			given := time.Now()
			c.Must("PUT", c.Zone+"/mode"+rig.LongWait, mode)
			return time.Since(given)
		}
		calm := timed(rig.FastTrip)
		timed(rig.Normal)
		served := c.Flood(200, "DELETE", func(i int) string { return fmt.Sprint(c.Zone, "/hold", rig.LongWait, "&by=crew-", i) }, func() {
			require.Less(t, timed(rig.FastTrip), 2*calm)
			require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		})
		require.GreaterOrEqual(t, served, 64, "places go by arrival")
	})
}

// The API serves 8 exports, histories or lists of over 250 events at a time. All streams and exports together get at most
// 50,000 events or periods a second, so that orders never wait for them.
func TestAFloodOfExportsIsPacedAndLeavesRoomForAShortList(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		for range 5000 {
			c.Operator.API.Client.Watcher.Note(0, "refused", "one of many")
		}
		paths := []string{"/v1/events?limit=20000", "/v1/events.csv?around=" + time.Now().UTC().Format(time.RFC3339)}
		served := c.Flood(40, "GET", func(i int) string { return paths[min(i%8, 1)] }, func() {
			require.Len(t, rig.Decoded[picture.Page](c, "GET", "/v1/events", "").Events, 100)
		})
		require.Equal(t, 8, served)
	})
}
