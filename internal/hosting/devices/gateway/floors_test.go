package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAnInverterThatBrokeItsLimitCountsAtNameplateUntilItIsReplaced(t *testing.T) {
	const atWatts = 84
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(1))
		for _, watts := range []uint16{300, 950, 100} {
			m.set(map[int]uint16{atWatts: watts})
			time.Sleep(2 * time.Second)
			require.Equal(t, watts == 300, m.told.Load().Floor == 0)
		}
		m.restart()
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 3, m.told.Load().Floor)
		m.set(map[int]uint16{atSerial: 2})
		time.Sleep(20 * time.Second)
		require.Zero(t, m.told.Load().Floor)
	})
}

func TestNoLimitCountsBelowOneThatAConverterMayHold(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
			require.True(t, m.governs(1))
			m.strand(2, unheard)
			for _, floor := range []int{2, 2, 2, 0} {
				time.Sleep(8 * time.Second)
				require.EqualValues(t, floor, m.write(1).Reading.Floor)
			}
		})
	}
}

func TestNoLimitCountsWhileAConverterMayHoldTheDriversOwnWrite(t *testing.T) {
	for _, c := range []struct{ tidies, unheard bool }{{false, true}, {true, true}, {true, false}} {
		withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
			require.True(t, !c.tidies || m.governs(1))
			m.access(func() { m.hold, m.unheard = true, c.unheard })
			if !c.tidies {
				m.write(1) // which starts the timer's test
			}
			for second := range uint16(20) {
				m.Lock()
				m.registers[atHertz] = second
				m.Unlock()
				time.Sleep(time.Second)
			}
			require.EqualValues(t, 3, m.told.Load().Floor)
		})
	}
}

func TestOneWrongReadingStopsNoTimer(t *testing.T) {
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(1))
		for m.set(map[int]uint16{atLimit: 3}); !m.told.Load().Local; {
			time.Sleep(time.Millisecond)
		}
		m.set(map[int]uint16{atLimit: 30})
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 100, m.limit())
	})
}

func TestATimerThatIgnoresNewTimesFailsItsTest(t *testing.T) {
	withMock(t, func(m *mock) { m.latches, m.requests = true, 20 }, func(m *mock) { require.False(t, m.governs(1)) })
}

func TestAnInverterThatKeepsItsRevertTimeCanBeLimitedAgain(t *testing.T) {
	withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
		require.True(t, m.governs(1))
		m.access(func() { m.keepsTime = true })
		for second := range uint16(60) {
			m.Lock()
			m.registers[atHertz] = second
			m.Unlock()
			time.Sleep(time.Second)
		}
		require.Less(t, int(m.told.Load().Floor), 3)
	})
}

func TestALoggersOldValuesShowNoBreach(t *testing.T) {
	const atWatts = 84
	withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
		shows := func(watts, seconds uint16) plan.Level {
			m.Lock()
			m.registers[atWatts] = watts
			m.Unlock()
			return m.highestFloor(seconds)
		}
		require.True(t, m.governs(2))
		shows(600, 1)
		require.True(t, m.governs(1))
		require.Zero(t, shows(600, 2), "the output is from before the limit")
		m.access(func() { m.deadTimer = true })
		shows(300, 11)
		require.Zero(t, shows(900, 1), "the limit has run out, and still shows")
		shows(300, 1)
		require.True(t, m.governs(1))
		shows(300, 1)
		require.EqualValues(t, 3, shows(900, 1))
	})
	withMock(t, func(m *mock) { m.converted = true }, func(m *mock) {
		require.True(t, m.governs(1))
		m.highestFloor(2)
		m.strand(2, false)
		time.Sleep(3 * time.Second)
		m.set(map[int]uint16{atWatts: 600})
		require.EqualValues(t, 2, m.highestFloor(2), "the output shows a rise before the limit does")
	})
}
