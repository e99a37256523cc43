package relays_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestARelayKeepsItsGroupForAsLongAsItsLeaseIsShown(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.AwaitHead(true)
		head := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Relays[0]
		leased := c.Groups()[0]
		require.Positive(t, head.LeaseS)
		for _, id := range c.Agents() {
			c.Freeze(id)
		}
		time.Sleep(time.Duration(head.LeaseS * float64(time.Second)))
		require.Equal(t, leased, c.Groups()[0])
		time.Sleep(5 * time.Second)
		require.Zero(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Relays[0].LeaseS)
		require.Equal(t, c.Defaults()[0], c.Groups()[0])
	})
}
