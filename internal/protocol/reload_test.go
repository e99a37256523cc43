package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// As in TestAnAddedStandbyWaitsForTheFirstNode, but the log is lost too.
func TestAnAddedStandbyWaitsForTheFirstNodeUnderANewLog(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	w.play(t, "order normal; run 700ms")
	since := len(w.tape)
	w.play(t, "cut r0.2; order fast-trip; run 40ms")
	until := len(w.tape)
	w.play(t, "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
	w.boot(t, w.agents()...)
	w.play(t, "run 100ms; begin zone; run 20s; order normal; run 2s")
	confirmed := w.view(t).Relays[2].InPlace
	w.deliverLate(firstWave, since, until)
	w.run(50 * tick)
	require.False(t, confirmed && w.groups()[2] != 3, "it moved a relay that its standby had confirmed")
}

func TestANewLogWaitsOutTheRightOfAStandbyThatIsBeingRemoved(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "cut r0.2")
	w.untilTakenOver(t)
	w.play(t, "heal r0.2; run 2s; order normal; run 700ms")
	since := len(w.tape)
	w.play(t, "cut r0.2b; order fast-trip; run 40ms")
	until := len(w.tape)
	w.play(t, "kill r0.0b r0.1b a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2; start r0.0 r0.1 r0.2 a0.0 a0.1 a0.2")
	w.play(t, "run 100ms; begin zone; run 1s; order normal; run 500ms")
	confirmed := w.view(t).Relays[2].InPlace
	w.deliverLate(tailsStandby, since, until)
	w.run(50 * tick)
	require.False(t, confirmed && w.groups()[2] != 3, "it moved a relay that the first node had confirmed")
}

// lastMoveUnheard removes a standby that still runs, and has it make one more move. The first node has answered the leader, and
// then restarted out of touch. So it misses its own stint, and hears only that it is alone.
func lastMoveUnheard(t *testing.T, bound time.Duration, writes model.Writes, meanwhile string) pairs {
	w := withStandbys(t, bound)
	w.play(t, "cut r0.2")
	w.untilTakenOver(t)
	w.play(t, "heal r0.2; start a0.0 a0.1 a0.2; run 10s; order normal; run 1500ms")
	w.members[tailsStandby].device.Fail(model.Failures{Writes: writes})
	w.cueAfter(t, tailsStandby, "order fast-trip", meanwhile+"; cut r0.2; start r0.2; run 800ms")
	require.Equal(t, 1, w.members[tailsStandby].selections)
	w.play(t, "run 1s; heal r0.2")
	return w
}

func TestAFirstNodeThatMissesItsLastStintInventsNoPerson(t *testing.T) {
	w := lastMoveUnheard(t, 50*tick, "", "run 2300ms")
	w.run(10 * time.Second)
	require.False(t, w.view(t).Relays[2].Local, "nobody was at the relay")
}

func TestAFirstNodeThatMissesItsLastStintWaitsForItsTwinsWrite(t *testing.T) {
	const bound = 3 * time.Second
	w := lastMoveUnheard(t, bound, model.WritesSlow, "order normal; run 2300ms")
	confirmed := false
	w.timeTo(t, bound, func() bool {
		view := w.view(t)
		heard := view.Relays[2]
		confirmed = confirmed || (view.Modes.Phase == node.Closed && heard.InPlace && heard.Group == 3 && !heard.Standby)
		return w.groups()[2] == 4
	})
	require.False(t, confirmed, "the write landed on a relay that was confirmed")
}
