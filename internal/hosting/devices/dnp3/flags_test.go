package dnp3

import (
	"bufio"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

// slowestRead reads for a time, and asks for flags in between as a gateway does. It counts those questions.
func slowestRead(t *testing.T, m *Master, d time.Duration) (slowest time.Duration, questions int) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(70 * time.Millisecond) {
		began := time.Now()
		_, err := m.Read(group)
		require.NoError(t, err)
		slowest = max(slowest, time.Since(began))
		if m.FlagsDue() {
			require.NoError(t, m.AskForFlags(group))
			questions++
		}
	}
	return slowest, questions
}

func TestASlowOutstationWithNoFlagsHasNoLateReadingOnceItCannotBeBooting(t *testing.T) {
	const takes = 300 * time.Millisecond
	withoutFlags(t, takes, false, func(m *Master, _ *atomic.Bool) {
		slowestRead(t, m, longestBoot+2*time.Second)
		slowest, _ := slowestRead(t, m, time.Minute)
		require.Equal(t, takes, slowest)
		require.Equal(t, outlastedBoot, *m.options.Flagged, "the next connection starts afresh")
	})
}

// An earlier connection may have cleared its restart indication.
func TestASlowOutstationIsAskedForFlagsEverLessOften(t *testing.T) {
	withoutFlags(t, 300*time.Millisecond, false, func(m *Master, lost *atomic.Bool) {
		_, questions := slowestRead(t, m, 13*time.Minute)
		require.Less(t, questions, 15)
		lost.Store(true)
		time.Sleep(5 * time.Minute)
		require.True(t, m.FlagsDue())
		require.NoError(t, m.AskForFlags(group))
		_, err := m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}

func TestAQuickOutstationsFlagsCountAsSoonAsItHasBooted(t *testing.T) {
	withoutFlags(t, 15*time.Millisecond, true, func(m *Master, lost *atomic.Bool) {
		slowestRead(t, m, 20500*time.Millisecond)
		lost.Store(true)
		_, err := m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}

func TestASlowOutstationsFlagsCountAsSoonAsItHasBooted(t *testing.T) {
	withoutFlags(t, 300*time.Millisecond, true, func(m *Master, lost *atomic.Bool) {
		*m.options.Flagged = Counter.bit() // from before its boot
		for range 30 {
			_, err := m.Read(group)
			require.ErrorContains(t, err, "has lost its flags")
		}
		lost.Store(true)
		_, err := m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}

func TestOnlyFlagsThatWereAskedForAreRemembered(t *testing.T) {
	for want, script := range map[Kinds][]string{Counter.bit(): {flaggedFour}, 0: {"", "", flaggedFour, ""}} {
		m := answering(t, script...)
		_, err := m.Read(group)
		require.NoError(t, err)
		require.Equal(t, want, *m.options.Flagged)
	}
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
		_, err = m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}

func TestASlowOutstationThatIsFirstMetInMidBootShowsItsFlagsAtOnce(t *testing.T) {
	for name, showsRestart := range map[string]bool{"by its restart": true, "though another master has cleared its restart": false} {
		t.Run(name, func(t *testing.T) {
			withoutFlags(t, 300*time.Millisecond, showsRestart, func(m *Master, lost *atomic.Bool) {
				slowestRead(t, m, 4*time.Minute)
				time.AfterFunc(100*time.Millisecond, func() { lost.Store(true) }) // in the midst of a reading
				_, err := m.Read(group)
				require.ErrorContains(t, err, "has flags")
			})
		})
	}
}

func TestAnOutstationThatRestartsMayHaveFlagsAgain(t *testing.T) {
	withoutFlags(t, 300*time.Millisecond, true, func(m *Master, lost *atomic.Bool) {
		*m.options.Flagged = outlastedBoot // of the one that it replaces
		slowestRead(t, m, time.Minute)
		lost.Store(true)
		_, err := m.Read(group)
		require.ErrorContains(t, err, "has flags")
	})
}
