package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func begunBesideANewSwitchNode(t *testing.T, direct bool) *world {
	w, m := behindConverter(tie, device.SwitchCommand{})
	w.play(t, "order fast-trip; run 10s; kill s2")
	m.memory, m.gear.unfenced = nil, !direct
	w.wipe(w.agents()...)
	w.play(t, "start s2")
	_, err := w.beginAt(epoch0)
	require.NoError(t, err)
	w.run(10 * time.Second)
	return w
}

func TestANewLogWaitsOnlyWhileAClosingMayBeHeld(t *testing.T) {
	require.False(t, begunBesideANewSwitchNode(t, true).view(t).Modes.Unknown)
	w := begunBesideANewSwitchNode(t, false)
	require.True(t, w.view(t).Modes.Unknown)
	w.run(25 * time.Second)
	require.False(t, w.view(t).Modes.Unknown)
}
