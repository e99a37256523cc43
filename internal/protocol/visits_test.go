package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// The selection is still on its way when they come. Once it has landed, to choose that group changes nothing that a relay shows.
func TestAPersonWhoChoosesTheGroupJustSelectedKeepsIt(t *testing.T) {
	for _, visit := range []string{
		"panel-4 r0.0; run 2s; hand-back r0.0",
		"panel-4 r0.0; run 100ms; hand-back r0.0",
		"panel-3 r0.0; run 100ms; panel-4 r0.0; run 100ms; hand-back r0.0",
		"panel-4 r0.0; hand-back r0.0",
	} {
		w := pathWorldWith(profile{Path: model.Path{Events: true}}, time.Second)
		head := w.members[headRelay]
		head.device.Fail(model.Failures{Writes: model.WritesSlow})
		w.orderUntilSelected(t, 1, head)
		w.run(100 * tick)
		require.EqualValues(t, 3, w.groups()[0])
		w.play(t, visit+"; run 10s")
		require.True(t, w.view(t).Relays[0].Local, "their choice is not shown: %s", visit)
		w.play(t, "order normal; run 10s")
		require.EqualValues(t, 4, w.groups()[0], visit)
		w.play(t, "order r0.0; run 10s")
		require.Equal(t, normalGroups, w.groups(), visit)
	}
}

func TestAVisitThatChangesNothingAfterAMoveHasShownNeedsNoRelease(t *testing.T) {
	w := pathWorldWith(profile{Path: model.Path{Events: true}}, time.Second)
	w.orderUntilSelected(t, 1, w.members[headRelay])
	w.play(t, "run 100ms; panel-4 r0.0; run 2s; hand-back r0.0; run 10s")
	require.False(t, w.view(t).Relays[0].Local)
}
