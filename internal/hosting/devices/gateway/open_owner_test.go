package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// ownerOvertakes has an owner write a limit before a restarted node has read its first back.
func ownerOvertakes(t *testing.T, before, first plan.Level, percent uint16) {
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(before))
		m.restart()
		go m.write(first)
		require.Eventually(t, m.unread.Load, time.Minute, time.Millisecond)
		m.set(map[int]uint16{atLimit: percent})
		time.Sleep(30 * time.Second)
		require.Equal(t, percent, m.limit(), "the node's timer has ended it")
	})
}

func TestAnOwnersLimitJustAfterALifesFirstWriteLasts(t *testing.T) {
	ownerOvertakes(t, 1, 1, 20)
	ownerOvertakes(t, 1, 2, 50)
}

// An inverter that goes no lower than 40% would show the same.
func TestAnOwnersLimitJustAfterTheLowestYetLasts(t *testing.T) {
	bugtest.Open(t, "the node's timer has ended it")
	ownerOvertakes(t, 2, 1, 40)
}
