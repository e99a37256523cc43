package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestADiskThatCannotStoreARevocationBringsNoLeaseBack(t *testing.T) {
	w := newWorld(3)
	head := w.members[headRelay]
	putBack := head.backUpMemory()
	head.diskFull = true
	w.play(t, "dead-watchdog r0.0; cut r0.0; run 10s; kill r0.0")
	require.False(t, w.headIsLeased(), "its node has had to fall back for it")
	putBack(false)
	w.play(t, "heal r0.0; start r0.0; run 20s")
	require.False(t, w.headIsLeased())
}
