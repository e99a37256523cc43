package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// When a person gives up local control, a leased group ends by its own timer. Any other group stays until the relay is taken
// back, even the default if they took it off a leased group. So does a leased group whose timer is dead, if the node never saw
// local control.
func TestAPersonsChoiceOfTheDefaultStaysUntilItIsReleased(t *testing.T) {
	for _, p := range []*plan.Plan{chain(3), chainWithModes(3)} {
		w, head := worldOf(p), node.Relay(0, 0)
		w.run(5 * time.Second)
		require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
		w.members[head].device.TakeControl(3)
		w.run(time.Second)
		w.members[head].device.ReturnControl()
		w.run(5 * time.Second)
		require.EqualValues(t, 3, w.groups()[0])

		w.members[head].start()
		w.members[w.leader].start()
		w.run(10 * time.Second)
		require.EqualValues(t, 3, w.groups()[0], "after a restart of its node and of the leader")

		w.order(t, head.String())
		w.run(5 * time.Second)
		require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	}
}

func TestAnElectionDoesNotForgetThatAPersonHasARelay(t *testing.T) {
	p := chain(3)
	p.Sites[0].Transfer = true
	w := worldOf(p)
	w.play(t, "panel-2 r0.0; run 200ms; kill r0.0; kill leader; run 8s; output 900; run 3s")
	require.Zero(t, w.members[node.Site(0)].limit)
	w.play(t, "hand-back r0.0; run 8s; start r0.0; run 8s")
	require.EqualValues(t, 2, w.members[node.Site(0)].limit)
}
