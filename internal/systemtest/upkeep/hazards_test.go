package upkeep_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The log keeps a wrong stamp, a fence and a lease that may never end. Only the relay's own node, or a bypass, ends their effect.
func TestAWrongStampOutlastsItsNodeAndItsLeader(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, wrong := rig.Running(t, w), node.Relay(0, 1)
		stamp := c.Plan.Zones[0].Relays[1].Stamp
		c.AwaitGroups(c.Fastest())
		c.Turn(wrong, fmt.Sprint("stamp ", stamp^1))
		c.Await("the wrong stamp", func() bool { return c.RelaysShown()[1].Settings == "wrong" })
		time.Sleep(time.Second)
		start := c.Without(wrong)
		time.Sleep(6 * time.Second)
		c.Depose()
		requireDefaultsFor(c, 10*time.Second)
		require.Equal(t, "wrong", c.RelaysShown()[1].Settings)

		c.Turn(wrong, fmt.Sprint("stamp ", stamp))
		start()
		c.AwaitGroups(c.Fastest())
	})
}
