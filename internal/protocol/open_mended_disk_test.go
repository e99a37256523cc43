package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestADiskThatMendsOverARestartBringsNoPassBack(t *testing.T) {
	bugtest.Open(t, "its revoked pass is back")
	w := newWorld(3)
	mend := mishaps["its disk mends over a restart"](w.members[headRelay])
	w.play(t, "dead-watchdog r0.0; cut r0.0; run 10s; kill r0.0")
	mend()
	w.play(t, "heal r0.0; start r0.0; run 20s")
	require.False(t, w.headIsLeased(), "its revoked pass is back")
}

// So a rule that kept that pass revoked would take a sound relay's at any crash.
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
