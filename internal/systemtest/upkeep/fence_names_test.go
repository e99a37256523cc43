package upkeep_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// No relay is loaded while these watch the groups, so that only the fences can keep the old plan from them.

func TestAnOlderAbandonmentLiftsNoNewerFence(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		oldest := a.BackUp(a.Dir)

		a.Give(0, "")
		agents := a.Open().Rollout.Steps[0].Nodes
		a.Next(0, "--wait", "30s")
		a.Stop(agents...)
		time.Sleep(3 * time.Second)
		abandon(a, 0)
		a.Restart(agents...)
		a.AwaitHead(true)
		abandoned := a.BackUp(a.Dir)

		oldest()
		_, wave := upToAWave(a)
		abandoned()
		a.Open()
		a.Restart(append(wave, agents...)...)
		requireDefaultsFor(a.Cluster, 20*time.Second)
	})
}

func TestASecondTryIsNotAbandonedOnceTheFirstHasLoadedARelay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		older := a.BackUp(a.Dir)
		agents, wave := upToAWave(a)
		tryAgain := func() {
			older()
			a.Give(0, "")
			a.Next(0, "--unchecked")
			time.Sleep(3 * time.Second)
		}
		tryAgain()
		abandon(a, 0, "--unchecked") // it has read no stamp, so it lifts only its own fence
		a.Restart(append(wave, agents...)...)
		requireDefaultsFor(a.Cluster, 20*time.Second)

		tryAgain()
		loadAll(a, wave)
		time.Sleep(2 * time.Second)
		require.Contains(t, abandon(a, 2), "does not show the old plan's stamp")
	})
}
