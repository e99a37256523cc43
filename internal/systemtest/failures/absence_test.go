package failures_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func shownOut(c *rig.Cluster) (out []node.ID) {
	for _, a := range rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Agents {
		if a.Out {
			out = append(out, a.Node)
		}
	}
	return out
}

func TestAnAgentThatIsOutIsShownAndHoldsNoRestartUp(t *testing.T) {
	rig.InEachLayout(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		dead := c.Leader()
		c.Stops[dead]()
		time.Sleep(28 * time.Second)
		require.Empty(t, shownOut(c))
		time.Sleep(4 * time.Second)
		require.Equal(t, []node.ID{dead}, shownOut(c))

		for _, id := range slices.DeleteFunc(c.Agents(), func(id node.ID) bool { return id == dead }) {
			c.Stops[id]()
			time.Sleep(10 * time.Second)
			c.Start(id)
			c.Must("PUT", c.Zone+"/hold?wait=2s&id="+id.String(), "")
		}
		c.Start(dead)
		time.Sleep(time.Second)
		require.Empty(t, shownOut(c))
	})
}
