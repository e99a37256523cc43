package orders_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A time that lies after the year 9999 in UTC stands for that year's last second.
func TestAnOrderForEverIsShownAndRecorded(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", rig.RedFlag, `{"mode": "fast-trip", "at": "0000-01-01T00:00:00+23:00", "until": "9999-12-31T23:59:59-08:00"}`)
		require.Contains(t, string(c.Must("GET", "/v1/orders", "")), `"9999-12-31T23:59:59Z"`)
		for _, path := range []string{"/v1/utility", "/v1/events", c.Zone} {
			require.True(t, json.Valid(c.Must("GET", path, "")), path)
		}
		recorded := c.Recorded(rig.Amid())
		require.Empty(t, recorded.Doubt)
		require.Equal(t, plan.FastTrip, recorded.Mode)
	})
}
