package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// awayFromHome returns a zone whose first choice has died, been replaced by its second, and started again.
func awayFromHome(t *testing.T, order node.Succession) (w *world, home node.ID) {
	w, home = worldWith(chainWithModes(len(order)), order), node.Agent(0, order[0])
	require.Equal(t, home, w.leader)
	w.members[home].machine = nil
	w.run(time.Second)
	require.Equal(t, node.Agent(0, order[1]), w.leader)
	w.members[home].start()
	w.events = nil
	return w, home
}

func TestLeadersFollowTheSuccessionAndGoHomeUnnoticed(t *testing.T) {
	for _, order := range []node.Succession{{0, 1, 2}, {0, 2, 1}, {2, 1, 0}, {1, 0, 2}, {3, 1, 4, 0, 2}} {
		w, home := awayFromHome(t, order)
		w.run(9 * time.Second)
		require.Zero(t, w.elections())
		w.run(3 * time.Second)
		require.Equal(t, home, w.leader)
		w.run(30 * time.Second)
		require.Equal(t, 1, w.elections())
		require.NotContains(t, strings.Join(w.events, ""), "on group", "no relay has moved")
		w.setOutput(400)
		w.run(100 * tick)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	}
}

func TestAFirstChoiceOnABusyServerIsWaitedForAfterAStart(t *testing.T) {
	w, home := worldWith(chainWithModes(3), node.Succession{1, 0, 2}), node.Agent(0, 1)
	w.events = nil
	for _, id := range w.agents() {
		w.members[id].start()
	}
	w.runUntil(t, func() bool { return strings.Count(strings.Join(w.events, ""), "recovered") == 3 })
	w.runWithout(600*time.Millisecond, func(d datagram) bool { return d.from == home })
	w.run(time.Second)
	require.Equal(t, home, w.leader)
	require.Equal(t, 1, w.elections())
}

// An API asks the followers of a large utility seldom.
func TestALeaderGoesHomeToAnAgentThatTheAPIOnlyAnswers(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	api := w.desk(0)
	for _, id := range w.agents() {
		w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
		api.Send(w.now, id, nil)
	}
	for range 12 {
		api.Send(w.now, w.leader, &wire.Ask{})
		w.run(time.Second)
	}
	require.Equal(t, home, w.leader)
}

func TestNoLeaderGoesHomeToAnAgentThatMissesTheField(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	w.runWithout(40*time.Second, func(d datagram) bool { return d.from == home && d.to.Role() == node.RoleRelay })
	require.Zero(t, w.elections())
	w.run(40 * time.Second)
	require.Equal(t, home, w.leader)
}

func TestNoLeaderGoesHomeToAnAgentThatKeepsRestarting(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	for range 6 {
		w.run(6 * time.Second)
		w.members[home].start()
	}
	require.Zero(t, w.elections())
}

func TestNoLeaderGoesHomeToAFullDisk(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	w.run(time.Second)
	w.members[home].diskFull = true
	w.setOutput(400)
	w.run(40 * time.Second)
	require.Zero(t, w.elections())
}

// stallChange orders a fast trip whose first relay cannot be reached, and returns what lets it go on.
func (w *world) stallChange(t *testing.T) (resume func()) {
	tail := w.members[node.Relay(0, 2)]
	tail.cut = true
	w.order(t, plan.FastTrip)
	return func() { tail.cut = false }
}

func TestNoLeaderGoesHomeInMidChange(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	w.run(time.Second)
	resume := w.stallChange(t)
	w.run(40 * time.Second)
	require.Zero(t, w.elections())
	resume()
	w.run(5 * time.Second)
	require.Equal(t, home, w.leader, "the wait cost it no try")
}

func TestNoLeaderGoesHomeIfAChangeBeginsDuringItsCanvass(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	w.run(5 * time.Second)
	asksARelay := func(d datagram) bool { return d.from == home && d.to.Role() == node.RoleRelay }
	for asked := 0; asked < 10; w.run(tick) {
		if slices.ContainsFunc(w.flying, asksARelay) {
			asked++
		}
		require.Zero(t, w.elections())
	}
	w.stallChange(t)
	w.run(5 * time.Second)
	require.Zero(t, w.elections())
}

func TestLeadersFollowASuccessionThatChanges(t *testing.T) {
	w := worldWith(chain(3), node.Succession{0, 1, 2})
	w.succession, w.events = node.Succession{2, 1, 0}, nil
	w.run(12 * time.Second)
	require.Equal(t, node.Agent(0, 2), w.leader)
	require.Equal(t, 1, w.elections())
}

func TestAgentsThatEachPreferTheOtherHandOverEverLessOften(t *testing.T) {
	w := worldWith(chain(3), node.Succession{0, 1, 2})
	w.events = nil
	for range 160 {
		w.succession = node.Succession{1 - w.leader.Index(), w.leader.Index(), 2}
		w.run(time.Second)
	}
	require.Equal(t, 6, w.elections(), "each waits 10, 20 and then 40 s")
}

func TestNoLeaderGoesHomeToAnAgentThatLacksTheLog(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	w.run(time.Second)
	w.members[home].sync = 900 * time.Millisecond
	for i := range 400 {
		w.setOutput(400 * (i % 2))
		w.run(100 * time.Millisecond)
	}
	require.Zero(t, w.elections())
}

func TestNoLeaderGoesHomeWhileAnElectionWouldTakeLong(t *testing.T) {
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	began, isAgent := w.now, func(id node.ID) bool { return id.Role() == node.RoleAgent }
	// The delay creeps up, since a jump would cost an election.
	w.runSlow(45*time.Second, isAgent, func() time.Duration { return min(250*tick, (w.now-began)/25) })
	require.Zero(t, w.elections())
	w.run(20 * time.Second)
	require.Equal(t, home, w.leader)
}

func TestALeaderThatMissesTheFieldMakesWayThoughAnElectionTakesLong(t *testing.T) {
	w := newWorld(3)
	old, began := w.leader, w.now
	w.runDelayed(40*time.Second, func(d datagram) time.Duration {
		switch age := w.now - began; {
		case amongAgents(d):
			return min(100*tick, (age / 50).Truncate(tick))
		case age < 10*time.Second:
			require.Equal(t, old, w.leader)
		case between(d, old, node.RoleRelay, node.RoleSite):
			return time.Hour
		}
		return 0
	})
	require.NotEqual(t, old, w.leader)
}
