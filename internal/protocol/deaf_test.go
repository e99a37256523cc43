package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// It still tells of its fallback, which answers no grant.
func TestARelayThatCannotHearStaysSilent(t *testing.T) {
	w := newWorld(3)
	w.members[lastRelay].deaf = true
	w.run(2 * time.Second)
	require.EqualValues(t, 1, w.groups()[2])
	epoch := w.latest.Epoch
	for range 60 {
		w.run(50 * tick)
		require.True(t, w.view(t).Relays[2].Silent, "it passes for heard")
	}
	require.Equal(t, epoch, w.latest.Epoch)
	require.EqualValues(t, 3, w.view(t).Relays[2].Group)

	w.members[lastRelay].deaf = false
	w.run(2 * time.Second)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}
