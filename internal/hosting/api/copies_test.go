package api_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *cluster) recordOf(agent node.ID) string {
	return filepath.Join(c.data, agent.String(), record.Folder)
}

// churn has the first feeder's relays switch there and back for a while.
func (c *cluster) churn(length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.must("PUT", c.zone+"/hold"+longWait, "")
		time.Sleep(100 * time.Millisecond)
		c.must("DELETE", c.zone+"/hold"+longWait, "")
	}
}

func TestALostDiskCostsTheRecordTenSecondsOnABadLink(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network).alone()
		network.spoil(10*time.Millisecond, 15*time.Millisecond, 0.05)
		c.churn(30 * time.Second)
		time.Sleep(time.Second / 2) // a hold is unknown just around its change
		then := time.Now()
		time.Sleep(time.Second / 2)
		c.churn(9 * time.Second)
		for _, agent := range c.agents() {
			stay, err := record.Query([]string{c.recordOf(agent)}, node.Relay(0, 0), then)
			require.True(t, err == nil && !stay.HeldUnknown, "%s has a copy that ends before %v: %v", agent, then, err)
		}
	})
}

// Agents also fetch each other's copies of what no original has any more. So the record outlives all of its disks, if they go
// one at a time.
//
//reference:record Copies
func TestTheRecordOutlivesEveryMachineIfTheyGoInTurn(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w).alone()
		at := amid()
		answer := c.recorded(at)
		require.Empty(t, answer.Doubt)
		for _, agent := range slices.Concat(c.agents(), c.agents()) {
			c.stops[agent]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, agent.String())))
			c.start(agent)
			time.Sleep(15 * time.Second)
		}
		require.Equal(t, answer, c.recorded(at))
	})
}
