package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *cluster) firstRelays() (ids []node.ID) {
	for r := range c.plan.Zones[0].Relays {
		ids = append(ids, node.Relay(0, r))
	}
	return ids
}

// An API that cannot give a feeder a fast trip warns its relays' nodes. So 10 s after a time with no leader, an order needs
// no API to end if half of those nodes ran throughout, and none was warned. If the APIs were
// lost during that time, the order is overdue until one is back.
//
//reference:operations Standing orders
func TestAZoneThatWasCutOffAlreadyEndsItsOrderAfterALongGap(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 30*time.Second))
		c.without(operator)
		time.Sleep(2 * time.Second)
		mend := c.without(c.agents()...)
		time.Sleep(15 * time.Second)
		mend()
		c.await("the end", c.onLadders)
	})
}

func TestAnOutageThatNoWarningGotThroughLetsNoOrderEnd(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		defer c.watchReclosing()()
		mend, heal := c.without(c.agents()...), c.network.cut(c.firstRelays()...)
		require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, fastTrip).code)
		c.without(node.Operator(0), node.Operator(1))
		time.Sleep(3 * time.Second)
		heal()
		mend()
		time.Sleep(20 * time.Second)
	})
}

func TestAnOrderWithAShortWaitLeavesItsWarningToo(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		defer c.watchReclosing()()
		mend := c.without(c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", "/v1/orders/next?wait=200ms", fastTrip).code)
		c.without(node.Agents(c.plan.Zones[1])...)
		c.without(operator)()
		mend()
		time.Sleep(20 * time.Second)
	})
}

func TestAWarningOutlastsTheEpochsOfAZoneThatIsCutOff(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, between(0, 20*time.Second))
		defer c.watchReclosing()()
		c.without(operator)
		c.sever(c.network, node.Operator(1), c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, fastTrip).code)
		time.Sleep(5 * time.Second)
		c.without(c.agents()...)()
		time.Sleep(20 * time.Second)
	})
}

func TestACancellingSpendsItsOrdersWarning(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 30*time.Second))
		mend := c.without(c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, fastTrip).code)
		require.Equal(t, control.NotCertified, c.call("DELETE", dailyOrder, "").code)
		mend()
		time.Sleep(5 * time.Second)
		c.without(operator)
		time.Sleep(3 * time.Second)
		c.without(c.agents()...)()
		c.await("the end", c.onLadders)
	})
}

func TestAWarningIsSpentOnceItsOrderHasBeenPassedOn(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		mend := c.without(c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", redFlag, between(0, 20*time.Second)).code)
		mend()
		c.await("fast trip", c.tripsFast)
		c.without(node.Agents(c.plan.Zones[1])...)
		for range 2 {
			c.without(c.agents()...)()
			time.Sleep(5 * time.Second)
		}
		c.await("the end", c.onLadders)
	})
}

func TestNodesThatHaveForgottenAWarningLetNoOrderEnd(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		defer c.watchReclosing()()
		mend := c.without(c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, fastTrip).code)
		c.without(node.Agents(c.plan.Zones[1])...)
		c.without(append(c.firstRelays(), operator)...)()
		mend()
		time.Sleep(5 * time.Second)
		c.without(c.agents()...)() // they do run through this gap
		time.Sleep(25 * time.Second)
	})
}

func TestABriefGapThatNoWarningReachedLetsNoOrderEnd(t *testing.T) {
	withTwoAPIs(t, func(_ *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		c.without(operator)
		c.sever(c.network, node.Operator(1), append(c.agents(), c.firstRelays()...)...)
		c.without(c.agents()...)()
		c.call("PUT", dailyOrder, fastTrip)
		c.throughout(20*time.Second, "fast trip", c.tripsFast)
	})
}
