package sunspec

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
)

// memory is a device whose map starts at base.
type memory struct {
	base      int
	registers []uint16
	// singly refuses function 16, and wrote is then called after each write.
	singly bool
	wrote  func()
}

func (m *memory) Read(_ modbus.Table, address uint16, count int) ([]uint16, error) {
	at := int(address) - m.base
	if at < 0 || at+count > len(m.registers) || count > modbus.MostRead {
		return nil, modbus.IllegalAddress
	}
	return slices.Clone(m.registers[at : at+count]), nil
}

func (m *memory) WriteRegisters(address uint16, values ...uint16) error {
	if m.singly {
		return modbus.IllegalFunction
	}
	copy(m.registers[int(address)-m.base:], values)
	return nil
}

func (m *memory) WriteRegister(address, value uint16) error {
	m.registers[int(address)-m.base] = value
	m.wrote()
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
	status   = block(122, 44, map[int]uint16{2: 7, 31: 40, 32: 2})
	free     = block(123, 24, map[int]uint16{4: 1, 5: 100})
	measured = block(701, 153, map[int]uint16{4: 3, 10: 125, 116: 1})
	capacity = block(702, 50, map[int]uint16{2: 50, 26: 0xffff, 45: 2})
)

func read(m *memory) (*Inverter, Reading, error) {
	v, err := Discover(m)
	if err != nil {
		return nil, Reading{}, err
	}
	r, err := v.Read()
	return v, r, err
}

func TestReadsEachLayout(t *testing.T) {
	watts := math.Float32bits(1250)
	running := Reading{WMax: 5000, Output: 1250, OnGrid: true, Ready: true, Restrictions: Restrictions{Limit: NoLimit}}
	for name, c := range map[string]struct {
		device *memory
		differ func(*Reading)
	}{
		"integers": {device(40000, integers, settings, status), func(r *Reading) { r.Throttled, r.Available = true, 4000 }},
		"floats":   {device(0, settings, block(113, 60, map[int]uint16{22: uint16(watts >> 16), 23: uint16(watts), 48: 4})), func(*Reading) {}},
		"700":      {device(50000, measured, capacity), func(*Reading) {}},
		"asleep":   {device(0, block(101, 50, map[int]uint16{14: 0x8000, 15: 0x8000, 38: 2}), settings), func(r *Reading) { r.Output, r.OnGrid = 0, false }},
		"fault":    {device(0, block(101, 50, map[int]uint16{14: 1250, 38: 7}), settings), func(*Reading) {}}, // as a plant with one unit out may say
		"off":      {device(0, block(701, 153, map[int]uint16{10: 1250}), capacity), func(*Reading) {}},
		"standby":  {device(0, block(101, 50, map[int]uint16{14: minus(20), 38: 8}), settings), func(r *Reading) { r.Output, r.OnGrid = -20, false }},
		"timed":    {device(0, measured, capacity, block(704, 65, map[int]uint16{14: 1, 15: 25, 19: 9, 21: 3})), func(r *Reading) { r.Limit, r.Lasts = 0.25, 9*time.Second }},
		"run out":  {device(0, measured, capacity, block(704, 65, map[int]uint16{14: 1, 15: 25, 19: 9})), func(r *Reading) { r.Owned = true }},
		"barred":   {device(0, measured, capacity, block(703, 17, nil)), func(r *Reading) { r.Owned = true }},
		"limited in the other model": {
			device(0, measured, capacity, settings, free, block(704, 65, map[int]uint16{14: 1, 15: 25, 19: 9, 21: 3})), func(r *Reading) { r.Owned, r.OtherLasts = true, 9*time.Second },
		},
		"one limit in both models": {
			device(0, measured, capacity, settings, block(123, 24, map[int]uint16{4: 1, 5: 25, 7: 9, 9: 1}), block(704, 65, map[int]uint16{14: 1, 15: 25, 19: 9, 21: 3})),
			func(r *Reading) { r.Limit, r.Lasts = 0.25, 9*time.Second },
		},
		"disconnected by the last release": {
			device(0, measured, settings, block(123, 24, map[int]uint16{3: 12})), func(r *Reading) { r.Owned, r.ConnLasts = true, 12*time.Second },
		},
		"disconnected for an hour": {device(0, measured, settings, block(123, 24, map[int]uint16{3: 3600})), func(r *Reading) { r.Owned, r.ConnLasts = true, time.Hour }},
	} {
		want := running
		c.differ(&want)
		_, got, err := read(c.device)
		require.NoError(t, err, name)
		require.Equal(t, want, got, name)
	}
}

func TestRefusesWhatCannotBeMeasured(t *testing.T) {
	for want, m := range map[string]*memory{
		"no SunSpec marker": device(100, integers, settings),
		"lacks an inverter": device(0, settings),
		"several inverters": device(0, integers, settings, free, free),
		"too short":         device(0, block(101, 10, nil), settings, free),
		"gives no WMax":     device(0, integers, block(121, 30, nil)),
		"gives no W":        device(0, block(101, 50, map[int]uint16{14: 0x8000, 38: 4}), settings),
		"does not end":      device(0, slices.Repeat(block(64000, 0, nil), 300)),
	} {
		_, _, err := read(m)
		require.ErrorContains(t, err, want)
	}
}

func TestSaysWhyItCannotLimit(t *testing.T) {
	for want, models := range map[string][]uint16{
		"no power limit":    nil,
		"a revert timer":    block(123, 24, map[int]uint16{4: 1, 7: 0xffff}),
		"WMaxLimPct_SF":     block(123, 24, map[int]uint16{4: 1, 23: 0x8000}),
		"SunSpec model 124": slices.Concat(free, block(124, 24, map[int]uint16{2: 3000})),
		"SunSpec model 713": slices.Concat(free, block(713, 7, map[int]uint16{2: 10})),
	} {
		v, _, err := read(device(0, integers, settings, models))
		require.NoError(t, err)
		require.ErrorContains(t, v.CanLimit(), want)
	}
}

func TestABatteryThatWakesLaterIsNoticed(t *testing.T) {
	m := device(0, integers, settings, free, block(124, 24, nil))
	v, _, err := read(m)
	require.NoError(t, err)
	require.NoError(t, v.CanLimit())
	m.registers = device(0, integers, settings, free, block(124, 24, map[int]uint16{2: 3000})).registers
	_, err = v.Read()
	require.NoError(t, err)
	require.ErrorContains(t, v.CanLimit(), "has storage")
}

// faltering fails one read of a model's header.
type faltering struct {
	*memory
	model uint16
}

func (f *faltering) Read(table modbus.Table, address uint16, count int) ([]uint16, error) {
	registers, err := f.memory.Read(table, address, count)
	if err == nil && registers[0] == f.model {
		f.model = modelEnd
		return nil, modbus.DeviceFailure
	}
	return registers, err
}

func TestOneFailedReadDoesNotEndTheListOfModels(t *testing.T) {
	v, err := Discover(&faltering{device(0, integers, settings, free), 123})
	require.NoError(t, err)
	_, err = v.Read()
	require.NoError(t, err)
	require.NoError(t, v.CanLimit())
}

func TestNewFirmwareIsNoticed(t *testing.T) {
	m := device(0, integers, settings, free)
	v, _, err := read(m)
	require.NoError(t, err)
	m.registers = device(0, settings, integers, free).registers
	_, err = v.Read()
	require.ErrorContains(t, err, "has moved")
}

func TestALimitIsRoundedDown(t *testing.T) {
	v, _, err := read(device(0, integers, settings, free))
	require.NoError(t, err)
	require.Equal(t, []float64{0.29, 0.12}, []float64{v.Settable(0.29), v.Settable(0.129)})
}

// A gateway can die between any two writes.
func TestNothingIsEverRestrictedWithoutItsTimer(t *testing.T) {
	m := device(0, integers, settings, status, block(123, 24, map[int]uint16{3: 12, 4: 1, 5: 100})) // as the last release may leave it
	writes := 0
	m.singly, m.wrote = true, func() {
		writes++
		_, r, err := read(m)
		require.NoError(t, err)
		require.False(t, r.Owned)
	}
	v, _, err := read(m)
	require.NoError(t, err)
	for _, want := range []float64{0.25, 0.75, NoLimit, 0.25, NoLimit, 0.5, NoLimit} {
		r, err := v.Restrict(want, 9*time.Second)
		require.NoError(t, err)
		require.Equal(t, want, r.Limit)
	}
	require.Greater(t, writes, 15)
	require.Equal(t, device(0, integers, settings, status, free).registers, m.registers, "no timer is left behind")
}

func FuzzMaps(f *testing.F) {
	for _, models := range [][]uint16{slices.Concat(integers, settings, status, free), slices.Concat(measured, capacity, block(704, 65, nil))} {
		seed, err := binary.Append(nil, binary.BigEndian, models)
		require.NoError(f, err)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, bytes []byte) {
		models := make([]uint16, min(len(bytes)/2, 2000))
		_, _ = binary.Decode(bytes, binary.BigEndian, models) // there are bytes enough
		v, r, err := read(device(40000, models))
		if err != nil {
			return
		}
		require.True(t, (r.WMax > 0 || !r.OnGrid) && !math.IsNaN(r.Output) && r.Limit >= 0 && r.Limit <= 1)
		if v.CanLimit() == nil {
			require.LessOrEqual(t, v.Settable(0.25), 0.25)
			_, _ = v.Restrict(v.Settable(0.25), time.Second)
		}
	})
}
