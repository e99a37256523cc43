package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAPermitThatNoZoneHasSavedIsNoSuccess(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		c.must("PUT", c.site+"/permit"+longWait, full)
		c.sever(n, node.Site(0), c.agents()...)
		refusal := c.turnedDown("PUT", c.site+"/permit?wait=1s", `{"connected": true, "output": 0.9}`)
		require.Equal(t, control.NotSaved, refusal.Code)
		require.Contains(t, refusal.Message, "its limit is 1")
		time.Sleep(15 * time.Second)
		c.must("PUT", c.site+"/permit?wait=1s", full) // with no coordinator, no site is held back
	})
}
