package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestAnOwnersLimitJustAfterALifesFirstWriteLasts(t *testing.T) {
	bugtest.Open(t, "the node's timer has ended it")
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(1))
		m.restart()
		go m.write(1)
		require.Eventually(t, m.unread.Load, time.Minute, time.Millisecond)
		m.set(map[int]uint16{atLimit: 20})
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 20, m.limit(), "the node's timer has ended it")
	})
}
