package check

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASiteThatKeepsRestartingKeepsItsOrderInBoundedMemory(t *testing.T) {
	s := newSite(&part{Checker: new(Checker)}, nil)
	stalled := &link{logged: s.serial(1, 7)}
	s.links = []*link{stalled}
	for boot := uint64(2); boot < 20*keptBoots; boot++ {
		require.Greater(t, s.serial(boot, 1), s.serial(boot-1, 9))
		require.LessOrEqual(t, len(s.boots), 2*keptBoots)
	}
	require.Equal(t, stalled.logged, s.serial(1, 7))
}
