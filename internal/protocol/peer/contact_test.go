package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestASlowDeviceIsNoSignOfABadLink(t *testing.T) {
	for _, heeds := range []bool{false, true} {
		c, now := New(node.Relay(0, 0), 0), time.Hour
		for number := range uint64(4) {
			now += time.Second
			c.Asked(now, 30*time.Millisecond, false, new(node.Alarm))
			if heeds {
				c.Working(now, &wire.Working{Number: number, Reading: time.Second}, number)
			}
		}
		require.Equal(t, !heeds, c.Ailing())
		require.Equal(t, !heeds, c.Lags(now, 0))
	}
}
