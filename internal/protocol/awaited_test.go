package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// awaited lists the relays that the leader says its change waits for.
func (w *world) awaited(t *testing.T) (relays []int) {
	for r, heard := range w.view(t).Relays {
		if heard.Awaited {
			relays = append(relays, r)
		}
	}
	return relays
}

// The new leader has never read the relay, and each of its nodes takes some seconds to give it up.
func TestADeadModemIsNamedThroughElectionsAndTakeovers(t *testing.T) {
	w := withStandbys(t, 2*time.Second)
	w.play(t, "power-off r0.2; order fast-trip; run 5s")
	w.replaceLeader(t)
	for range 150 {
		require.Contains(t, w.awaited(t), 2)
		w.run(200 * tick)
	}
	require.NotZero(t, w.members[tailsStandby].commands)
}

func TestARelayWhoseLeaseMustEndFirstIsNamed(t *testing.T) {
	w := worldOf(threeWaves())
	w.play(t, "output 0; run 5s; cut r0.0; order fast-trip; run 200ms")
	require.Equal(t, node.Closed, w.view(t).Modes.Phase)
	require.Contains(t, w.awaited(t), 0)
}

func TestARelayThatANewLogHasYetToReadIsNamed(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "kill a0.0 a0.1 a0.2; wipe a0.0 a0.1 a0.2")
	w.boot(t, w.agents()...)
	w.play(t, "run 100ms; begin zone")
	require.Equal(t, []int{0, 1, 2}, w.awaited(t))
}

// The head is the first to go back, so the tail's own move is not due yet.
func TestAQuietRelayWhoseTagMustBeReadFirstIsNamed(t *testing.T) {
	w := quietWorld(threeWaves())
	w.play(t, "order fast-trip; run 20s; cut r0.2; order normal; run 100ms")
	require.Equal(t, inFastTrip, w.groups())
	require.Contains(t, w.awaited(t), 2)
}
