package api_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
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

// An agent that has lost its disk has `RecordBehind` from the moment that it recovers until it has the record. A sound restart raises nothing.
//
//reference:record Copies
func TestAnAgentOnANewDiskIsNeverShownAsSoundWithoutTheRecord(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network).alone()
		c.churn(5 * time.Second)
		then := amid()
		time.Sleep(5 * time.Second)
		network.spoil(20*time.Millisecond, 25*time.Millisecond, 0)
		for _, agent := range c.agents() {
			c.stops[agent]()
			c.start(agent)
			time.Sleep(10 * time.Second)
		}
		require.NotContains(t, string(c.must("GET", "/v1/events", "")), "has yet to copy")
		for _, agent := range c.agents() {
			c.stops[agent]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, agent.String())))
			time.Sleep(10 * time.Second)
			c.start(agent)
			c.await("a sound zone", func() bool {
				zone := decoded[control.Zone](c, "GET", c.zone+longWait, "")
				return zone.AgentsReady == len(c.agents()) && zone.RecordsBehind == 0
			})
			stay, err := record.Query([]string{c.recordOf(agent)}, node.Relay(0, 0), then)
			require.True(t, err == nil && !stay.HeldUnknown, "%s lacks the record: %v", agent, err)
		}
	})
}

// Any agent has `RecordBehind` if it has not compared its record with the others' within 5 s of its start. Its disk may be an old one.
//
//reference:record Copies
func TestAnAgentThatHasYetToCompareItsRecordSaysSoWithinFiveSeconds(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network).alone()
		behind := func() int { return decoded[control.Zone](c, "GET", c.zone+longWait, "").RecordsBehind }
		follower := c.agents()[(c.leader().Index()+1)%len(c.agents())]
		c.stops[follower]()
		heal := c.sever(network, follower, c.agents()...)
		c.start(follower)
		time.Sleep(5 * time.Second)
		require.Equal(t, 1, behind())
		heal()
		c.await("the end of the alert", func() bool { return behind() == 0 })
	})
}
