package api_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The log keeps a wrong stamp, a fence and a lease that may never end. Only the relay's own node, or a bypass, ends their effect.
//
//reference:devices Readings
func TestAWrongStampOutlastsItsNodeAndItsLeader(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, wrong := running(t, w), node.Relay(0, 1)
		stamp := c.plan.Zones[0].Relays[1].Stamp
		c.awaitGroups(c.fastest())
		c.turn(wrong, fmt.Sprint("stamp ", stamp^1))
		c.await("the wrong stamp", func() bool { return c.relaysShown()[1].Settings == "wrong" })
		time.Sleep(time.Second)
		start := c.without(wrong)
		time.Sleep(6 * time.Second)
		c.depose()
		c.requireDefaultsFor(10 * time.Second)
		require.Equal(t, "wrong", c.relaysShown()[1].Settings)

		c.turn(wrong, fmt.Sprint("stamp ", stamp))
		start()
		c.awaitGroups(c.fastest())
	})
}
