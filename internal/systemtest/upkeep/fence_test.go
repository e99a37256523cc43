package upkeep_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// tieKeptHome takes the step that is to stop the agents, in a change that is not proven with a tie closed.
func tieKeptHome(t *testing.T, w host.World) (a *rig.Amender, tie *rig.Geared, agents []node.ID) {
	tie = rig.RunningGeared(t, w, plan.Restoration, gateway.DNP3)
	a = &rig.Amender{Cluster: tie.Cluster, Inv: tie.Inventory, Dir: filepath.Dir(filepath.Dir(tie.Folder)), Scratch: t.TempDir()}
	g, _ := rig.WithModes()
	steps := a.BeginByHand(g, func(*plan.Plan) {})
	require.Contains(t, a.Open().Rollout.Home, tie.ID)
	a.Next(0, "--wait", "30s")
	return a, tie, steps[0].Nodes
}

func TestSwitchgearThatMustStayAtHomeHearsNoAgentThatWasNotStopped(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, tie, _ := tieKeptHome(t, w)
		time.Sleep(2 * time.Second)
		tie.Turn("request on")
		time.Sleep(3 * time.Second)
		require.False(t, rig.Decoded[sites.Standing](a.Cluster, "GET", tie.Path, "").Saved, "it takes its agents' word")
		abandon(a, 0)
		tie.AwaitShown("away")
	})
}

// Switchgear that must stay at home must be fenced too. The position of a withdrawn transfer that has no switchgear rests on
// you.
func TestNoRelayIsLoadedUntilSwitchgearIsFenced(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a, tie, agents := tieKeptHome(t, w)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(a.Files[tie.ID]), nodeconfig.FenceFileName(tie.ID))))
		a.Stop(agents...)
		time.Sleep(20 * time.Second)
		require.False(t, rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready, "the step may be taken")
		a.Command(0, "step", "1")
		time.Sleep(20 * time.Second)
		require.True(t, rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready)
	})
}
