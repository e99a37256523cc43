package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAPermitThatNoZoneHasSavedIsNoSuccess(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		c.Must("PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
		c.Sever(n, node.Site(0), c.Agents()...)
		refusal := c.TurnedDown("PUT", c.Site+"/permit?wait=1s", `{"connected": true, "output": 0.9}`)
		require.Equal(t, reply.NotSaved, refusal.Code)
		require.Contains(t, refusal.Message, "its limit is 1")
		time.Sleep(15 * time.Second)
		c.Must("PUT", c.Site+"/permit?wait=1s", rig.Full) // with no coordinator, no site is held back
	})
}
