package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLoadIsTheShareOfRecentTimeAtWork(t *testing.T) {
	var l load
	now := time.Unix(1, 0)
	spend := func(turns int, asleep, atWork time.Duration) {
		for range turns {
			l.slept(now.Add(asleep))
			now = now.Add(asleep + atWork)
			l.worked(now)
		}
	}
	spend(1, time.Hour, 50*time.Millisecond)
	require.Less(t, l.share, 0.1, "one burst is no load")
	spend(3000, 600*time.Microsecond, 400*time.Microsecond)
	require.InDelta(t, 0.4, l.share, 0.01)
	spend(1, 2*time.Second, 0)
	require.Less(t, l.share, 0.01)
}

func TestALoopThatWorksHasALoad(t *testing.T) {
	loop := newLoop(t)
	require.Zero(t, loop.Load())
	loop.Post(func() {
		time.Sleep(loadMemory / 10)
		loop.Stop(nil)
	})
	require.NoError(t, loop.Run())
	require.Greater(t, loop.Load(), 0.09)
}

func TestOnlyALateWakeCountsAsWaitingForACore(t *testing.T) {
	share := func(late time.Duration) float64 {
		var waiting load
		now := time.Unix(1, 0)
		for range 500 {
			now = now.Add(10 * time.Millisecond)
			waiting.woke(now, late)
		}
		return waiting.asOf(now)
	}
	require.Zero(t, share(-time.Hour))
	require.Zero(t, share(usualWake))
	require.InDelta(t, 0.5, share(usualWake+5*time.Millisecond), 0.02)
	require.InDelta(t, 1, share(time.Hour), 0.02)
}
