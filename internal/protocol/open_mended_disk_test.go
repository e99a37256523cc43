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
