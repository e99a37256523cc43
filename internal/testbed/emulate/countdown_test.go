package emulate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func TestARestartKnowsItsLimitThoughTheCountdownReadsZero(t *testing.T) {
	inVirtualTime(t, func(t *testing.T, n network) {
		bench, memory := newInverter(t, n, emulate.Series700, emulate.NoCountdown), node.NewMemory(nil, false, nil)
		p := governWith(t, n, bench, bench.Device(), memory)
		p.hears("it is read", func(device.SiteReading) bool { return true })
		p.sets(1, device.UsualRevert, 250)
		p.stop()
		p = governWith(t, n, bench, bench.Device(), memory)
		p.hears("it is read again", func(device.SiteReading) bool { return true })
		require.False(t, p.last.Load().Local)
	})
}
