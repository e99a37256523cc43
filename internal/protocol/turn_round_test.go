package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The way back is waiting for its tags when the order comes, and no longer needs them.
func TestAnOrderForFastTripLetsNoWaitingStepBackGo(t *testing.T) {
	w := pathWorldInFastTrip(t, frontEnd.withTags())
	before := w.members[lastRelay].selections
	w.play(t, "order normal; run 1s; order fast-trip; run 20s")
	require.Equal(t, before, w.members[lastRelay].selections, "it was moved back towards reclosing")
	require.Equal(t, fastGroups, w.groups())
}
