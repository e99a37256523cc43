package dispatch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// turnsOf returns when each of a thousand things began.
func turnsOf(t *testing.T, takes func(i int) time.Duration) []time.Duration {
	began := make([]time.Duration, 1000)
	synctest.Test(t, func(*testing.T) {
		start := time.Now()
		InTurns(len(began), func(i int) {
			began[i] = time.Since(start)
			time.Sleep(takes(i))
		})
	})
	return began
}

func TestZonesThatAreSlowAreGivenNoMoreOrdersAtOnce(t *testing.T) {
	takes := func(i int) time.Duration { return time.Duration(1+i%orderedAtOnce) * 10 * time.Millisecond }
	began := turnsOf(t, takes)
	for _, now := range began {
		underWay := 0
		for i, at := range began {
			if at <= now && now < at+takes(i) {
				underWay++
			}
		}
		require.LessOrEqual(t, underWay, orderedAtOnce)
	}
}

func TestZonesThatNeverAnswerHoldUpNoOtherForLong(t *testing.T) {
	for _, oneIn := range []int{1, 2, 3, 50} {
		began := turnsOf(t, func(i int) time.Duration {
			if i%oneIn == 0 {
				return time.Minute
			}
			return 10 * time.Millisecond
		})
		require.LessOrEqual(t, slices.Max(began), 3200*time.Millisecond, "one in %d", oneIn)
	}
}
