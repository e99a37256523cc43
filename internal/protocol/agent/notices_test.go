package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAZoneGivesWayOnlyToAQueueThatLasts(t *testing.T) {
	l, now := new(leader), time.Hour
	trips := func(count int, apart, queued time.Duration) {
		for range count {
			now += apart
			l.measure(now, &l.queue, queued)
		}
	}
	trips(40, 0, 0)
	trips(40, 0, time.Second)
	require.Zero(t, l.notices.giveWay, "all were held by one stall")

	trips(30, 10*time.Millisecond, 20*time.Millisecond)
	l.notices.sent = now
	at, _ := l.noticesAt()
	require.Equal(t, now+longestGiveWay, at)
	require.True(t, l.putsOff(now))

	trips(30, 10*time.Millisecond, 0)
	require.Greater(t, l.notices.giveWay, longestGiveWay/2, "giving way is what emptied the queue")
	trips(150, 10*time.Millisecond, 0)
	require.Zero(t, l.notices.giveWay)
	require.False(t, l.putsOff(now))
}

func TestAnAnswerThatMayOnlyBeQueueingIsWaitedFor(t *testing.T) {
	const asked node.Time = time.Hour
	owed := &contact{awaited: true, retries: 1, lastAsked: asked, retryAt: asked + 30*time.Millisecond}
	require.True(t, new(leader).overdue(owed.retryAt, owed))
	for _, l := range []*leader{{queue: queue{delay: longestQueue}}, {owing: 40}} {
		require.False(t, l.overdue(asked+100*time.Millisecond, owed))
		require.True(t, l.overdue(asked+longestRetry, owed))
	}
}

func TestAZoneThatHadToGiveWayRationsItsNoticesForAWhile(t *testing.T) {
	l, now := new(leader), time.Hour
	interval := func(lasting, queued time.Duration) time.Duration {
		for end := now + lasting; now < end; now += 10 * time.Millisecond {
			l.measure(now, &l.queue, queued)
		}
		_, interval := l.noticesAt()
		return interval
	}
	require.Equal(t, noticeInterval, interval(time.Second, 0))
	interval(20*time.Millisecond, 50*time.Millisecond)
	require.Equal(t, noticeInterval, interval(time.Second, 0), "a brief queue is soon forgotten")

	interval(time.Second, 20*time.Millisecond)
	require.Equal(t, longestRation, interval(3*time.Second, 0))
	require.Zero(t, l.notices.giveWay)
	l.notices.sent = now
	require.False(t, l.putsOff(now), "a burst still passes")
	require.Equal(t, noticeInterval, interval(20*time.Second, 0))
}
