package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A new leader may move a relay that holds an epoch before it has a usable stamp, but only within the lease that the relay
// already has, or between defaults.
func TestARelayGivesTheNextLeaderTheCertificateOfItsMove(t *testing.T) {
	w := newWorld(3)
	w.run(15 * time.Second)
	old, before := w.leader, w.latest.Epoch
	w.setOutput(400)
	for end := w.now + time.Second; w.groups()[0] == 1 && w.now < end; { // it never has its followers' signatures
		w.runWithout(tick, func(d datagram) bool { return d.to == old && d.from.Role() == node.RoleAgent })
	}
	moved := w.members[node.Relay(0, 0)].epoch
	require.Greater(t, moved, before)
	require.Equal(t, before, w.latest.Epoch)
	w.members[old].cut = true
	w.run(5 * time.Second)
	require.Equal(t, []uint64{moved}, w.recalled)
}
