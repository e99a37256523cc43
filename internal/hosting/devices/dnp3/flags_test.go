package dnp3

import (
	"bufio"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// withoutFlags opens an outstation that takes some time over each answer. It refuses flags until lost is set, and they then show a lost point.
func withoutFlags(t *testing.T, takes time.Duration, booted bool, test func(m *Master, lost *atomic.Bool)) {
	synctest.Test(t, func(t *testing.T) {
		var lost atomic.Bool
		near, far := net.Pipe()
		defer func() { require.NoError(t, near.Close()) }()
		go func() {
			l := link{in: bufio.NewReader(far), out: far}
			for request, err := l.receive(); err == nil; request, err = l.receive() {
				answer := []byte{request[0], response, 0, 0}
				if booted = booted && request[1] != write; booted {
					answer[2] = restarted >> 8
				}
				switch {
				case request[1] != read:
				case request[3] == 0:
					answer = append(answer, plainFour...)
				case lost.Load():
					answer = append(answer, lostFour...)
				default:
					answer[3] = 2
				}
				time.Sleep(takes)
				_ = l.send(answer) // the next receive sees a closed pipe
			}
		}()
		m, _ := open(t, near, false)
		test(m, &lost)
	})
}

// slowestRead reads for a time.
func slowestRead(t *testing.T, m *Master, d time.Duration) (slowest time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(70 * time.Millisecond) {
		began := time.Now()
		_, err := m.Read(group)
		require.NoError(t, err)
		slowest = max(slowest, time.Since(began))
	}
	return slowest
}

func TestASlowOutstationWithNoFlagsHasNoLateReading(t *testing.T) {
	bugtest.Open(t, "a reading is late")
	const takes = 300 * time.Millisecond
	withoutFlags(t, takes, false, func(m *Master, _ *atomic.Bool) {
		slowestRead(t, m, time.Second)
		require.Equal(t, takes, slowestRead(t, m, time.Minute), "a reading is late")
	})
}

// An earlier connection may have cleared its restart indication.
func TestASlowOutstationIsAskedForFlagsEverLessOften(t *testing.T) {
	withoutFlags(t, 300*time.Millisecond, false, func(m *Master, lost *atomic.Bool) {
		asked := map[time.Time]bool{}
		for range 2000 {
			slowestRead(t, m, time.Millisecond)
			asked[m.flagless.asked] = true
		}
		require.Less(t, len(asked), 15)
		lost.Store(true)
		time.Sleep(5 * time.Minute)
		_, err := m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}

// believedAfterBoot counts the readings that pass though flags would now show a lost point.
func believedAfterBoot(t *testing.T, takes time.Duration) (readings int) {
	withoutFlags(t, takes, true, func(m *Master, lost *atomic.Bool) {
		slowestRead(t, m, 20500*time.Millisecond)
		lost.Store(true)
		for _, err := m.Read(group); err == nil; _, err = m.Read(group) {
			readings++
			require.Less(t, time.Duration(readings)*takes, 21*time.Second)
		}
	})
	return readings
}

func TestAQuickOutstationsFlagsCountAsSoonAsItHasBooted(t *testing.T) {
	require.Zero(t, believedAfterBoot(t, 15*time.Millisecond))
}

func TestASlowOutstationsFlagsCountAsSoonAsItHasBooted(t *testing.T) {
	bugtest.Open(t, "it is believed without them")
	require.Zero(t, believedAfterBoot(t, 300*time.Millisecond), "it is believed without them")
}

func TestABriefRefusalOfFlagsOnAnOldConnectionIsSoonOver(t *testing.T) {
	withoutFlags(t, 300*time.Millisecond, false, func(m *Master, lost *atomic.Bool) {
		lost.Store(true)
		time.Sleep(time.Hour)
		_, err := m.Read(group)
		require.ErrorContains(t, err, "has flags")
		lost.Store(false)
		slowestRead(t, m, 2*time.Second)
		lost.Store(true)
		time.Sleep(3 * time.Second)
		_, err = m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}
