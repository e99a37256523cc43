package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// highestFloor keeps the registers changing for some seconds.
func (m *mock) highestFloor(seconds uint16) (floor plan.Level) {
	for second := range seconds {
		m.Lock()
		m.registers[atHertz] = second
		m.Unlock()
		time.Sleep(time.Second)
		floor = max(floor, m.told.Load().Floor)
	}
	return floor
}

func TestAnInverterThatKeepsItsRevertTimeIsWaitedForOnlyOnce(t *testing.T) {
	for _, lifts := range []bool{false, true} {
		withMock(t, func(m *mock) { m.converted, m.keepsTime = true, true }, func(m *mock) {
			require.True(t, m.governs(1))
			if lifts {
				m.driver.Do(device.SiteCommand{Write: true, Level: 3})
				<-m.answers
			}
			m.highestFloor(50)
			m.access(func() { m.hold = true })
			require.Zero(t, m.highestFloor(130))
			m.restart()
			m.highestFloor(35)
			require.Zero(t, m.highestFloor(130))
			m.access(func() { require.True(t, m.hold, "a lift that nothing waits for was sent") })
		})
	}
}
