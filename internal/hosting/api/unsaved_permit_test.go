package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestAPermitThatNoZoneHasSavedIsNoSuccess(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		c.must("PUT", c.site+"/permit"+longWait, full)
		c.without(c.agents()...)
		refusal := c.turnedDown("PUT", c.site+"/permit?wait=1s", `{"connected": true, "output": 0.9}`)
		require.Equal(t, control.NotSaved, refusal.Code)
		require.Contains(t, refusal.Message, "its limit is 1")
	})
}
