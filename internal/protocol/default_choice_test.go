package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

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
