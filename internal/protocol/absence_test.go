package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const untilOut = 31 * time.Second

// bury kills the agent with an alias, and returns it.
func (w *world) bury(alias string) *member {
	dead := w.members[w.aliases[alias]]
	dead.machine = nil
	return dead
}

// survivors returns the leader, and the other agent that runs.
func (w *world) survivors() (leader, follower *member) {
	for _, id := range w.agents() {
		if id != w.leader && w.members[id].machine != nil {
			follower = w.members[id]
		}
	}
	return w.members[w.leader], follower
}

// goesOn reports whether a later term has an epoch within some time.
func (w *world) goesOn(within time.Duration) bool {
	last := w.latest
	w.run(within)
	return w.latest.Term > last.Term
}

func TestAZoneGoesOnWhenAnAgentRestartsWhileAnotherIsDead(t *testing.T) {
	for _, alias := range []string{"leader", "follower1"} {
		w := newWorld(3)
		beforeTheDeath := w.backUp()
		dead := w.bury(alias)
		w.run(untilOut)
		duringTheAbsence := w.backUp()
		require.Equal(t, dead.id, w.give(t, wire.Ask{Place: []wire.Hold{tailHold}}).Absent)
		w.members[node.Relay(0, 0)].cut = true // a silent witness costs the longest wait

		restarts := []func(ids ...node.ID){func(ids ...node.ID) { w.members[ids[0]].start() }, beforeTheDeath, duringTheAbsence, w.wipe}
		for disk, restart := range restarts {
			for _, leads := range []bool{true, false} {
				leader, restarted := w.survivors()
				if leads {
					restarted = leader
				}
				restarted.machine = nil
				w.run(3 * time.Second)
				restart(restarted.id)
				require.True(t, w.goesOn(2*time.Second), fmt.Sprint(alias, disk, leads))
				require.Equal(t, []wire.Hold{tailHold}, w.give(t, wire.Ask{}).Holds)
			}
		}
	}
}

func TestBothSurvivorsGoOnAfterAPowerCut(t *testing.T) {
	w := newWorld(3)
	w.bury("follower1")
	w.run(untilOut)
	leader, follower := w.survivors()
	leader.start()
	follower.start()
	require.True(t, w.goesOn(2*time.Second))
}

// With three agents, one that restarts waits for a dead one that is not yet logged out. An agent that still asks the other
// follower for votes counts as heard, since only a link has failed.
func TestAnAgentIsOutOnlyAfterALongSilence(t *testing.T) {
	w := newWorld(3)
	w.run(time.Minute) // in which the followers do not talk
	w.members[w.leader].cut = true
	w.run(time.Second)
	w.members[w.aliases["leader"]].cut = false
	w.run(time.Second)
	_, dead := w.survivors()
	dead.machine = nil
	w.run(28 * time.Second)
	require.Zero(t, w.give(t, wire.Ask{}).Absent)
	w.members[w.leader].start()
	require.False(t, w.goesOn(time.Minute))
}

func TestAnAgentThatReturnsCountsAgain(t *testing.T) {
	for _, wiped := range []bool{false, true} {
		w := newWorld(3)
		dead := w.bury("follower1")
		w.run(untilOut)
		for i := range 200 { // so that it needs a snapshot
			w.setOutput(100 + i)
			w.run(30 * tick)
		}
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		if wiped {
			dead.stored = nil
		}
		dead.start()
		w.run(300 * tick)
		w.bury("leader")
		require.True(t, w.goesOn(time.Second))
		view := w.give(t, wire.Ask{})
		require.Zero(t, view.Absent)
		require.Equal(t, []wire.Hold{tailHold}, view.Holds)
	}
}

func TestOneSurvivorIsEnoughOnceBothOthersAreReplaced(t *testing.T) {
	w := newWorld(3)
	dead := w.bury("follower1")
	w.run(untilOut)
	w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
	second := w.bury("leader")
	w.wipe(dead.id)
	require.False(t, w.goesOn(10*time.Second), "the agent that is out cannot stand in")
	w.wipe(second.id)
	require.True(t, w.goesOn(2*time.Second))
	require.Equal(t, []wire.Hold{tailHold}, w.give(t, wire.Ask{}).Holds)
}

func TestTwoSurvivorsThatArePutBackTogetherWait(t *testing.T) {
	for _, distrusted := range []bool{false, true} {
		w := newWorld(3)
		dead := w.bury("follower1")
		w.run(untilOut)
		restore := w.backUp()
		if !distrusted {
			w.give(t, wire.Ask{Place: []wire.Hold{tailHold}}) // which the witnesses see
		}
		leader, follower := w.survivors()
		restore(leader.id, follower.id)
		if distrusted {
			leader.machine.(*agent.Agent).Distrust()
			follower.machine.(*agent.Agent).Distrust()
		}
		require.False(t, w.goesOn(5*time.Second))
		w.wipe(dead.id)
		w.waitsAndResumesHeld(t, w.latest)
	}
}

func TestNoneOfFiveAgentsIsEverOut(t *testing.T) {
	w := newWorld(5)
	w.bury("follower1")
	w.run(2 * untilOut)
	require.Zero(t, w.give(t, wire.Ask{}).Absent)
}

func TestALeaderThatWasAloneGoesOnWithEitherFollower(t *testing.T) {
	for _, aliases := range [][2]string{{"follower1", "follower2"}, {"follower2", "follower1"}} {
		for _, apart := range []time.Duration{0, 20 * time.Second, 29 * time.Second} {
			w := newWorld(3)
			returns := w.members[w.aliases[aliases[0]]]
			returns.cut = true
			w.run(apart)
			w.bury(aliases[1])
			w.run(2 * untilOut)
			returns.cut = false
			last := w.latest
			w.setOutput(100)
			w.run(2 * time.Second)
			require.Greater(t, w.latest.Epoch, last.Epoch, fmt.Sprint(aliases, apart))
		}
	}
}
