package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

func TestASiteRecantsAsSoonAsItsInverterIsCalledSilent(t *testing.T) {
	p, _ := limitedSlowly()
	require.EqualValues(t, 1, p.w.counted())
	p.machine.(*site.Site).Silent(p.w.now)
	p.due = 0
	p.w.run(100 * tick)
	require.EqualValues(t, 2, p.w.counted())
}
