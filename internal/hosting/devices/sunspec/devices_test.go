package sunspec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func common(serial uint16) []uint16 { return block(1, 66, map[int]uint16{50: serial}) }

func TestAMapWithTwoInvertersIsRefused(t *testing.T) {
	for _, m := range []*memory{
		device(0, common(1), integers, settings, common(2), integers, settings),
		device(0, common(1), integers, settings, common(2), measured, capacity),
		device(0, common(1), integers, block(103, 50, nil), settings),
	} {
		_, _, err := read(m)
		require.ErrorContains(t, err, "several inverters")
	}
}

func TestOnlyTheStorageOfAMapsOtherDevicesCounts(t *testing.T) {
	meter, battery := block(203, 105, nil), block(802, 62, map[int]uint16{3: 100})
	v, r, err := read(device(0, common(1), meter, common(2), integers, settings, free, common(3), battery, block(121, 30, map[int]uint16{2: 1})))
	require.NoError(t, err)
	require.Equal(t, common(2)[2:66], v.Identity())
	require.EqualValues(t, 5000, r.WMax)
	require.ErrorContains(t, v.CanLimit(), "storage")
}

func TestAnyFlowOfPowerShowsASleepingInverterOnTheGrid(t *testing.T) {
	for name, c := range map[string]struct{ meter, status map[int]uint16 }{
		"charging":          {meter: map[int]uint16{14: minus(4500), 38: 2}},
		"reactive":          {meter: map[int]uint16{20: minus(2000), 38: 2}},
		"operating storage": {map[int]uint16{38: 2}, map[int]uint16{3: 7}},
	} {
		_, r, err := read(device(0, block(103, 50, c.meter), settings, block(122, 44, c.status)))
		require.NoError(t, err)
		require.True(t, r.OnGrid && r.Ready, name)
	}
}

func TestAnAbsurdPowerIsNoReading(t *testing.T) {
	for _, watts := range []uint16{4500, minus(4500)} {
		_, _, err := read(device(0, block(103, 50, map[int]uint16{14: watts, 15: 1, 38: 4}), settings))
		require.ErrorContains(t, err, "45000 W")
	}
}

func TestAnInverterMayFallAsleepJustAfterAWrite(t *testing.T) {
	m := device(0, integers, settings, free)
	v, _, err := read(m)
	require.NoError(t, err)
	m.singly, m.wrote = true, func() {
		for offset := 2; offset < 10; offset++ {
			m.registers[v.models[123]+offset] = 0xffff
		}
	}
	_, err = v.Restrict(0.3, 5*time.Second)
	require.ErrorContains(t, err, "no power limit")
}
