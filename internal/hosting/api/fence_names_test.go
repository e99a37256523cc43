package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// No relay is loaded while these watch the groups, so that only the fences can keep the old plan from them.

func TestAnOlderAbandonmentLiftsNoNewerFence(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		oldest := a.backUp(a.dir)

		a.give(0, "")
		agents := a.open().Rollout.Steps[0].Nodes
		a.next(0, "--wait", "30s")
		a.stop(agents...)
		time.Sleep(3 * time.Second)
		a.abandon(0)
		a.restart(agents...)
		a.awaitHead(true)
		abandoned := a.backUp(a.dir)

		oldest()
		_, wave := a.upToAWave()
		abandoned()
		a.open()
		a.restart(append(wave, agents...)...)
		a.requireDefaultsFor(20 * time.Second)
	})
}

func TestASecondTryIsNotAbandonedOnceTheFirstHasLoadedARelay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		older := a.backUp(a.dir)
		agents, wave := a.upToAWave()
		tryAgain := func() {
			older()
			a.give(0, "")
			a.next(0, "--unchecked")
			time.Sleep(3 * time.Second)
		}
		tryAgain()
		a.abandon(0, "--unchecked") // it has read no stamp, so it lifts only its own fence
		a.restart(append(wave, agents...)...)
		a.requireDefaultsFor(20 * time.Second)

		tryAgain()
		a.loadAll(wave)
		time.Sleep(2 * time.Second)
		require.Contains(t, a.abandon(2), "does not show the old plan's stamp")
	})
}
