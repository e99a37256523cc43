package record_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/physics/grid/gridtest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// leaveBehind gives one agent of a zone a day of record that takes the others some time to copy, and returns its machine.
func leaveBehind(c *rig.Cluster, n *rig.Network, zone int) (machine string) {
	time.Sleep(5 * time.Second)
	keeper, day := node.Agent(zone, 0), time.Now().AddDate(0, 0, -5).Format("2006-01-02.jsonl")
	require.NoError(c.T, os.WriteFile(filepath.Join(c.RecordOf(keeper), day), bytes.Repeat([]byte("a line\n"), 400_000), 0o600))
	n.Spoil(40*time.Millisecond, 41*time.Millisecond, 0)
	for _, id := range []node.ID{node.Agent(zone, 1), node.Agent(zone, 2)} {
		c.Stops[id]()
		c.Start(id)
		time.Sleep(2 * time.Second)
	}
	time.Sleep(6 * time.Second)
	for name, nodes := range c.Deployment.Machines {
		if slices.Contains(nodes, keeper) {
			machine = name
		}
	}
	return machine
}

func TestCanStopKeepsTheOnlyMachineWithTheWholeRecord(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		keeper := leaveBehind(c, network, 0)
		for _, machine := range []string{"depot", "substation", "control"} {
			harmed := c.CanStop(machine).Zones
			if machine != keeper {
				require.Empty(t, harmed)
				continue
			}
			require.Len(t, harmed, 1)
			require.Equal(t, "lacks_record", harmed[0].Effect)
		}
		require.False(t, c.CanStop(keeper).Safe)
		network.Spoil(time.Millisecond, 2*time.Millisecond, 0)
		c.Await("a yes", func() bool { return len(c.CanStop(keeper).Zones) == 0 })
	})
}

func TestARemovedFeedersRecordIsWatched(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		a := rig.Amending(t, network, rig.InSeason)
		g, _ := rig.InSeason()
		less := gridtest.WithoutFeeder(g, "F6")
		a.Equip(less)
		a.Write(less)
		a.Give(0, "")
		a.TakeSteps(func(deploy.Action) {})
		keeper := leaveBehind(a.Cluster, network, 5)
		require.Contains(t, string(a.Must("GET", "/metrics", "")), `epochrelay_agents_record_behind{zone="F6/removed/5"} 2`)
		require.Contains(t, a.CanStop(keeper).Message, "1 zone (F6/removed/5) would lack part of the record")
	})
}
