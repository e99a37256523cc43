package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A feeder that is found in an island's or a tie's mode keeps a fast trip that was ordered with no id, if the API or a surviving disk has that.
//
//reference:operations Beginning a zone
func TestAFastTripOutlastsALogThatIsLostInAnIsland(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		name := c.switchOf(plan.Island)
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.must("PUT", "/v1/islands/"+name+longWait+"&already=true", "")
		c.awaitGroups(c.inMode(name))
		head := c.without(node.Relay(0, 0))
		c.loseLog(0)
		c.call("PUT", "/v1/begin"+longWait, `{"all": true}`)
		c.without(c.leader())()
		head()
		time.Sleep(10 * time.Second)
		require.Equal(t, plan.FastTrip, *decoded[control.Zone](c, "GET", c.zone, "").OrderedMode)
		c.must("DELETE", "/v1/islands/"+name+longWait, "")
		c.await("fast trip", c.tripsFast)
	})
}
