package where

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

func TestABurstIsFollowedThroughTheFirstEpochThatNamesOtherGroups(t *testing.T) {
	const ms, zero, order = time.Millisecond, time.Second, 3 * time.Second
	dir, run := t.TempDir(), new(Run)
	require.NoError(t, history.WriteHeader(dir, &history.Header{Parts: [][]int{{0, 1}}}))
	stream, err := history.Create(dir, 0)
	require.NoError(t, err)
	stream.Add(&history.Record{At: zero, Kind: history.Begin})
	for zone, late := range []time.Duration{0, 40 * ms} {
		epoch := func(number uint64, at time.Duration, group int) {
			stream.Add(&history.Record{At: at + 2*ms, Kind: history.Stored, Node: node.Agent(zone, 0), Epoch: number, Took: 2 * ms})
			stream.Add(&history.Record{At: at + 4*ms, Kind: history.Stored, Node: node.Agent(zone, 1), Epoch: number, Took: ms})
			stream.Add(&history.Record{At: at + 7*ms, Kind: history.Certified, Node: node.Agent(zone, 0), Epoch: number, Certificate: &history.Certificate{Groups: []int{group}}})
		}
		epoch(1, zero, 1)
		epoch(2, order+ms, 1)
		epoch(3, order+10*ms+late, 2)
		for _, took := range []time.Duration{25 * ms, 30 * ms} {
			run.Add(check.Sample{Of: check.Switching, Zone: zone, At: order - zero, Took: took + late})
		}
	}
	run.Add(check.Sample{Of: check.Switching, At: time.Millisecond, Took: time.Hour}) // one feeder is no burst
	require.NoError(t, stream.Close())

	var text strings.Builder
	require.NoError(t, run.Print(&text, dir, ""))
	for _, row := range []string{
		"for 2 feeders in 1 bursts", "| The leader begins to write | 10 | 50 |", "| It is certified | 17 | 57 |", "| The last relay has moved | 30 | 70 |",
		"| A link, and the leader's loop, ms | 10 | 50 |", "| A disk, and then its agent's loop, ms | 2 | 2 |", "| The later waves, ms | 5 | 5 |",
	} {
		require.Contains(t, text.String(), row)
	}
}

func TestAProcessIsKnownByAnyOfItsStacks(t *testing.T) {
	rows := sumUp([]map[string]*process{parseProfile(`
 7
	ff01 __x64_sys_sendmmsg

 7
	4a01 example/protocol/agent.(*Agent).Step

 0
	ff02 default_idle

 0
	ff03 net_rx_action
`)})
	require.Equal(t, map[string]map[string]time.Duration{
		"One: " + agents: {"sending": period, "computing": period, busiest: 2 * period},
		"One: " + others: {"sending": period, idle: period},
	}, rows)
}
