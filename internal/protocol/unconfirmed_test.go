package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// blackout ends with only the agents and the standbys running.
func (w pairs) blackout(t *testing.T) {
	w.doAll(t, "kill", w.field())
	delete(w.members, node.Operator(0))
	w.boot(t, w.agents()...)
	w.reboot(t, secondNodes...)
}

// askAPIs makes so many the witnesses of agents that have just started, as a deployment does.
func (w *world) askAPIs(apis int) {
	for _, id := range w.agents() {
		for api := range apis {
			w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(api))
		}
	}
}

func TestAZoneThatOnlyStandbysHaveConfirmedIsHeldUntilTheirTwinsAnswer(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.blackout(t)
	w.play(t, "run 10s; order fast-trip")
	w.untilOn(t, time.Second, inFastTrip)
	w.play(t, "order normal; run 2s")
	w.boot(t, w.leader)
	w.reboot(t, headRelay, secondWave)
	w.run(5 * time.Second)
	require.Equal(t, inFastTrip, w.groups(), "the last may be the only one that has stored a hold")
	require.Equal(t, []wire.Hold{zoneHold}, w.view(t).Holds)

	w.reboot(t, firstWave)
	w.untilOn(t, 3*time.Second, inNormal)
	require.Empty(t, w.view(t).Holds)
}

func TestAnUnconfirmedLogThatHasLostAHoldIsNeverReleased(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "order fast-trip; run 2s; kill r0.0b r0.1b r0.2b")
	restore := w.backUp()
	w.play(t, "order hold; run 1s")
	restore(w.agents()...)
	w.blackout(t)
	w.play(t, "run 10s; order normal; run 2s")
	w.members[w.leader].sync, w.events = 200*tick, nil // it gives its log up only between writes
	w.play(t, "order normal; run 20ms")
	w.reboot(t, firstNodes...)
	w.run(10 * time.Second)
	require.NotContains(t, strings.Join(w.events, ""), "leaving")
	require.Equal(t, inFastTrip, w.groups())
}

func TestAnUnconfirmedLogStaysReleasedUnderTheNextLeader(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "order fast-trip; run 2s")
	w.blackout(t)
	w.run(10 * time.Second)
	w.give(t, wire.Ask{Mode: new(0)})
	require.Empty(t, w.give(t, wire.Ask{Release: []wire.Hold{zoneHold}, ID: ledger.Unconfirmed.ID, Author: wire.Author{By: "user:sue"}}).Holds)
	w.members[w.leader].cut = true
	w.run(10 * time.Second)
	require.Equal(t, inNormal, w.groups())
	require.Empty(t, w.view(t).Holds)
}

func TestEveryAPIConfirmsALogInPlaceOfTheMissingNodes(t *testing.T) {
	for apis, held := range map[int]bool{1: false, 2: true} {
		w := withStandbys(t, 50*tick)
		w.blackout(t)
		w.desk(0)
		w.askAPIs(apis)
		w.run(10 * time.Second)
		require.Equal(t, held, len(w.give(t, wire.Ask{}).Holds) > 0, "one of %d answers", apis)
	}
}

func TestARestartThatEveryNodeSeesPlacesNoHold(t *testing.T) {
	w := withStandbys(t, 50*tick)
	before := w.view(t).Count
	w.boot(t, w.agents()...)
	w.run(5 * time.Second)
	require.Equal(t, before, w.view(t).Count)
}

// The agent that leads afterwards had missed the hold, and never stopped.
func TestAnAgentThatKeptRunningAsksTheWitnessesAgain(t *testing.T) {
	w := withStandbys(t, 50*tick)
	w.play(t, "order fast-trip; run 2s; kill r0.0b r0.1b r0.2b")
	restore, behind := w.backUp(), node.Agent(0, (w.leader.Index()+1)%3)
	others := []node.ID{w.leader, node.Agent(0, (w.leader.Index()+2)%3)}
	w.succession = node.Succession{behind.Index(), others[0].Index(), others[1].Index()}
	w.members[behind].cut = true
	w.play(t, "order hold; run 600ms")
	w.doAll(t, "kill", w.field())
	delete(w.members, node.Operator(0))
	restore(others...)
	w.boot(t, others...)
	w.reboot(t, secondNodes...)
	w.members[behind].cut = false
	w.play(t, "run 10s; order normal; run 10s")
	require.Equal(t, behind, w.leader)
	require.Equal(t, inFastTrip, w.groups())
}

func TestAHoldThatOnlyALateAPIHasStoredKeepsReclosingOff(t *testing.T) {
	bugtest.Open(t, "the zone goes on without its hold")
	w := withStandbys(t, 50*tick)
	w.play(t, "order fast-trip; run 2s; kill r0.0 r0.1 r0.2 r0.0b r0.1b r0.2b; run 5s")
	restore := w.backUp()
	w.play(t, "order hold; run 1s")
	require.False(t, w.keep(t), "it is left to the API")
	restore(w.agents()...)
	w.blackout(t)
	w.askAPIs(2)
	w.reboot(t, firstNodes...)
	w.play(t, "run 10s; order normal; run 10s")
	require.Equal(t, inFastTrip, w.groups(), "the zone goes on without its hold")
}
