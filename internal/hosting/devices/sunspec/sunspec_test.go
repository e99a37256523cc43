package sunspec

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/simonvetter/modbus"
	"github.com/stretchr/testify/require"
)

// memory is a device whose map starts at base.
type memory struct {
	base      int
	registers []uint16
	// stuck is the index of a register that ignores writes.
	stuck int
}

func (m *memory) ReadRegisters(address, count uint16, _ modbus.RegType) ([]uint16, error) {
	at := int(address) - m.base
	if at < 0 || at+int(count) > len(m.registers) {
		return nil, modbus.ErrIllegalDataAddress
	}
	return slices.Clone(m.registers[at : at+int(count)]), nil
}

func (m *memory) WriteRegisters(address uint16, values []uint16) error {
	kept := m.registers[m.stuck]
	copy(m.registers[int(address)-m.base:], values)
	m.registers[m.stuck] = kept
	return nil
}

// Offsets here are literal, from the published model definitions.
func block(id, length uint16, points map[int]uint16) []uint16 {
	b := append([]uint16{id, length}, make([]uint16, length)...)
	for offset, value := range points {
		b[offset] = value
	}
	return b
}

func device(base int, models ...[]uint16) *memory {
	return &memory{base: base, registers: slices.Concat([]uint16{0x5375, 0x6e53}, slices.Concat(models...), []uint16{0xffff, 0})}
}

func minus(n uint16) uint16 { return -n }

var (
	settings = block(121, 30, map[int]uint16{2: 500, 22: 1})
	integers = block(101, 50, map[int]uint16{14: 12500, 15: minus(1), 38: 5})
)

func TestReadsEachLayout(t *testing.T) {
	watts := math.Float32bits(1250)
	floats := block(113, 60, map[int]uint16{22: uint16(watts >> 16), 23: uint16(watts), 48: 4})
	for name, c := range map[string]struct {
		device *memory
		want   Reading
	}{
		"integers at 40000": {device(40000, block(1, 65, nil), integers, block(64001, 7, nil), settings), Reading{Output: 0.25, OnGrid: true, Ready: true, Throttled: true}},
		"floats at 0":       {device(0, floats, settings, block(122, 44, map[int]uint16{2: 7, 31: 40, 32: 2})), Reading{Output: 0.25, Available: 0.8, OnGrid: true, Ready: true}},
		"asleep at 50000":   {device(50000, block(103, 50, map[int]uint16{38: 2}), settings, block(122, 44, map[int]uint16{31: 0xffff})), Reading{}},
	} {
		inverter, err := Discover(c.device)
		require.NoError(t, err, name)
		reading, err := inverter.Read()
		require.NoError(t, err, name)
		require.Equal(t, c.want, reading, name)
	}
}

func TestRestrictRoundsDownAndReadsBack(t *testing.T) {
	m := device(0, block(123, 24, nil), integers, settings)
	inverter, err := Discover(m)
	require.NoError(t, err)
	for limit, percent := range map[float64]uint16{0.339: 33, 0.29: 29} {
		require.NoError(t, inverter.Restrict(Restriction{Limit: limit, Revert: 14 * time.Second}))
		require.Equal(t, []uint16{0, 0, 1, percent, 0, 14, 0, 1}, m.registers[4:12])
	}
	m.stuck, m.registers[9] = 9, 0xffff
	require.ErrorContains(t, inverter.Restrict(Restriction{Limit: 0.5, Revert: 14 * time.Second}), "WMaxLimPct_RvrtTms reads 65535")
}

func TestUnfitDevices(t *testing.T) {
	controls := block(123, 24, nil)
	for want, m := range map[string]*memory{
		"no SunSpec marker": device(100, integers),
		"lacks an inverter": device(0, settings),
		"several inverters": device(0, integers, settings, controls, controls),
		"does not end":      device(0, slices.Repeat(block(9, 0, nil), 300)),
		"model 123":         device(0, integers, settings),
		"has storage":       device(0, integers, settings, controls, block(124, 24, nil)),
		"no W or no WMax":   device(0, integers, block(121, 30, nil), controls),
	} {
		inverter, err := Discover(m)
		if err == nil {
			err = inverter.CanLimit()
		}
		if err == nil {
			_, err = inverter.Read()
		}
		require.ErrorContains(t, err, want)
	}
}

func FuzzDevice(f *testing.F) {
	seed, err := binary.Append(nil, binary.BigEndian, device(0, integers, settings, block(122, 44, nil), block(123, 24, nil)).registers)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, raw []byte) {
		m := &memory{registers: make([]uint16, len(raw)/2)}
		_, _ = binary.Decode(raw, binary.BigEndian, m.registers)
		inverter, err := Discover(m)
		if err != nil {
			return
		}
		if reading, err := inverter.Read(); err == nil {
			sum := reading.Output + reading.Available
			require.False(t, math.IsNaN(sum) || math.IsInf(sum, 0))
		}
		if inverter.CanLimit() == nil {
			_ = inverter.Restrict(Restriction{Limit: 0.5, Revert: time.Second})
		}
	})
}
