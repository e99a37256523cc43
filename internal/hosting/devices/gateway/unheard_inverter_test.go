package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

// A logger that froze at night gives the same registers, and goes on giving them at noon.
func TestASleepingInverterBehindALoggerIsUnknownUntilItStirs(t *testing.T) {
	withMock(t, func(m *mock) { m.logged = true }, func(m *mock) {
		const asleep = 2
		time.Sleep(2 * longestStill)
		m.set(map[int]uint16{atState: asleep})
		time.Sleep(longestStill / 2)
		require.NotNil(t, m.told.Load())
		time.Sleep(time.Minute)
		require.Nil(t, m.told.Load())
		m.set(map[int]uint16{atHertz: 1})
		time.Sleep(longestStill / 2)
		require.NotNil(t, m.told.Load())
	})
}

func TestALimitCountsAgainOnceNoWriteFromBeforeARestartCanLand(t *testing.T) {
	withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
		require.True(t, m.governs(1))
		m.restart()
		m.highestFloor(28)
		require.EqualValues(t, 3, m.told.Load().Floor)
		m.highestFloor(5)
		require.Zero(t, m.highestFloor(5))
	})
}
