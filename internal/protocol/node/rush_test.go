package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARushLastsLongerForEachZoneUpToALimit(t *testing.T) {
	now := time.Hour
	r := NewRush(func() Time { return now })
	require.Zero(t, r.Left())
	r.Add()
	r.Add()
	now += time.Millisecond
	require.Equal(t, 2*rushEach-time.Millisecond, r.Left())
	for range 100 {
		r.Add()
	}
	require.Equal(t, longestRush, r.Left())
	now += longestRush
	require.Zero(t, r.Left())
}
