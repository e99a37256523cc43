package pace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Work that moves no relay takes the **slow lane**: a zone starts such an epoch only if it has started no epoch in the present **tick**.
// There is no tick while the leader's process is at work for under 15% of its time. From there it is 10 ms, and doubles with each
// further 5%, up to 160 ms.
func TestTheTickGrowsWithTheLoad(t *testing.T) {
	for load, tick := range map[float64]time.Duration{0: 0, 0.14: 0, 0.22: 20 * ms, 0.27: 40 * ms, 0.32: 80 * ms, 0.37: 160 * ms, 1: 160 * ms} {
		l := newLeader()
		l.load = load
		rounds, longest := l.play(8*time.Second, 10*ms, ms, always(0))
		require.InDelta(t, float64(8*time.Second/max(tick, 10*ms)), rounds, 1, load)
		require.LessOrEqual(t, longest, tick+saveTime, load)
	}
}

// A loop takes a share of its time whatever the tick, and more with each epoch.
func TestTheLongestTickDoesNotEndForTheLoadThatItSaves(t *testing.T) {
	var l lane
	load := 1.0
	for range 10 {
		l.fit(load, 0, ms)
		require.Equal(t, longestTick, l.tick)
		load = 0.15 + 0.11*float64(longestTick)/float64(l.tick)
	}
}

func TestTheLongestTickEndsOnceTheLoadHasEased(t *testing.T) {
	var l lane
	var ticks []time.Duration
	for _, load := range []float64{0.32, 0.22, 0.36, 0.22, 0.19, 0.22, 0.5, 0.1} {
		l.fit(load, 0, ms)
		ticks = append(ticks, l.tick/ms)
	}
	require.Equal(t, []time.Duration{80, 20, 160, 160, 10, 20, 160, 0}, ticks)
}

func TestAQuietZoneDoesNotWaitInABusyProcess(t *testing.T) {
	l := newLeader()
	l.load = 1
	_, longest := l.play(time.Minute, 170*ms, ms, always(0))
	require.Equal(t, saveTime, longest)
}

// On a slow link, the tick that a load asks for is at most 200 ms less two round trips.
func TestSlowLinksShortenTheTick(t *testing.T) {
	for trip, tick := range map[time.Duration]time.Duration{5 * ms: 160 * ms, 80 * ms: 40 * ms, 600 * ms: 0} {
		var l lane
		l.fit(1, 0, trip)
		require.Equal(t, tick, l.tick, trip)
	}
}

func TestTheZonesOfASubstationTickTogetherAndOthersApart(t *testing.T) {
	next := func(substation int, load float64, round node.Time) node.Time {
		l := newLane(substation)
		l.fit(load, 0, ms)
		return l.after(round)
	}
	tick := next(43, 1, time.Hour)
	require.Equal(t, tick, next(43, 1, tick-longestTick))
	require.Equal(t, tick, next(43, 0.17, tick-ms), "a shorter tick ends with the longer")
	require.Greater(t, (tick - next(86, 1, time.Hour)).Abs(), leastGap)
}

// The notices of an epoch that moves some relays wait for the next tick, if others have gone in this one.
func TestOnlyTheNoticesOfSitesMovesWaitForATick(t *testing.T) {
	for _, prompt := range []bool{false, true} {
		z, now := New(0, 0), 1000*longestTick
		z.Loaded(now, 1, ms)
		z.Noticed(now)
		z.Proposed(now, nil, prompt)
		z.Certified()
		require.Equal(t, prompt, z.NoticesAt() <= now)
		require.LessOrEqual(t, z.NoticesAt(), now+longestTick)
	}
}
