package protocol_test

import (
	"fmt"
	"math/rand/v2"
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

// between reports whether a datagram passes between an agent and a node of one of some roles.
func between(d datagram, agent node.ID, roles ...node.Role) bool {
	return d.from == agent && slices.Contains(roles, d.to.Role()) || d.to == agent && slices.Contains(roles, d.from.Role())
}

// A leader may reach its followers but not the field. The agents compare their links if answers have held its work up for about
// 150 ms, or if a follower hears a site or an order that the leader does not. Each puts 48 questions to the relays and 48 to
// the sites. That is repeated every 20 s while a fifth of either stay silent.
func TestALeaderMakesWayForAFollowerThatReachesTheField(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, lost := range map[string]func(d datagram, leader node.ID) bool{
		"all": func(d datagram, l node.ID) bool { return between(d, l, node.RoleRelay, node.RoleSite) },
		"half": func(d datagram, l node.ID) bool {
			return between(d, l, node.RoleRelay, node.RoleSite) && random.IntN(2) == 0
		},
		"to relays": func(d datagram, l node.ID) bool { return d.from == l && d.to.Role() == node.RoleRelay },
		"and the next's": func(d datagram, l node.ID) bool {
			return between(d, l, node.RoleRelay) || between(d, node.Agent(0, (l.Index()+1)%3), node.RoleRelay)
		},
	} {
		w := newWorld(3)
		old := w.leader
		lose := func(d datagram) bool { return lost(d, old) }
		w.runWithout(15*time.Second, lose)
		require.NotEqual(t, old, w.leader, name)
		term := w.latest.Term
		w.runWithout(30*time.Second, lose)
		require.Equal(t, []any{term, []plan.Group{1, 1, 1}}, []any{w.latest.Term, w.groups()}, name)
	}
}

func TestALeaderMakesWayOnlyForTheFollowerThatDoesBetter(t *testing.T) {
	for _, agents := range []int{3, 5} {
		for fieldless := 1; fieldless < agents; fieldless++ {
			w := newWorld(agents)
			old, useless, api := w.leader, w.aliases[fmt.Sprint("follower", fieldless)], w.desk(0)
			poll := &operator.Request{To: w.agents(), Message: new(wire.Ask), Until: node.Never, Reply: func(node.Time, node.ID, codec.Value) bool { return false }}
			for _, id := range w.agents() {
				w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
			}
			api.Start(poll)
			w.run(2 * time.Second)
			w.events = nil
			w.runWithout(20*time.Second, func(d datagram) bool {
				return between(d, old, node.RoleOperator) || between(d, useless, node.RoleRelay, node.RoleSite)
			})
			require.Zero(t, w.headMoves(), "the head falls back: %v", w.events)
			require.NotContains(t, []node.ID{old, useless}, w.leader)
		}
	}
}

// Followers answer an order at once, so its repeats echo them. The leader's answer ends it, and nothing echoes that.
//
// After about 5 s, a leader also makes way for a follower that more of the APIs reach, as when the link between two centres is
// cut.
func TestALeaderStaysForAnAPIThatGivesOneOrderAndFallsSilent(t *testing.T) {
	for _, silent := range []time.Duration{1900 * tick, 4 * time.Second, 7 * time.Second} {
		// An earlier word of the leader may be lost, or cross the last repeat.
		for late := time.Duration(0); late < 8*tick; late += 2 * tick {
			w := newWorld(3)
			term, api, answered := w.latest.Term, w.desk(0), 0
			for _, id := range w.agents() {
				w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
			}
			for relay, pause := range []time.Duration{6 * time.Second, silent} {
				w.run(pause)
				order := wire.Ask{Place: []wire.Hold{{Subject: wire.OneRelay, Index: relay}}}
				api.Start(api.Order(w.agents(), order, func(*wire.View) { answered++ }))
				w.members[node.Operator(0)].due = 0
				w.runWithout(late, func(d datagram) bool { return d.from == w.leader && d.to == node.Operator(0) })
			}
			w.run(50 * tick)
			require.Equal(t, 2, answered)
			w.members[node.Operator(0)].machine = nil
			w.run(6 * time.Second)
			require.Equal(t, term, w.latest.Term, "silent for %v, and late by %v", silent, late)
		}
	}
}

func TestALeaderNamesAnotherHeirIfOneCannotWin(t *testing.T) {
	w := newWorld(5)
	old, lonely := w.leader, slices.DeleteFunc(w.agents(), func(id node.ID) bool { return id == w.leader })[0]
	w.runWithout(20*time.Second, func(d datagram) bool {
		return between(d, old, node.RoleRelay, node.RoleSite) || between(d, lonely, node.RoleAgent) && d.from != old && d.to != old
	})
	require.NotContains(t, []node.ID{old, lonely}, w.leader)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}

func TestAnHeirThatHasJustMadeWayItselfIsElected(t *testing.T) {
	w := newWorld(3)
	first, second := w.leader, w.aliases["follower1"]
	for _, useful := range []node.ID{second, first, second, first} {
		w.runWithout(6*time.Second, func(d datagram) bool {
			return slices.ContainsFunc(w.agents(), func(id node.ID) bool { return id != useful && between(d, id, node.RoleRelay, node.RoleSite) })
		})
		require.Equal(t, useful, w.leader)
		w.run(7 * time.Second)
	}
}

// The leader makes way only if a follower gets more answers than chance explains. A majority is first told which followers
// would do, and elects no other. The old leader leaves elections to them for 20 s.
func TestALeaderStaysWhereNoFollowerDoesBetter(t *testing.T) {
	for name, lost := range map[string]func(d datagram) bool{
		"the field is down": func(d datagram) bool { return d.to.Role() != node.RoleAgent },
		"each reaches another relay": func(d datagram) bool {
			return d.to.Role() == node.RoleRelay && d.to.Index() != d.from.Index()
		},
	} {
		w := newWorld(3)
		term := w.latest.Term
		w.runWithout(40*time.Second, lost)
		require.Equal(t, term, w.latest.Term, name)
	}
}

func TestALeaderWhoseDiskHangsResignsThoughItReachesOnlyOneFollower(t *testing.T) {
	w := newWorld(3)
	old, cut := w.leader, w.aliases["follower1"]
	w.members[old].sync = time.Hour
	w.setOutput(plan.FullOutput)
	w.runWithout(5*time.Second, func(d datagram) bool { return d.from == old && d.to == cut || d.from == cut && d.to == old })
	require.NotEqual(t, old, w.leader)
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
}

func TestLeadershipRestsThoughEveryDiskIsSlow(t *testing.T) {
	w := newWorld(3)
	for _, id := range w.agents() {
		w.members[id].sync = 1500 * time.Millisecond
	}
	churn := func() node.Certificate {
		for i := range 8 {
			w.setOutput(100 + 100*i)
			w.run(4 * time.Second)
		}
		return w.latest
	}
	before, after := churn(), churn()
	require.Equal(t, before.Term, after.Term)
	require.Greater(t, after.Epoch, before.Epoch)
}

func TestALeaderStaysIfTheFieldComesBackWhileTheAgentsCount(t *testing.T) {
	for down := 2 * time.Second; down <= 5*time.Second; down += 200 * tick {
		w := newWorld(3)
		term, late := w.latest.Term, w.members[w.aliases["follower1"]]
		late.machine = nil
		w.runWithout(down, func(d datagram) bool { return d.to.Role() != node.RoleAgent })
		late.start() // its count begins after the leader's, when there is a field to answer
		w.run(5 * time.Second)
		require.Equal(t, term, w.latest.Term, down)
	}
}
