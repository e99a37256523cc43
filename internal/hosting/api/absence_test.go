package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// inEachLayout is inBubble with a process for each node, and with one for each machine.
func inEachLayout(t *testing.T, test func(*testing.T, host.World)) {
	t.Parallel()
	t.Run("a process each", func(t *testing.T) { inBubble(t, test) })
	t.Run("served", func(t *testing.T) { inBubble(t, func(t *testing.T, w host.World) { test(t, served{w}) }) })
}

func (c *cluster) shownOut() (out []node.ID) {
	for _, a := range decoded[control.Zone](c, "GET", c.zone, "").Agents {
		if a.Out {
			out = append(out, a.Node)
		}
	}
	return out
}

func TestAnAgentThatIsOutIsShownAndHoldsNoRestartUp(t *testing.T) {
	inEachLayout(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		dead := c.leader()
		c.stops[dead]()
		time.Sleep(28 * time.Second)
		require.Empty(t, c.shownOut())
		time.Sleep(4 * time.Second)
		require.Equal(t, []node.ID{dead}, c.shownOut())

		for _, id := range slices.DeleteFunc(c.agents(), func(id node.ID) bool { return id == dead }) {
			c.stops[id]()
			time.Sleep(10 * time.Second)
			c.start(id)
			c.must("PUT", c.zone+"/hold?wait=2s&id="+id.String(), "")
		}
		c.start(dead)
		time.Sleep(time.Second)
		require.Empty(t, c.shownOut())
	})
}
