package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
)

func TestAnAnswerThatMayOnlyBeQueueingIsWaitedFor(t *testing.T) {
	const asked node.Time = time.Hour
	owed := &contact{awaited: true, retries: 1, lastAsked: asked, retryAt: asked + 30*time.Millisecond}
	require.True(t, (&leader{pace: pace.New(0)}).overdue(owed.retryAt, owed))
	queued := pace.New(0)
	for range 100 {
		queued.Answered(&link.Message{Trip: time.Second, Queued: time.Second})
	}
	for _, l := range []*leader{{pace: queued}, {pace: pace.New(0), owing: 40}} {
		require.False(t, l.overdue(asked+100*time.Millisecond, owed))
		require.True(t, l.overdue(asked+longestRetry, owed))
	}
}
