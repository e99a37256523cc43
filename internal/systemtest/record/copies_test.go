package record_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// churn has the first feeder's relays switch there and back for a while.
func churn(c *rig.Cluster, length time.Duration) {
	for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		time.Sleep(100 * time.Millisecond)
		c.Must("DELETE", c.Zone+"/hold"+rig.LongWait, "")
	}
}

func TestALostDiskCostsTheRecordTenSecondsOnABadLink(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network).Alone()
		network.Spoil(10*time.Millisecond, 15*time.Millisecond, 0.05)
		churn(c, 30*time.Second)
		time.Sleep(time.Second / 2) // a hold is unknown just around its change
		then := time.Now()
		time.Sleep(time.Second / 2)
		churn(c, 9*time.Second)
		for _, agent := range c.Agents() {
			stay, err := query.Query([]string{c.RecordOf(agent)}, node.Relay(0, 0), then)
			require.True(t, err == nil && !stay.HeldUnknown, "%s has a copy that ends before %v: %v", agent, then, err)
		}
	})
}

// Agents also fetch each other's copies of what no original has any more. So the record outlives all of its disks, if they go
// one at a time.
func TestTheRecordOutlivesEveryMachineIfTheyGoInTurn(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w).Alone()
		at := rig.Amid()
		answer := c.Recorded(at)
		require.Empty(t, answer.Doubt)
		for _, agent := range slices.Concat(c.Agents(), c.Agents()) {
			c.Stops[agent]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, agent.String())))
			c.Start(agent)
			time.Sleep(15 * time.Second)
		}
		require.Equal(t, answer, c.Recorded(at))
	})
}

// An agent that has lost its disk has `RecordBehind` from the moment that it recovers until it has the record. A sound restart raises nothing.
func TestAnAgentOnANewDiskIsNeverShownAsSoundWithoutTheRecord(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network).Alone()
		churn(c, 5*time.Second)
		then := rig.Amid()
		time.Sleep(5 * time.Second)
		network.Spoil(20*time.Millisecond, 25*time.Millisecond, 0)
		for _, agent := range c.Agents() {
			c.Stops[agent]()
			c.Start(agent)
			time.Sleep(10 * time.Second)
		}
		require.NotContains(t, string(c.Must("GET", "/v1/events", "")), "has yet to copy")
		for _, agent := range c.Agents() {
			c.Stops[agent]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, agent.String())))
			time.Sleep(10 * time.Second)
			c.Start(agent)
			c.Await("a sound zone", func() bool {
				zone := rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "")
				return zone.AgentsReady == len(c.Agents()) && zone.RecordsBehind == 0
			})
			stay, err := query.Query([]string{c.RecordOf(agent)}, node.Relay(0, 0), then)
			require.True(t, err == nil && !stay.HeldUnknown, "%s lacks the record: %v", agent, err)
		}
	})
}

// Any agent has `RecordBehind` if it has not compared its record with the others' within 5 s of its start. Its disk may be an old one.
func TestAnAgentThatHasYetToCompareItsRecordSaysSoWithinFiveSeconds(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network).Alone()
		behind := func() int { return rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "").RecordsBehind }
		follower := c.Agents()[(c.Leader().Index()+1)%len(c.Agents())]
		c.Stops[follower]()
		heal := c.Sever(network, follower, c.Agents()...)
		c.Start(follower)
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, behind())
		heal()
		c.Await("the end of the alert", func() bool { return behind() == 0 })
	})
}
