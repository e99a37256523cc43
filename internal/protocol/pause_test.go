package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The grants that waited for the relays' nodes measure a round trip as long as the pause.
func TestASitesLimitIsRenewedAfterTheRelaysHaveBeenPaused(t *testing.T) {
	w := newWorld(3)
	var waiting []datagram
	paused := map[node.ID]node.Machine{}
	for _, id := range node.Relays(w.plan.Zones[0]) {
		paused[id], w.members[id].machine = w.members[id].machine, nil
	}
	w.runWithout(time.Minute, func(d datagram) bool {
		if paused[d.to] != nil && len(waiting) < 60 {
			waiting = append(waiting, d)
		}
		return false
	})
	for id, machine := range paused {
		w.members[id].machine, w.members[id].due = machine, 0
	}
	w.flying = append(w.flying, waiting...)
	for range 40 {
		w.run(time.Second)
		require.Positive(t, w.view(t).Sites[0].Promise, "at %v", w.now)
	}
}
