package pool

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

const ms = time.Millisecond

// run has a hundred samples in each of ten seconds.
func run(took func(second, i int) time.Duration) (s Series) {
	for second := range 10 {
		for i := range 100 {
			s.add(time.Duration(second)*time.Second, took(second, i), false)
		}
	}
	return s
}

func TestPercentilesAreOfAllTheRunsSamples(t *testing.T) {
	even := run(func(_, i int) time.Duration { return time.Duration(i+1) * ms })
	require.InEpsilon(t, 50, even.Percentile(50), 0.005)
	require.InEpsilon(t, 99, even.Percentile(99), 0.005)
	slow := run(func(_, _ int) time.Duration { return 500 * ms })
	require.InEpsilon(t, 75, slices.Concat(even, even, slow).Percentile(50), 0.005)
	for range 11 {
		even.add(0, 0, true)
	}
	require.True(t, math.IsInf(even.Percentile(99), 1))
}

func TestOneStallWidensTheIntervalHoweverManySamplesItHolds(t *testing.T) {
	steady := run(func(_, _ int) time.Duration { return 20 * ms })
	stalled := run(func(second, _ int) time.Duration {
		return map[bool]time.Duration{false: 20 * ms, true: 300 * ms}[second == 4]
	})
	low, high := Interval([]Series{steady, steady, steady}, 99)
	require.Equal(t, low, high)
	low, high = Interval([]Series{steady, stalled, steady}, 99)
	require.InEpsilon(t, 20, low, 0.005)
	require.InEpsilon(t, 300, high, 0.005)
}

func TestASampleMeetsADeathIfItIsOpenAtAnyTimeBeforeTheElection(t *testing.T) {
	tally := NewTally(map[int][]Outage{3: {{From: 100 * ms, To: 150 * ms}}})
	for _, at := range []time.Duration{70, 90, 120, 160} {
		for zone := range 5 {
			tally.Add(check.Sample{Of: check.Switching, Zone: zone, At: at * ms, Took: 20 * ms})
		}
	}
	tally.Add(check.Sample{Of: check.Switching, Zone: 3, At: 120 * ms, Took: time.Second, Blocked: true})
	tally.Add(check.Sample{Of: check.Feeder, Zone: 3, At: 120 * ms, Took: 70 * ms})
	require.Equal(t, 2, tally.Series[Met(check.Switching)].Count())
	require.Equal(t, 20, tally.Series[Name(check.Switching)].Count())
	require.Equal(t, 21, tally.Series[WithBlocked(check.Switching)].Count())
	require.InEpsilon(t, 20, tally.Series[FirstWave].Percentile(99), 0.005)
	require.InEpsilon(t, 50, tally.Series[LaterWaves].Percentile(99), 0.005)
}
