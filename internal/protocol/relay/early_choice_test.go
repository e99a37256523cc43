package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestAPersonsGroupThatMayBeAheadOfItsSettingsIsUnknown(t *testing.T) {
	p := leasedPuppet(0)
	for step := range 7 {
		p.read(p.now)
		p.hear(device.Reading{Group: 2, Early: true, Local: step < 3})
		require.True(t, p.local() && p.settled(), "the zone hears of the person throughout")
		require.Equal(t, step > 4, p.readable && p.Group == 2, step)
		require.False(t, step > 0 && p.readable && p.Group != 2, step)
		p.now += 11 * ms
	}
}
