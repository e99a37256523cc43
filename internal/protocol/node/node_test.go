package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Every bound on a deadline rests on these two, and a stagger's slack hides their loss from the search.
func TestBoundsCoverOneFastAndOneSlowClock(t *testing.T) {
	for _, span := range []time.Duration{time.Millisecond, 5 * time.Second, 24 * time.Hour} {
		slow, fast := span/100*99, span/100*101
		require.LessOrEqual(t, node.AtLeast(fast), slow)
		require.GreaterOrEqual(t, node.AtMost(slow), fast)
	}
}

func TestAssertionsAreOnInEveryBuild(t *testing.T) {
	require.PanicsWithValue(t, "broken invariant: epochs rise", func() { node.Assert(false, "epochs rise") })
}
