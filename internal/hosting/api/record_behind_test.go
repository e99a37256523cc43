package api_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// leaveBehind gives one agent of a zone a day of record that takes the others some time to copy, and returns its machine.
func (c *cluster) leaveBehind(n *network, zone int) (machine string) {
	time.Sleep(5 * time.Second)
	keeper, day := node.Agent(zone, 0), time.Now().AddDate(0, 0, -5).Format("2006-01-02.jsonl")
	require.NoError(c.t, os.WriteFile(filepath.Join(c.recordOf(keeper), day), bytes.Repeat([]byte("a line\n"), 400_000), 0o600))
	n.spoil(40*time.Millisecond, 41*time.Millisecond, 0)
	for _, id := range []node.ID{node.Agent(zone, 1), node.Agent(zone, 2)} {
		c.stops[id]()
		c.start(id)
		time.Sleep(2 * time.Second)
	}
	time.Sleep(6 * time.Second)
	for name, nodes := range c.deployment.Machines {
		if slices.Contains(nodes, keeper) {
			machine = name
		}
	}
	return machine
}

func TestCanStopKeepsTheOnlyMachineWithTheWholeRecord(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		keeper := c.leaveBehind(network, 0)
		for _, machine := range []string{"depot", "substation", "control"} {
			harmed := c.canStop(machine).Zones
			if machine != keeper {
				require.Empty(t, harmed)
				continue
			}
			require.Len(t, harmed, 1)
			require.Equal(t, "lacks_record", harmed[0].Effect)
		}
		require.False(t, c.canStop(keeper).Safe)
		network.spoil(time.Millisecond, 2*time.Millisecond, 0)
		c.await("a yes", func() bool { return len(c.canStop(keeper).Zones) == 0 })
	})
}

func TestARemovedFeedersRecordIsWatched(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		a := amending(t, network, inSeason)
		g, _ := inSeason()
		less := gridtest.WithoutFeeder(g, "F6")
		a.equip(less)
		a.write(less)
		a.give(0, "")
		a.takeSteps(func(deploy.Action) {})
		keeper := a.leaveBehind(network, 5)
		require.Contains(t, string(a.must("GET", "/metrics", "")), `epochrelay_agents_record_behind{zone="F6/removed/5"} 2`)
		require.Contains(t, a.canStop(keeper).Message, "1 zone (F6/removed/5) would lack part of the record")
	})
}
