package record_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The next leader hears of the same stay, and must allow for the drift of a clock over all of it.
func TestAnElectionChangesNoAnswerAboutAnEarlierTime(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Must("PUT", c.Zone+"/hold?by=crew", "")
		time.Sleep(10 * time.Second)
		c.Without(node.Relay(0, 0))()
		then := rig.Amid()
		before := c.Recorded(then)
		require.Empty(t, before.Doubt)
		c.Depose()
		time.Sleep(10 * time.Second)
		require.Equal(t, before, c.Recorded(then))
	})
}
