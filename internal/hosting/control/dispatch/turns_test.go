package dispatch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// turnsOf returns when each of so many things began.
func turnsOf(t *testing.T, count int, takes func(i int) time.Duration) []time.Duration {
	began := make([]time.Duration, count)
	synctest.Test(t, func(*testing.T) {
		start := time.Now()
		OrderInTurns(len(began), func(i int) {
			began[i] = time.Since(start)
			time.Sleep(takes(i))
		})
	})
	return began
}

func TestZonesThatAreSlowAreGivenNoMoreOrdersAtOnce(t *testing.T) {
	takes := func(i int) time.Duration { return time.Duration(1+i%orderedAtOnce) * 10 * time.Millisecond }
	began := turnsOf(t, 1000, takes)
	for _, now := range began {
		underWay := 0
		for i, at := range began {
			if at <= now && now < at+takes(i) {
				underWay++
			}
		}
		require.LessOrEqual(t, underWay, len(began)/mostTurns)
	}
}

func TestZonesThatNeverAnswerHoldUpNoOtherForLong(t *testing.T) {
	for _, oneIn := range []int{1, 2, 3, 50} {
		began := turnsOf(t, 1000, func(i int) time.Duration {
			if i%oneIn == 0 {
				return time.Minute
			}
			return 10 * time.Millisecond
		})
		require.LessOrEqual(t, slices.Max(began), 3200*time.Millisecond, "one in %d", oneIn)
	}
}

func TestALargerUtilityGetsItsOrderInNoMoreTurns(t *testing.T) {
	const turn = 100 * time.Millisecond
	began := turnsOf(t, 3600, func(int) time.Duration { return turn })
	require.Equal(t, (mostTurns-1)*turn, slices.Max(began))
}
