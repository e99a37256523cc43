package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// eb9f02d had none of these waits. See journal/bug-waits-without-direct.md.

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

// askedAfterARestart has the controller's request follow an operator's withdrawal, as a held write of the last life's would.
func askedAfterARestart(t *testing.T) *world {
	w, _ := behindConverter(boundary, device.SwitchCommand{})
	w.play(t, "start s1; run 1s")
	w.orderAgain(t, boundary, plan.Home)
	w.play(t, "run 2s; ask s1; run 3s")
	return w
}

func TestARequestThatMayBeAHeldWriteIsCalledSo(t *testing.T) {
	require.Contains(t, askedAfterARestart(t).view(t).Sites[1].Course.Reason.String(), "converter")
}

func TestAControllersRequestSoonAfterARestartIsCarriedOut(t *testing.T) {
	bugtest.Open(t, "it is dropped")
	require.Equal(t, plan.Away, askedAfterARestart(t).position(boundary), "it is dropped")
}
