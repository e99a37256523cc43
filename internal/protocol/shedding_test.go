package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var firstChoice, secondChoice, thirdChoice = node.Agent(0, 0), node.Agent(0, 2), node.Agent(0, 1)

func ledByFirstChoice() *world {
	w := worldWith(chainWithModes(3), node.Succession{0, 2, 1})
	w.run(5 * time.Second)
	return w
}

// burden adds to the load of an agent's process.
func (w *world) burden(id node.ID, load float64) { w.members[id].process.burden = load }

// runLoaded has each agent's load follow from whether it leads. It returns the times of the elections, in whole seconds.
func (w *world) runLoaded(d time.Duration, load func(id node.ID, leads bool) float64) (seconds []int) {
	began, leader := w.now, w.leader
	for w.now < began+d {
		for _, id := range w.agents() {
			w.burden(id, load(id, id == w.leader))
		}
		w.tape = nil
		if w.run(100 * tick); w.leader != leader {
			leader, seconds = w.leader, append(seconds, int((w.now-began)/time.Second))
		}
	}
	return seconds
}

func TestAStarvedLeadersHeirIsTheFirstChoiceThatHasRoom(t *testing.T) {
	for load, heir := range map[float64]node.ID{0: secondChoice, 0.85: thirdChoice} {
		w := ledByFirstChoice()
		w.burden(firstChoice, 1)
		w.burden(secondChoice, load)
		w.run(3 * time.Second)
		require.Equal(t, heir, w.leader)
		require.Equal(t, 1, w.elections())
	}
}

func TestNothingMovesWhileAllServersAreAboutAsFull(t *testing.T) {
	w := ledByFirstChoice()
	w.load = 0.82
	w.burden(firstChoice, 0.18)
	w.run(20 * time.Second)
	require.Zero(t, w.elections())

	w, _ = awayFromHome(t, node.Succession{0, 1, 2})
	w.load = 1
	w.run(20 * time.Second)
	require.Zero(t, w.elections(), "nor does a zone go home")
}

func TestNothingMovesAmongFullServersThatTakeTurnsAtLookingLight(t *testing.T) {
	w := ledByFirstChoice()
	w.load = 1
	w.run(10 * time.Second)
	w.load = 0
	require.Empty(t, w.runLoaded(20*time.Second, func(id node.ID, _ bool) float64 {
		if turn := int(w.now/(2*time.Second)) % 3; turn == id.Index() {
			return 0.5
		}
		return 1
	}))
}

func TestABurstOfWorkMovesNoLeader(t *testing.T) {
	w := ledByFirstChoice()
	w.load = 0.3
	for range 5 {
		w.burden(firstChoice, 1)
		w.run(500 * tick)
		w.burden(firstChoice, 0)
		w.run(3 * time.Second)
	}
	require.Zero(t, w.elections())
}

func TestTheWorkOfANewTermMovesNoLeader(t *testing.T) {
	w := ledByFirstChoice()
	w.succeed(t)
	w.members[firstChoice].start()
	w.burden(secondChoice, 1)
	w.run(4 * time.Second)
	require.Equal(t, secondChoice, w.leader)
	w.run(2 * time.Second)
	require.Equal(t, firstChoice, w.leader)
}

func TestASuccessorThatIsBehindLeavesADeadLeadersZoneToTheThird(t *testing.T) {
	w := ledByFirstChoice()
	w.burden(secondChoice, 1)
	began := w.now
	w.runDelayed(5*time.Second, func(d datagram) time.Duration {
		if w.now > began+3*time.Second {
			w.members[firstChoice].cut = true
		}
		if d.to != secondChoice {
			return 0
		}
		return min((w.now-began)/8, backlog).Truncate(tick)
	})
	require.Equal(t, thirdChoice, w.leader)
	require.Equal(t, 1, w.elections())
}

func TestALeaderThatIsFarBehindShedsItsZoneAsSoon(t *testing.T) {
	w := ledByFirstChoice()
	began := w.now
	w.burden(firstChoice, 1)
	w.runDelayed(1300*tick, func(d datagram) time.Duration {
		if d.to != firstChoice {
			return 0
		}
		return (w.now - began).Truncate(tick)
	})
	require.Equal(t, secondChoice, w.leader, "it has yet to hear the answer to its offer")
}

func TestAStarvedLeaderLeavesOnlyForAFollowerThatCanDoItsJob(t *testing.T) {
	for name, lost := range map[string]func(d datagram, follower node.ID) bool{
		"one relay": func(d datagram, f node.ID) bool { return parted(d, f, headRelay) },
		"the API":   func(d datagram, f node.ID) bool { return between(d, f, node.RoleOperator) },
		"the sites": func(d datagram, f node.ID) bool { return between(d, f, node.RoleSite) },
	} {
		w := ledByFirstChoice()
		for _, id := range w.agents() {
			w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
		}
		w.desk(0).Start(&operator.Request{To: w.agents(), Message: new(wire.Ask), Until: node.Never, Reply: func(node.Time, node.ID, codec.Value) bool { return false }})
		w.run(time.Second)
		w.burden(firstChoice, 1)
		w.runWithout(6*time.Second, func(d datagram) bool { return lost(d, secondChoice) || lost(d, thirdChoice) })
		require.Zero(t, w.elections(), "both miss %s", name)
		w.runWithout(25*time.Second, func(d datagram) bool { return lost(d, secondChoice) })
		require.Equal(t, thirdChoice, w.leader, "the second choice misses %s", name)
		require.Equal(t, 1, w.elections())
	}
}

func TestADeadRelayDoesNotKeepAZoneOnAStarvedServer(t *testing.T) {
	w := ledByFirstChoice()
	w.members[headRelay].cut = true
	w.run(10 * time.Second)
	w.burden(firstChoice, 1)
	w.run(3 * time.Second)
	require.Equal(t, secondChoice, w.leader)
}

func TestAZoneGoesHomeOnlyOnceItsServerHasRoomAgain(t *testing.T) {
	w := ledByFirstChoice()
	elections := w.runLoaded(time.Minute, func(id node.ID, leads bool) float64 {
		switch {
		case id != firstChoice:
			return 0.3
		case leads:
			return 1
		}
		return 0.55
	})
	require.Len(t, elections, 1)
	w.burden(firstChoice, 0.3)
	w.run(13 * time.Second)
	require.Equal(t, firstChoice, w.leader)
}

// With no zone to lead, the server is within its quota, and cannot be told from one that has room.
func TestAServerThatOnlyLooksLightIsTriedEverLessOften(t *testing.T) {
	elections := ledByFirstChoice().runLoaded(2*time.Minute, func(id node.ID, leads bool) float64 {
		if id == firstChoice && leads {
			return 1
		}
		return 0.3
	})
	require.Len(t, elections, 3)
	require.GreaterOrEqual(t, elections[1], 40)
}

func TestAZoneThatFillsAnyServerMovesEverLessOften(t *testing.T) {
	elections := ledByFirstChoice().runLoaded(100*time.Second, func(_ node.ID, leads bool) float64 {
		if leads {
			return 1
		}
		return 0.3
	})
	require.LessOrEqual(t, len(elections), 4*3, "each server sheds it once, and again after 10, 20 and 40 s")
	require.False(t, slices.ContainsFunc(elections, func(second int) bool { return second > 45 && second < 70 }), elections)
}

func TestABusyHeirGivesNothingBackToTheServerThatItHasRelieved(t *testing.T) {
	w := ledByFirstChoice()
	w.burden(firstChoice, 1)
	w.run(3 * time.Second)
	w.burden(firstChoice, 0.3)
	w.burden(secondChoice, 0.9)
	w.burden(thirdChoice, 0.9)
	w.run(20 * time.Second)
	require.Equal(t, 1, w.elections())
}

func TestAStarvedLeaderSeesATakeoverThrough(t *testing.T) {
	loseFirstNodes := func(load float64) (took time.Duration, shed bool) {
		w := withStandbys(t, time.Second)
		old := w.leader
		w.play(t, "cut r0.0 r0.1 r0.2")
		w.order(t, plan.FastTrip)
		w.burden(old, load)
		took = w.untilOn(t, 30*time.Second, inFastTrip)
		w.run(5 * time.Second)
		return took, w.leader != old
	}
	usual, _ := loseFirstNodes(0)
	took, shed := loseFirstNodes(1)
	require.LessOrEqual(t, took, usual+50*tick)
	require.True(t, shed, "the dead nodes keep it no longer")
}

func TestALeaderWithNoHeirIsHardlyWokenToLookForOne(t *testing.T) {
	steps := func(load float64) (count int) {
		w := ledByFirstChoice()
		w.load = load
		w.run(2 * time.Second)
		for range 10 * time.Second / tick {
			if w.members[firstChoice].due <= w.now+tick {
				count++
			}
			w.run(tick)
		}
		return count
	}
	require.LessOrEqual(t, steps(1), steps(0.75)+10)
}

func TestAQuietZoneIsNotShedToAFollowerWhoseDiskHangs(t *testing.T) {
	w := ledByFirstChoice()
	w.members[secondChoice].sync = time.Minute
	w.burden(firstChoice, 1)
	w.run(2500 * tick)
	require.Equal(t, thirdChoice, w.leader)
	require.Equal(t, 1, w.elections())
}

func TestAFollowerThatWaitsForCoresHasNoRoom(t *testing.T) {
	w := ledByFirstChoice()
	w.load = 0.4
	w.members[secondChoice].process.waiting, w.members[thirdChoice].process.waiting = 0.5, 0.5
	w.burden(firstChoice, 1)
	w.run(10 * time.Second)
	require.Zero(t, w.elections())
}
