package emulate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestAFrozenStoreWithGoodFlagsDeniesNoMoveThatSeemedToFail(t *testing.T) {
	bugtest.Open(t, "the old group is believed")
	on("dnp3", "converter retries", "slow 300ms").with(withNeitherKey).meet(t, "", func(t *testing.T, m meeting) {
		m.do(device.Select, 2)
		m.turn("converter stores")
		time.Sleep(2 * device.LongestHold)
		require.EqualValues(t, 2, m.Group())
		require.Nil(t, m.read().Reading, "the old group is believed")
	})
}

func TestASoundRelayWithNeitherKeyIsVouchedFor(t *testing.T) {
	bugtest.Open(t, "it shows as stale")
	on("dnp3").with(withNeitherKey).meet(t, "", func(t *testing.T, m meeting) {
		require.False(t, m.read().Reading == nil || m.unvouched, "it shows as stale")
	})
}
