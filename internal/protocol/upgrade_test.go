package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Releases before eb9f02d log no agent as out, however long it is dead. A log that has yet to do so stands in for theirs.
// The survivors have the same disks in both of these histories, so they must wait in both.
func TestAZoneThatIsUpgradedBesideADeadAgentWaitsForItAndLosesNoHold(t *testing.T) {
	t.Run("the dead agent has nothing more, and is replaced", func(t *testing.T) {
		w := newWorld(3)
		dead := w.bury("follower1")
		w.run(time.Second)
		require.Zero(t, w.give(t, wire.Ask{Place: []wire.Hold{tailHold}}).Absent)
		leader, follower := w.survivors()
		leader.start()
		follower.start()
		require.False(t, w.goesOn(time.Minute))
		w.wipe(dead.id)
		require.True(t, w.goesOn(2*time.Second))
		require.Equal(t, []wire.Hold{tailHold}, w.give(t, wire.Ask{}).Holds)
	})
	t.Run("only the dead agent has a hold", func(t *testing.T) {
		w := newWorld(3)
		putBack := w.backUp()
		w.members[w.aliases["follower2"]].cut = true
		w.give(t, wire.Ask{Place: []wire.Hold{tailHold}})
		dead := w.bury("follower1")
		leader, follower := w.survivors()
		putBack(leader.id)
		follower.cut = false
		follower.start()
		require.False(t, w.goesOn(time.Minute))
		dead.start()
		w.run(5 * time.Second)
		require.NotEmpty(t, w.give(t, wire.Ask{}).Holds)
	})
}
