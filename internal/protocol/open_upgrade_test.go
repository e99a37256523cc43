package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Releases before eb9f02d log no agent as out, however long it is dead. A log that has yet to do so stands in for theirs.
func TestAZoneGoesOnAfterAnUpgradeBesideADeadAgent(t *testing.T) {
	const symptom = "the survivors wait for the dead agent"
	bugtest.Open(t, symptom)
	w := newWorld(3)
	w.bury("follower1")
	w.run(time.Second)
	require.Zero(t, w.give(t, wire.Ask{}).Absent)
	leader, follower := w.survivors()
	leader.start()
	follower.start()
	require.True(t, w.goesOn(time.Minute), symptom)
}
