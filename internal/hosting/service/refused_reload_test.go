package service

import (
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestANodeIsNotStoppedForAnAddressThatIsInUse(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		const taken = "127.0.0.1:9001"
		require.NoError(t, y.Reload())
		other, err := y.world.NewLoop()
		require.NoError(t, err)
		defer other.Close()
		_, err = other.Listen(node.Site(9), netip.MustParseAddrPort(taken), nil)
		require.NoError(t, err)

		y.write(neighbour, func(c *nodeconfig.Config) { c.Listen = taken })
		y.write(victim, func(c *nodeconfig.Config) { c.Listen = "127.0.0.1:9002" })
		require.ErrorContains(t, y.Reload(), taken)
		y.requireUndisturbed()
		require.Equal(t, Running, y.Statuses()[neighbour].State)
		require.Len(t, y.livesOf(victim), 2, "a free address is taken up")
	})
}

func TestADamagedListOfStoppedNodesStopsNoMachine(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.end()
		require.NoError(t, os.WriteFile(y.marks, nil, 0o600))
		y.boot()
		require.NoError(t, y.Reload())
		y.requireUndisturbed()
	})
}

func TestNoNodeIsStoppedForAnAddressThatOverlapsItsOwn(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		y.write(neighbour, func(c *nodeconfig.Config) { c.Listen = "127.0.0.1:9003" })
		require.NoError(t, y.Reload())
		lives := len(y.livesOf(neighbour))
		y.write(neighbour, func(c *nodeconfig.Config) { c.Listen = "0.0.0.0:9003" })
		require.ErrorContains(t, y.Reload(), "a restart of the whole process")
		require.Len(t, y.livesOf(neighbour), lives)
		require.Equal(t, Running, y.Statuses()[neighbour].State)
	})
}

func TestAReloadThatCannotTakeUpAChangeSaysSo(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		require.NoError(t, y.Reload())
		y.write(neighbour, func(c *nodeconfig.Config) { c.Listen = "127.0.0.1:9003" })
		require.ErrorContains(t, y.runner.Reload(neighbour), "has changed in listen, which takes a restart")
		y.requireUndisturbed()
	})
}
