package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An API drops a move whose number it has had from that boot, and would go on showing the old group.
func TestANodeThatStartsAfreshUsesNoStaysNumberAgain(t *testing.T) {
	w := besideStandbys(t, 50*tick)
	lastMove := func() (last wire.Move) {
		ask(t, w.world, &wire.Ask{Read: 1}, func(v *wire.View) bool {
			for _, move := range v.Moves {
				if move.Relay == firstWave.Index() {
					last = move
				}
			}
			return last.Stay != 0
		}, w.leader)
		return last
	}
	w.play(t, "order fast-trip; run 2s")
	before := lastMove()
	require.False(t, before.OpensRun())

	w.boot(t, w.agents()...)
	w.play(t, "run 3s; start a0.0 a0.1 a0.2; run 3s") // a leader knew of the standbys, and the next does not
	after := lastMove()
	require.Equal(t, before.Boot, after.Boot)
	require.Greater(t, after.Stay, before.Stay)
	require.True(t, after.OpensRun(), "it does not know since when the relay has been on its group")
}
