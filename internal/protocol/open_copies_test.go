package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The first nodes are cut off for all the time that they have standbys. The tail's standby is frozen with a move in its socket.
func TestANewLogWaitsOutARemovedStandbyThatTheFirstNodeNeverHeardOf(t *testing.T) {
	const symptom = "it moved a relay that the first node had confirmed"
	bugtest.Open(t, symptom)
	w := besideStandbys(t, 50*tick)
	w.play(t, "order normal; run 6s; cut r0.0 r0.1 r0.2")
	w.boot(t, w.agents()...)
	w.timeTo(t, 30*time.Second, func() bool { return w.onLine[tailsStandby] })
	w.play(t, "run 2s; order normal; run 700ms")
	since := len(w.tape)
	w.play(t, "cut r0.2b; order fast-trip; run 40ms")
	until := len(w.tape)
	w.play(t, "kill r0.0b r0.1b a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2; heal r0.0 r0.1 r0.2; start r0.0 r0.1 r0.2 a0.0 a0.1 a0.2")
	w.play(t, "run 100ms; begin zone; run 1s; order normal; run 500ms")
	confirmed := w.view(t).Relays[2].InPlace
	w.deliverLate(tailsStandby, since, until)
	w.run(50 * tick)
	require.False(t, confirmed && w.groups()[2] != 3, symptom)
}

// Both copies get every datagram for the node.
func TestOnlyOneCopyOfAFolderThatIsStartedTwiceMovesItsRelay(t *testing.T) {
	const symptom = "both copies move the relay"
	bugtest.Open(t, symptom)
	w := onDefaults(t, nil, threeWaves())
	first := w.members[firstWave]
	second := &member{w: w, id: firstWave, device: first.device}
	w.members[node.Standby(0, firstWave.Index())] = second // only its place in the table
	second.start()
	before := first.selections
	for range 8 {
		w.play(t, "run 3s; order fast-trip; run 11s; order normal; run 8s")
	}
	require.False(t, first.selections > before && second.selections > 0, symptom)
}
