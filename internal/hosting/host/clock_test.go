package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestTheClockIgnoresSlewAndCountsSuspension(t *testing.T) {
	const s = time.Second
	var c clock
	require.Equal(t, 100*s, c.now(100*s, 100*s+1, 100*s))
	require.Equal(t, 112*s, c.now(111*s, 111*s+1, 112*s), "NTP took a second out of twelve")
	require.Equal(t, 173*s, c.now(172*s, 112*s, 113*s), "a minute's suspension")
	require.Equal(t, 175*s, c.now(172*s, 114*s, 115*s), "interrupted between two readings")
}

func TestTheClockIsTheOscillator(t *testing.T) {
	before, now, after := read(unix.CLOCK_MONOTONIC_RAW), Now(), read(unix.CLOCK_MONOTONIC_RAW)
	awake := now - time.Duration(machine.suspended.Load())
	require.True(t, before <= awake && awake <= after, "%v is not between %v and %v", awake, before, after)
}

func TestASlewedTimerIsNeverMuchLate(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, 13 * time.Second, time.Hour} {
		require.Less(t, kernelWait(wait)*12/11, wait+100*time.Millisecond)
	}
}

func TestAnyLeapInTheTimeOfDayMayBeASuspension(t *testing.T) {
	var c clock
	c.checked.Store(int64(time.Hour))
	require.False(t, c.mayHaveSlept(int64(time.Hour+shortestSleep/2)))
	require.True(t, c.mayHaveSlept(int64(time.Hour+shortestSleep)))
	require.True(t, c.mayHaveSlept(int64(time.Hour-1)), "it may have been set back as well")
}

func TestARecentReadingIsNeverBeforeAnEarlierOneNorOld(t *testing.T) {
	for range 1000 {
		before := Now()
		recent := Recent()
		require.LessOrEqual(t, before, recent)
		require.LessOrEqual(t, recent, Now())
	}
	before := Now()
	time.Sleep(2 * recentFor)
	require.Greater(t, Recent(), before)
}
