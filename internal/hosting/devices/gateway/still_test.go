package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALoggersRegistersAreBelievedOnlyWhileTheyChange(t *testing.T) {
	const atHertz, asleep, running = 86, 2, 4
	for _, state := range []uint16{asleep, running} {
		withMock(t, func(m *mock) { m.logged, m.registers[atState] = true, state }, func(m *mock) {
			for hertz := range uint16(2) {
				time.Sleep(longestStill * 3 / 2)
				require.Nil(t, m.told.Load())
				m.set(map[int]uint16{atHertz: 6000 + hertz})
				time.Sleep(longestStill / 2)
				require.NotNil(t, m.told.Load())
			}
		})
	}
}
