package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// tieKeptHome takes the step that is to stop the agents, in a change that is not proven with a tie closed.
func tieKeptHome(t *testing.T, w host.World) (a *amender, tie *geared, agents []node.ID) {
	tie = runningGeared(t, w, plan.Restoration, gateway.DNP3)
	a = &amender{cluster: tie.cluster, inv: tie.inventory, dir: filepath.Dir(filepath.Dir(tie.folder)), scratch: t.TempDir()}
	g, _ := withModes()
	steps := a.beginByHand(g, func(*plan.Plan) {})
	require.Contains(t, a.open().Rollout.Home, tie.id)
	a.next(0, "--wait", "30s")
	return a, tie, steps[0].Nodes
}

func TestSwitchgearThatMustStayAtHomeHearsNoAgentThatWasNotStopped(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, tie, _ := tieKeptHome(t, w)
		time.Sleep(2 * time.Second)
		tie.turn("request on")
		time.Sleep(3 * time.Second)
		require.False(t, decoded[control.Standing](a.cluster, "GET", tie.path, "").Saved, "it takes its agents' word")
		a.abandon(0)
		tie.awaitShown("away")
	})
}

// Switchgear that must stay at home must be fenced too. The position of a withdrawn transfer that has no switchgear rests on
// you.
//
//reference:rollout What each step checks
func TestNoRelayIsLoadedUntilSwitchgearIsFenced(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a, tie, agents := tieKeptHome(t, w)
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(a.files[tie.id]), service.FenceFileName(tie.id))))
		a.stop(agents...)
		time.Sleep(20 * time.Second)
		require.False(t, decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready, "the step may be taken")
		a.command(0, "step", "1")
		time.Sleep(20 * time.Second)
		require.True(t, decoded[api.NextStep](a.cluster, "GET", "/v1/rollout/next", "").Ready)
	})
}
