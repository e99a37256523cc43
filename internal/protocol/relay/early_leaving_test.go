package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestAGroupThatARelayIsSeenToLeaveIsNotVouchedFor(t *testing.T) {
	p := leasedPuppet(0)
	for range 2 {
		p.read(p.now)
		p.hear(device.Reading{Group: 2, Early: true})
		p.now += 11 * ms
	}
	require.False(t, p.readable && p.Group == 1, "the old group still stands")
}
