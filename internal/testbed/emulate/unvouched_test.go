package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func asItWas(*gateway.Device) {}

func TestAFrozenStoreWithGoodFlagsDeniesNoMoveThatSeemedToFail(t *testing.T) {
	for wiring := range wirings {
		on(wiring, "converter retries", "slow 300ms").with(withNeitherKey).meet(t, "", func(t *testing.T, m meeting) {
			m.do(device.Select, 2)
			m.turn("converter stores")
			time.Sleep(2 * device.LongestHold)
			require.EqualValues(t, 2, m.Group())
			require.Nil(t, m.read().Reading, "the old group is believed")
			m.turn("converter sound")
			require.Equal(t, &device.Reading{Group: 2}, m.read().Reading)
		})
	}
}

func TestARelayThatHasRefusedAMoveIsBelievedOnlyOnceItIsRepaired(t *testing.T) {
	for name, repair := range map[string]func(meeting){
		"it gets direct":  func(m meeting) { m.restart(func(d *gateway.Device) { d.Direct = true }) },
		"a person visits": func(m meeting) { m.turn("local on") },
	} {
		on("dnp3", "writes refused").with(withNeitherKey).meet(t, name, func(t *testing.T, m meeting) {
			m.do(device.Select, 2)
			time.Sleep(2 * device.LongestHold)
			require.True(t, m.read().Unmoved)
			m.restart(asItWas)
			require.True(t, m.read().Unmoved, "a restart has it believed")
			repair(m)
			require.EqualValues(t, 4, m.read().Reading.Group)
			m.turn("local off")
			m.restart(withNeitherKey)
			require.Equal(t, &device.Reading{Group: 4}, m.read().Reading)
		})
	}
}

// A store's answer has the same bytes as the relay's own.
func TestASoundRelayWithNeitherKeyIsNotVouchedFor(t *testing.T) {
	on("dnp3").with(withNeitherKey).meet(t, "", func(t *testing.T, m meeting) {
		require.NotNil(t, m.read().Reading)
		require.True(t, m.unvouched)
	})
}
