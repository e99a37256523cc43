package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// sentBy counts the datagrams on the tape from one node to those of a role, but for beats.
func (w *world) sentBy(id node.ID, to node.Role) (count int) {
	for _, d := range w.tape {
		if d.from == id && d.to.Role() == to && !link.IsBeat(d.bytes) {
			count++
		}
	}
	return count
}

// An agent on a shared server that has heard no other for a second campaigns only twice a second, and greets nobody.
func TestAnAgentThatIsCutOffBacksOff(t *testing.T) {
	w := newWorld(3)
	w.runWithout(3*time.Second, amongAgents)
	w.tape = nil
	w.runWithout(10*time.Second, amongAgents)
	require.LessOrEqual(t, w.sentBy(w.leader, node.RoleAgent), 2*22)
}

func TestAgentsThatHaveBackedOffElectSoonAfterTheyAreJoined(t *testing.T) {
	for cut := 3 * time.Second; cut < 3600*tick; cut += 100 * tick {
		w := newWorld(3)
		term := w.latest.Term
		w.runWithout(cut, amongAgents)
		w.timeTo(t, 550*tick, func() bool { return w.latest.Term > term })
	}
}

// Each count asks a relay in every round.
func TestACanvassDoesNotWaitForAFollowerThatIsLost(t *testing.T) {
	asked := func(loss string) int {
		w := newWorld(3)
		w.play(t, loss+"run 2s; cut r0.0 r0.1 r0.2")
		w.tape = nil
		w.run(2 * time.Second)
		return w.sentBy(w.leader, node.RoleRelay)
	}
	require.LessOrEqual(t, asked("cut follower2; "), asked(""))
}
