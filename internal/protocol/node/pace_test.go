package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPaceForgetsALongerInterval(t *testing.T) {
	const now, long, short = time.Hour, time.Second, 25 * time.Millisecond
	var p Pace
	for range 2 * Burst {
		p.Spend(now, long)
	}
	require.Equal(t, now+long, p.Ready(long))
	require.Equal(t, now+short, p.Ready(short))
}

func TestALongerIntervalDoesNotRefillAPace(t *testing.T) {
	const now, long, short = time.Hour, time.Second, 25 * time.Millisecond
	var p Pace
	for range Burst {
		require.LessOrEqual(t, p.Ready(short), now)
		p.Spend(now, short)
	}
	require.Equal(t, now+long, p.Ready(long))
}
