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
