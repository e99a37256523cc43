package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestASilentInverterIsMissedInTimeWhateverItsTimeout(t *testing.T) {
	withMock(t, func(m *mock) { m.timeout = 5000 }, func(m *mock) {
		require.True(t, m.governs(1))
		m.silent.Store(true)
		time.Sleep(3500 * time.Millisecond)
		require.Nil(t, m.told.Load(), "its last reading still stands")
	})
}

func TestAHeldLimitIsAllowedForAfterARestart(t *testing.T) {
	withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
		require.True(t, m.governs(1))
		m.strand(2, true)
		m.restart()
		require.True(t, m.governs(1))
		require.GreaterOrEqual(t, int(m.told.Load().Floor), 2, "a lower limit is counted on")
	})
}

// A logger that froze at night gives the same registers, so a fix needs some other sign of their age.
func TestASleepingInverterBehindALoggerStaysKnown(t *testing.T) {
	bugtest.Open(t, "it is lost for the night")
	withMock(t, func(m *mock) { m.logged = true }, func(m *mock) {
		const asleep = 2
		time.Sleep(2 * longestStill)
		m.set(map[int]uint16{atState: asleep})
		time.Sleep(longestStill / 2)
		require.NotNil(t, m.told.Load())
		time.Sleep(time.Minute)
		require.NotNil(t, m.told.Load(), "it is lost for the night")
	})
}

func TestARestartAtRestKeepsALimitCounted(t *testing.T) {
	bugtest.Open(t, "it counts at nameplate")
	withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
		require.True(t, m.governs(1))
		m.restart()
		require.Zero(t, m.highestFloor(5), "it counts at nameplate")
	})
}
