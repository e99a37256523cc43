package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

func TestAStayBeginsAnewAfterAnOutageInWhichAPersonMovedTheRelay(t *testing.T) {
	w := newWatcher()
	w.readAfter(time.Second, 3)
	w.readAfter(time.Second, 3)
	lastRead := w.now
	w.hearEvents(device.Answer{Events: device.Events{Visited: true, Groups: device.GroupsOf(2, 3), Last: 3}})
	w.readAfter(time.Minute, 3)
	require.Greater(t, w.present.since, lastRead, "it spans their visit")
}
