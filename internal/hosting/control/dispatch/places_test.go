package dispatch

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// begunInHalfAMinute counts the zones of 3,600 that a server gets through. It shares its time among all that are under way.
func begunInHalfAMinute(t *testing.T, inTurns func(count int, do func(i int))) int64 {
	const work, slice = 40 * time.Millisecond, 250 * time.Millisecond
	var underWay, begun atomic.Int64
	synctest.Test(t, func(*testing.T) {
		end := time.Now().Add(30 * time.Second)
		inTurns(3600, func(int) {
			underWay.Add(1)
			defer underWay.Add(-1)
			for left := work; time.Now().Before(end); {
				time.Sleep(slice)
				if left -= slice / time.Duration(underWay.Load()); left <= 0 {
					begun.Add(1)
					return
				}
			}
		})
	})
	return begun.Load()
}

func TestABeginningGetsOnAsFastAsAStarvedServerCan(t *testing.T) {
	require.Less(t, begunInHalfAMinute(t, InTurns), int64(150), "an order's turns take such a server for one that does not answer")
	inPlaces := func(count int, do func(i int)) { InPlaces(count, func(i int, _ func()) { do(i) }) }
	require.Greater(t, begunInHalfAMinute(t, inPlaces), int64(550)) // it has time for 750
}

func TestAZoneGivesUpItsPlaceWhenItSaysSoOrInTheEnd(t *testing.T) {
	for leaves, latest := range map[bool]time.Duration{true: 0, false: longestPlace} {
		began := make([]time.Duration, 2*begunAtOnce)
		synctest.Test(t, func(*testing.T) {
			start := time.Now()
			InPlaces(len(began), func(i int, leave func()) {
				if began[i] = time.Since(start); leaves {
					leave()
				}
				time.Sleep(time.Minute)
			})
		})
		require.Equal(t, latest, slices.Max(began))
	}
}
