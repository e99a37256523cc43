package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestARelayKeepsItsGroupForAsLongAsItsLeaseIsShown(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		c.awaitHead(true)
		head := decoded[control.Zone](c, "GET", c.zone, "").Relays[0]
		leased := c.groups()[0]
		require.Positive(t, head.LeaseS)
		for _, id := range c.agents() {
			c.freeze(id)
		}
		time.Sleep(time.Duration(head.LeaseS * float64(time.Second)))
		require.Equal(t, leased, c.groups()[0])
		time.Sleep(5 * time.Second)
		require.Zero(t, decoded[control.Zone](c, "GET", c.zone, "").Relays[0].LeaseS)
		require.Equal(t, c.defaults()[0], c.groups()[0])
	})
}
