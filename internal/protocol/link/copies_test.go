package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The lower copy starts second, and is allowed a write before the higher is heard again.
func TestACopyThatIsBeingLeftIsSentNothing(t *testing.T) {
	id := node.Relay(0, 0)
	agent, higher, lower := newEnd(node.Agent(0, 0), 1), newEnd(id, 9), newEnd(id, 5)
	greet(0, higher, agent)
	greet(time.Second, lower, agent)
	grant := func(now node.Time) (toHigher, toLower []string) {
		agent.NoteWrites(now, id, now+5*time.Second)
		agent.Send(now, id, text("move"))
		sent := agent.take()
		toHigher, toLower = higher.bodies(now, sent), lower.bodies(now, sent)
		agent.bodies(now, append(higher.take(), lower.take()...))
		return toHigher, toLower
	}
	_, toLower := grant(2 * time.Second)
	require.Equal(t, []string{"move"}, toLower)
	for now := 3 * time.Second; now <= 8*time.Second; now += time.Second {
		toHigher, toLower := grant(now)
		require.Empty(t, append(toHigher, toLower...), now)
	}
	toHigher, toLower := grant(9 * time.Second)
	require.Equal(t, []string{"move"}, toHigher)
	require.Empty(t, toLower)
}
