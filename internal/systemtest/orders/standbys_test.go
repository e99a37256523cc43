package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A standby that was not warned would vouch that no order was missed, and its feeder would reclose again.
func TestAStandbyIsWarnedOfAnOrderThatItsZoneHasMissed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.WithStandbys(t, w)
		c.HandOver()
		c.StopMachine("yard")
		c.Must("PUT", rig.RedFlag, rig.Between(0, 20*time.Second))
		defer c.WatchReclosing()()
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/next?wait=200ms", rig.FastTrip).Code)
		c.Without(node.Agents(c.Plan.Zones[1])...)
		c.Without(rig.Operator)() // and so forgets the order
		mend()
		time.Sleep(40 * time.Second)
	})
}

func TestARelayIsShownOnTheMachineThatServesIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.WithStandbys(t, w)
		machine := func() string { return rig.Decoded[describe.Zone](c.Cluster, "GET", c.Zone, "").Relays[0].Machine }
		first := machine()
		c.HandOver()
		require.NotContains(t, []string{first, ""}, machine())
	})
}
