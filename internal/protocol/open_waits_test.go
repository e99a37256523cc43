package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// eb9f02d had neither of these waits. See journal/bug-waits-without-direct.md.

func TestANodeWithANewFolderHoldsNoFastTripUp(t *testing.T) {
	bugtest.Open(t, "the fast trip waits")
	w := holdingHead(t, time.Hour)
	w.play(t, "writes- r0.0; kill r0.0")
	w.members[headRelay].memory = nil
	w.play(t, "start r0.0; run 1s; order fast-trip; run 6s")
	require.Equal(t, provenRoute[4], w.groups(), "the fast trip waits")
}

func TestAClosingThatDoesNotShowIsSoonMadeAgain(t *testing.T) {
	bugtest.Open(t, "its load stays cut off")
	w, m := behindConverter(tie, device.SwitchCommand{Move: true, To: plan.Away})
	w.play(t, "ask s2; run 7s")
	require.True(t, m.gear.caught)
	require.Equal(t, plan.Away, m.gear.Position, "its load stays cut off")
}
