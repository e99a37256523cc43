package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// ownerOvertakes has an owner write a limit before a restarted node has read its first back. The limit is at left 30 s later.
func ownerOvertakes(t *testing.T, before, first plan.Level, percent, left uint16) {
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(before))
		m.restart()
		go m.write(first)
		require.Eventually(t, m.unread.Load, time.Minute, time.Millisecond)
		m.set(map[int]uint16{atLimit: percent})
		time.Sleep(30 * time.Second)
		require.Equal(t, left, m.limit())
	})
}

func TestAnOwnersLimitJustAfterALifesFirstWriteLasts(t *testing.T) {
	ownerOvertakes(t, 1, 1, 20, 20)
	ownerOvertakes(t, 1, 2, 50, 50)
}

// An inverter that goes no lower than 40% would show the same, and must not be held there for good.
func TestALimitThatMayBeTheInvertersOwnFloorEnds(t *testing.T) {
	ownerOvertakes(t, 2, 1, 40, 100)
}
