package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
)

func TestAnAnswerThatMayOnlyBeQueueingIsWaitedFor(t *testing.T) {
	const asked node.Time = time.Hour
	const patience = 30 * time.Millisecond
	owed, alarm := new(peer.Contact), new(node.Alarm)
	owed.Asked(asked, patience, false, alarm)
	require.True(t, owed.Overdue(asked+patience, (&leases{tenure: &tenure{pace: pace.New(0, 0)}}).queued(), alarm))
	queued := pace.New(0, 0)
	for range 100 {
		queued.Answered(&link.Message{Trip: time.Second, Queued: time.Second})
	}
	for _, le := range []*leases{{tenure: &tenure{pace: queued}}, {tenure: &tenure{pace: pace.New(0, 0)}, owing: 40}} {
		require.False(t, owed.Overdue(asked+100*time.Millisecond, le.queued(), alarm))
		require.True(t, owed.Overdue(asked+500*time.Millisecond, le.queued(), alarm))
	}
}
