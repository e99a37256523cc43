package link

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyScatteredLossesCountAsGaps(t *testing.T) {
	gaps := func(counters ...uint64) int {
		var w window
		for _, counter := range counters {
			w.admit(counter)
		}
		return w.gaps()
	}
	require.Zero(t, gaps(1, 2, 3))
	require.Zero(t, gaps(1, 3, 2), "one was overtaken")
	require.Equal(t, 1, gaps(1, 2, 20, 21), "an outage")
	require.Equal(t, 2, gaps(1, 3, 6))
	require.Equal(t, 1, gaps(1, 3, 6, 37), "the first two are long past")
}
