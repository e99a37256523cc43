package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const atHertz = 86

func TestALoggersRegistersAreBelievedOnlyWhileTheyChange(t *testing.T) {
	const asleep, running = 2, 4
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

func TestASecondInverterThatJoinsAMapIsNoticed(t *testing.T) {
	withMock(t, func(m *mock) { m.logged = true }, func(m *mock) {
		for second := range uint16(60) {
			if second == 20 {
				require.NotNil(t, m.told.Load())
				m.access(func() { m.registers = slices.Concat(m.registers[:len(m.registers)-2], m.registers[2:]) })
			}
			m.set(map[int]uint16{atHertz: second})
			time.Sleep(time.Second)
		}
		require.Nil(t, m.told.Load())
	})
}
