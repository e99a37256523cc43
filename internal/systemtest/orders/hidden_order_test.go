package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A feeder that is found in an island's or a tie's mode keeps a fast trip that was ordered with no id, if the API or a surviving disk has that.
func TestAFastTripOutlastsALogThatIsLostInAnIsland(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		name := c.SwitchOf(plan.Island)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Must("PUT", "/v1/islands/"+name+rig.LongWait+"&already=true", "")
		c.AwaitGroups(c.InMode(name))
		head := c.Without(node.Relay(0, 0))
		c.LoseLog(0)
		c.Call("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		c.Without(c.Leader())()
		head()
		time.Sleep(10 * time.Second)
		require.Equal(t, plan.FastTrip, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").OrderedMode)
		c.Must("DELETE", "/v1/islands/"+name+rig.LongWait, "")
		c.Await("fast trip", c.TripsFast)
	})
}
