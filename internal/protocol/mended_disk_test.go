package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestADiskThatMendsOverARestartBringsNoPassBack(t *testing.T) {
	w := newWorld(3)
	mend := mishaps["its disk mends over a restart"](w.members[headRelay])
	w.play(t, "dead-watchdog r0.0; cut r0.0; run 10s; kill r0.0")
	mend()
	w.play(t, "heal r0.0; start r0.0; run 20s")
	require.False(t, w.headIsLeased(), "its revoked pass is back")
}

// The last relay's lease is long enough to outlast a restart.
func TestARestartDoesNotEndATrial(t *testing.T) {
	w := newWorld(3)
	leased := func() bool { return w.groups()[2] < 3 }
	w.play(t, "run 5s")
	mend := mishaps["its disk mends over a restart"](w.members[node.Relay(0, 2)])
	w.play(t, "dead-watchdog r0.2; cut r0.2; run 10s; kill r0.2")
	mend()
	w.play(t, "heal r0.2; start r0.2")
	for waited := 0; !leased(); waited++ {
		require.Less(t, waited, 20_000, "it has had no trial")
		w.run(tick)
	}
	w.play(t, "run 100ms; kill r0.2; start r0.2; run 20s")
	require.False(t, leased(), "its revoked pass is back")
}

func TestNoLeaseIsTakenBeforeTheDiskHasTheTrial(t *testing.T) {
	w := newWorld(3)
	w.play(t, "kill r0.0; run 10s")
	mishaps["its disk mends over a restart"](w.members[headRelay])
	w.play(t, "start r0.0")
	for range 200 {
		w.run(50 * tick)
		require.False(t, w.headIsLeased())
	}
}

func TestASoundRelayKeepsItsLeaseAfterOneTrial(t *testing.T) {
	w := newWorld(3)
	w.play(t, "run 5s; kill r0.0; run 10s; start r0.0; run 10s")
	for range 200 {
		require.True(t, w.headIsLeased())
		w.run(50 * tick)
	}
}

// So only the relay itself can tell the next life which it was.
func TestAnUnstoredRevocationLeavesAllAsAPlainCrashDoes(t *testing.T) {
	sound, failed := newWorld(3), newWorld(3)
	sound.play(t, "kill r0.0; run 10s")
	mend := mishaps["its disk mends over a restart"](failed.members[headRelay])
	failed.play(t, "dead-watchdog r0.0; cut r0.0; run 10s; kill r0.0")
	mend()
	require.NotEmpty(t, failed.members[headRelay].facts)
	for fact := range failed.members[headRelay].facts {
		require.Equal(t, sound.members[headRelay].memory.Get(fact), failed.members[headRelay].memory.Get(fact), fact)
	}
	require.Equal(t, sound.groups(), failed.groups())
	require.Equal(t, sound.view(t).Relays[0], failed.view(t).Relays[0])
}

func TestADiskThatMendsOverARestartHidesNoBrokenFence(t *testing.T) {
	for r := range 3 {
		w := newWorld(3)
		id := node.Relay(0, r)
		w.play(t, "run 5s")
		mend := mishaps["its disk mends over a restart"](w.members[id])
		w.members[id].device.Fail(model.Failures{SlackFence: true})
		w.play(t, "kill "+id.String()+"; run 10s") // whatever it had seen is lost
		mend()
		w.play(t, "start "+id.String()+"; run 20s")
		require.EqualValues(t, 3, w.groups()[r], "%s is leased with no fence", id)
		require.True(t, w.view(t).Relays[r].Revoked, id)
	}
}
