package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// One agent alone lacks one kind of node, and the others lack a kind that counts less. Whichever leads at first, one of the others does at last.
func TestTheLeaderIsOneThatReachesTheRelaysThenTheAPIsThenTheSites(t *testing.T) {
	for _, lacks := range [][2]node.Role{{node.RoleRelay, node.RoleSite}, {node.RoleOperator, node.RoleSite}, {node.RoleRelay, node.RoleOperator}} {
		for _, leadsAtFirst := range []bool{true, false} {
			w := newWorld(3)
			worst, api := w.aliases["follower1"], w.desk(0)
			if leadsAtFirst {
				worst = w.leader
			}
			for _, id := range w.agents() {
				w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
			}
			api.Start(&operator.Request{To: w.agents(), Message: new(wire.Ask), Until: node.Never, Reply: func(node.Time, node.ID, codec.Value) bool { return false }})
			w.run(2 * time.Second)
			lost := func(d datagram) bool {
				for _, id := range w.agents() {
					if (id == worst && between(d, id, lacks[0])) || (id != worst && between(d, id, lacks[1])) {
						return true
					}
				}
				return false
			}
			w.runWithout(10*time.Second, lost)
			require.NotEqual(t, worst, w.leader, "it lacks %v, and the others %v", lacks[0], lacks[1])
			term := w.latest.Term
			w.runWithout(50*time.Second, lost)
			require.Equal(t, term, w.latest.Term, "it lacks %v, and the others %v", lacks[0], lacks[1])
		}
	}
}

// withManyRelays has so many that one of them is no clear share of a canvass.
func withManyRelays() *world {
	const usual, many = 3, 12
	p := withASideStep()
	z := p.Zones[0]
	for len(z.Relays) < many {
		z.Relays = append(z.Relays, z.Relays[usual-1])
	}
	w := worldOf(p)
	for r := usual; r < many; r++ {
		m := &member{w: w, id: node.Relay(0, r)}
		w.members[m.id] = m
		m.start()
	}
	w.run(time.Minute)
	return w
}

func parted(d datagram, a, b node.ID) bool {
	return (d.from == a && d.to == b) || (d.from == b && d.to == a)
}

func TestALeaderMakesWayForAFollowerThatReachesTheOneRelayWhichItMisses(t *testing.T) {
	w := withManyRelays()
	old := w.leader
	lost := func(d datagram) bool { return parted(d, old, headRelay) }
	w.runWithout(5*time.Second, lost)
	require.NotEqual(t, old, w.leader)
	term := w.latest.Term
	w.runWithout(time.Minute, lost)
	require.Equal(t, term, w.latest.Term, "nor does the zone go home")
}

func TestALeaderStaysIfEachAgentMissesAnotherRelay(t *testing.T) {
	w := withManyRelays()
	term := w.latest.Term
	w.runWithout(45*time.Second, func(d datagram) bool { return d.to == node.Relay(0, d.from.Index()) && d.from.Role() == node.RoleAgent })
	require.Equal(t, term, w.latest.Term)
}

func TestAnEarlierTroubleDoesNotKeepALeaderThatHasLostTheAPI(t *testing.T) {
	w := newWorld(3)
	old, api := w.leader, w.desk(0)
	for _, id := range w.agents() {
		w.members[id].machine.(*agent.Agent).AddWitness(node.Operator(0))
	}
	api.Start(&operator.Request{To: w.agents(), Message: new(wire.Ask), Until: node.Never, Reply: func(node.Time, node.ID, codec.Value) bool { return false }})
	w.run(6 * time.Second)
	w.runWithout(4*time.Second, func(d datagram) bool { return d.to.Role() == node.RoleSite || d.to.Role() == node.RoleRelay })
	w.run(time.Second)
	require.Equal(t, old, w.leader)
	w.runWithout(9*time.Second, func(d datagram) bool { return between(d, old, node.RoleOperator) })
	require.NotEqual(t, old, w.leader)
}
