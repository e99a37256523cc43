package relays_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAPassThatComesBackIsSeenThoughAnOrderForItIsUnanswered(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		restore := c.Snapshot()
		c.Must("DELETE", c.Relay+"/pass"+rig.LongWait, "")
		c.Restart(rig.Operator)
		c.Leader()
		heal := n.Cut(rig.Operator)
		config := c.Nodes[node.Relay(0, 0)].Node.Config
		// It is for other settings, and never reaches an agent.
		lost := c.Call("PUT", "/v1/relays/"+url.PathEscape(config.Name)+"/pass?wait=1s", fmt.Sprintf(`{"digest": "%016x"}`, config.Pass()+2))
		require.Equal(t, reply.NotCertified, lost.Code)
		c.PutBackUnseen(n, restore)
		heal()
		time.Sleep(20 * time.Second)
		require.Empty(t, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Pass, "the pass has come back")
		require.True(t, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held)
	})
}
