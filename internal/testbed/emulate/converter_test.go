package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func converted(d *gateway.Device) { d.Direct = false }

func withNeitherKey(d *gateway.Device) { d.Direct, d.Alive = false, "" }

func TestARefusalThroughAConverterMayBeOfItsRetry(t *testing.T) {
	for wiring := range wirings {
		on(wiring, "converter retries", "slow 300ms").with(converted).meet(t, "", func(t *testing.T, m meeting) {
			require.Equal(t, device.Unknown, m.do(device.Select, 2).Outcome)
			require.True(t, m.unfenced || m.bySelect)
			time.Sleep(time.Second)
			require.EqualValues(t, 2, m.Group())
		})
	}
}

func TestAStoredReadingNeverDeniesAMove(t *testing.T) {
	for wiring := range wirings {
		on(wiring, "converter polls").with(withNeitherKey).meet(t, "", func(t *testing.T, m meeting) {
			m.showsItsDefault()
			require.True(t, m.unvouched)
			require.Nil(t, m.do(device.Select, 2).Reading)
			m.turn("converter stores")
			time.Sleep(device.LongestHold + 2*time.Second)
			require.True(t, m.read().Unmoved)
			m.turn("converter polls")
			require.Equal(t, &device.Reading{Group: 2}, m.read().Reading)
		})
	}
}

func TestAnotherStampShowsThoughAMoveHasNot(t *testing.T) {
	on("dnp3", "writes ignored").with(withNeitherKey).meet(t, "", func(t *testing.T, m meeting) {
		require.Nil(t, m.do(device.Select, 2).Reading)
		m.turn("stamp 7")
		require.Equal(t, &device.Reading{Group: 4, Stamp: 7}, m.read().Reading)
	})
}
