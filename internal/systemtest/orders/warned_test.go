package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func firstRelays(c *rig.Cluster) (ids []node.ID) {
	for r := range c.Plan.Zones[0].Relays {
		ids = append(ids, node.Relay(0, r))
	}
	return ids
}

// An API that cannot give a feeder a fast trip warns its relays' nodes. So 10 s after a time with no leader, an order needs
// no API to end if half of those nodes ran throughout, and none was warned. If the APIs were
// lost during that time, the order is overdue until one is back.
func TestAZoneThatWasCutOffAlreadyEndsItsOrderAfterALongGap(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 30*time.Second))
		c.Without(rig.Operator)
		time.Sleep(2 * time.Second)
		mend := c.Without(c.Agents()...)
		time.Sleep(15 * time.Second)
		mend()
		c.Await("the end", c.OnLadders)
	})
}

func TestAnOutageThatNoWarningGotThroughLetsNoOrderEnd(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		defer c.WatchReclosing()()
		mend, heal := c.Without(c.Agents()...), c.Network.Cut(firstRelays(c.Cluster)...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		c.Without(node.Operator(0), node.Operator(1))
		time.Sleep(3 * time.Second)
		heal()
		mend()
		time.Sleep(20 * time.Second)
	})
}

func TestAnOrderWithAShortWaitLeavesItsWarningToo(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		defer c.WatchReclosing()()
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/next?wait=200ms", rig.FastTrip).Code)
		c.Without(node.Agents(c.Plan.Zones[1])...)
		c.Without(rig.Operator)()
		mend()
		time.Sleep(20 * time.Second)
	})
}

func TestAWarningOutlastsTheEpochsOfAZoneThatIsCutOff(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 20*time.Second))
		defer c.WatchReclosing()()
		c.Without(rig.Operator)
		c.Sever(c.Network, node.Operator(1), c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		time.Sleep(5 * time.Second)
		c.Without(c.Agents()...)()
		time.Sleep(20 * time.Second)
	})
}

func TestACancellingSpendsItsOrdersWarning(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 30*time.Second))
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		require.Equal(t, reply.NotCertified, c.Call("DELETE", rig.DailyOrder, "").Code)
		mend()
		time.Sleep(5 * time.Second)
		c.Without(rig.Operator)
		time.Sleep(3 * time.Second)
		c.Without(c.Agents()...)()
		c.Await("the end", c.OnLadders)
	})
}

func TestAWarningIsSpentOnceItsOrderHasBeenPassedOn(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.RedFlag, rig.Between(0, 20*time.Second)).Code)
		mend()
		c.Await("fast trip", c.TripsFast)
		c.Without(node.Agents(c.Plan.Zones[1])...)
		for range 2 {
			c.Without(c.Agents()...)()
			time.Sleep(5 * time.Second)
		}
		c.Await("the end", c.OnLadders)
	})
}

func TestNodesThatHaveForgottenAWarningLetNoOrderEnd(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		defer c.WatchReclosing()()
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		c.Without(node.Agents(c.Plan.Zones[1])...)
		c.Without(append(firstRelays(c), rig.Operator)...)()
		mend()
		time.Sleep(5 * time.Second)
		c.Without(c.Agents()...)() // they do run through this gap
		time.Sleep(25 * time.Second)
	})
}

func TestABriefGapThatNoWarningReachedLetsNoOrderEnd(t *testing.T) {
	rig.WithTwoAPIs(t, func(_ *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		c.Without(rig.Operator)
		c.Sever(c.Network, node.Operator(1), append(c.Agents(), firstRelays(c.Cluster)...)...)
		c.Without(c.Agents()...)()
		c.Call("PUT", rig.DailyOrder, rig.FastTrip)
		c.Throughout(20*time.Second, "fast trip", c.TripsFast)
	})
}
