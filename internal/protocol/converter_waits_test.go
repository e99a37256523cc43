package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// A converter that holds a write answers just like one that has lost it. So each of these waits, and then goes on.

func TestANodeWithANewFolderHoldsAFastTripUpOnlyWhileAMoveMayBeHeld(t *testing.T) {
	w := holdingHead(t, time.Hour)
	w.play(t, "writes- r0.0; kill r0.0")
	w.members[headRelay].memory = nil
	before := w.groups()[0]
	w.play(t, "start r0.0; run 1s; order fast-trip; run 28s")
	require.Equal(t, before, w.groups()[0])
	w.run(9 * time.Second)
	require.Equal(t, provenRoute[4], w.groups())
}

func TestAClosingThatDoesNotShowIsMadeAgainOnceItCannotLand(t *testing.T) {
	w, m := behindConverter(tie, device.SwitchCommand{Move: true, To: plan.Away})
	w.play(t, "ask s2; run 29s")
	require.True(t, m.gear.caught)
	require.Equal(t, plan.Open, m.gear.Position)
	w.run(7 * time.Second)
	require.Equal(t, plan.Away, m.gear.Position)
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

func TestAControllersRequestSoonAfterARestartMustBeMadeAgain(t *testing.T) {
	w := askedAfterARestart(t)
	w.run(device.LongestHold)
	require.Equal(t, plan.Home, w.position(boundary))
	w.play(t, "withdraw s1; run 1s; ask s1; run 3s")
	require.Equal(t, plan.Away, w.position(boundary))
}
