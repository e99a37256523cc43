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

func TestAStandbyHasItsRelaysPlaceAndANameOfItsOwn(t *testing.T) {
	relay, standby := node.Relay(12, 7), node.Standby(12, 7)
	require.Equal(t, []any{node.RoleRelay, 12, 7, "r12.7b"}, []any{standby.Role(), standby.Zone(), standby.Index(), standby.String()})
	require.Equal(t, []node.ID{relay, relay}, []node.ID{relay.Principal(), standby.Principal()})
	var read node.ID
	require.NoError(t, read.UnmarshalText([]byte("r12.7b")))
	require.Equal(t, standby, read)
	for _, name := range []string{"a12.0b", "s88b", "t12.7", "r12.7bb", "rb", "b"} {
		require.Error(t, read.UnmarshalText([]byte(name)), name)
	}
}
