package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestDerivingKeysGivesWayToTheLoopButNotForEver(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.write(victim, func(c *nodeconfig.Config) {
			for i := range 24 {
				c.Peers = append(c.Peers, nodeconfig.Peer{Public: keys.FromSeed(node.Site(i), [32]byte{2, byte(i)}).Public(), Address: "127.0.0.1:7002"})
			}
		})
		require.NoError(t, y.Reload())
		n := y.livesOf(victim)[0].Node
		rekeying := func() time.Duration {
			began := time.Now()
			_, err := n.prepare(n.Config, nil)
			require.NoError(t, err)
			return time.Since(began)
		}
		require.Zero(t, rekeying())
		n.Loop().Post(func() { time.Sleep(time.Second) })
		require.Equal(t, 3*longestGivingWay, rekeying())
	})
}
