package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// An inverter that lost power with its node may give its full output 12 s later. One that may be quicker is only read.
func TestNoLeaseOutlastsTheRestartOfASiteThatLostPower(t *testing.T) {
	const restart = 12 * time.Second
	for phase := time.Duration(0); phase < 4*time.Second; phase += 500 * tick {
		for agentsLast := 500 * tick; agentsLast < 7*time.Second; agentsLast += time.Second {
			w := newWorld(3)
			w.play(t, "output 100; run 5s")
			w.run(phase)
			require.EqualValues(t, 2, w.groups()[2])
			w.play(t, "kill s0")
			w.run(agentsLast)
			w.play(t, "kill leader follower1 follower2")
			w.run(restart - agentsLast)
			require.EqualValues(t, 3, w.groups()[2], "a lease still counts on the limit")
		}
	}
}

func TestAHeldMoveOutlastsBothAMendedDiskAndItsLeader(t *testing.T) {
	forgetsAfterAnswering(t, "its disk mends over a restart", "kill leader; start leader; run 3s")
}

func TestAHeldClosingIsNamedThoughItsSwitchIsFoundAtRestWithNoFolder(t *testing.T) {
	w, m := behindConverter(tie, device.SwitchCommand{Move: true, To: plan.Away})
	w.play(t, "ask s2; run 1s; kill s2; withdraw s2")
	require.True(t, m.gear.caught)
	m.stand(plan.Home)
	m.memory = nil
	w.play(t, "start s2; order hold; run 15s")
	require.True(t, w.view(t).MayClose(), "the hold names no switch")
}

func TestAHeldClosingIsNamedThoughItsFolderAndTheLogAreLost(t *testing.T) {
	for _, then := range []string{"run 1ms", "kill s2; start s2; run 1s"} {
		w, m := behindConverter(tie, device.SwitchCommand{Move: true, To: plan.Away})
		w.play(t, "ask s2; run 1s; kill s2; withdraw s2")
		require.True(t, m.gear.caught)
		m.stand(plan.Home)
		m.memory = nil
		w.wipe(w.agents()...)
		w.play(t, "start s2")
		_, err := w.beginAt(epoch0)
		require.NoError(t, err)
		w.play(t, then+"; order hold; run 10s")
		require.True(t, w.view(t).MayClose(), "the hold names no switch: %s", then)
		w.run(30 * time.Second)
		require.False(t, w.view(t).MayClose())
	}
}
