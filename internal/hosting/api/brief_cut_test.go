package api_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// If a feeder has only just fallen silent, the answer to a fast trip with an id can take 2.5 s, however short its `wait`.
//
//reference:operations Standing orders
func TestACutOfUnderASecondLetsNoEndOvertakeTheNextOrder(t *testing.T) {
	try := func(t *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, between(0, 10*time.Second))
		healing := time.AfterFunc(700*time.Millisecond, c.network.cut(append(c.agents(), c.firstRelays()...)...))
		require.Equal(t, control.NotCertified, c.call("PUT", "/v1/orders/next?wait=200ms", fastTrip).code)
		require.False(t, healing.Stop(), "it was answered before any node could be warned")
		c.without(node.Operator(0), node.Operator(1))
		c.throughout(25*time.Second, "it has left fast trip", c.tripsFast)
	}
	for range 2 { // in one try of four, a long election gives the cut away
		t.Run("cut", func(t *testing.T) { withTwoAPIs(t, try) })
	}
}

// Before an end time restores reclosing, the leader asks the relays' nodes for warnings of an order that should be in force.
// It waits 1 s for one that has just fallen silent, and 5 s if most are silent.
//
//reference:operations Standing orders
func TestAWarningPutsOffTheEndInAZoneThatKeptItsLeader(t *testing.T) {
	for name, times := range map[string][2]time.Duration{"follows on": {10 * time.Second, time.Hour}, "is for later": {time.Hour, 2 * time.Hour}, "is over too": {0, 9 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
				first, next := between(0, 10*time.Second), between(times[0], times[1])
				c.must("PUT", redFlag, first)
				c.without(operator)
				c.sever(c.network, node.Operator(1), c.agents()...)
				require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, next).code)
				time.Sleep(25 * time.Second)
				require.Equal(t, name == "follows on", c.tripsFast())
			})
		})
	}
}

func TestAFullLogTakesTheNextOrderAsOneRunsOut(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster){
		"its nodes forget": func(c *cluster) { c.without(c.firstRelays()...)() },
		"its API is down": func(c *cluster) {
			defer c.without(operator)()
			c.throughout(30*time.Second, "fast trip", c.tripsFast)
		},
	} {
		t.Run(name, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				brief := c.firstFor(20 * time.Second)
				for i := range ledger.MostOrders {
					c.must("PUT", fmt.Sprint("/v1/orders/job-", i, longWait), brief)
				}
				require.Equal(t, control.NotFinished, c.call("PUT", dailyOrder, fastTrip).code)
				meanwhile(c)
				c.throughout(25*time.Second, "fast trip", c.tripsFast)
				require.Len(t, c.standingOrders(), 1)
				require.Equal(t, control.OrderMet, c.standingOrders()[0].State)
			})
		})
	}
}

func TestAFullLogGivesItsOnePlaceToTheOrderThatHasStarted(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, c.firstFor(20*time.Second))
		tomorrow := fmt.Sprintf(`{"at": %q, %s`, time.Now().Add(time.Hour).Format(time.RFC3339), c.firstOnly()[1:])
		for i := range ledger.MostOrders - 1 {
			c.must("PUT", fmt.Sprint("/v1/orders/job-", i, longWait), tomorrow)
		}
		c.call("PUT", "/v1/orders/autumn", between(time.Hour, 2*time.Hour))
		require.Equal(t, control.NotFinished, c.call("PUT", dailyOrder, fastTrip).code)
		c.throughout(25*time.Second, "fast trip", c.tripsFast)
		require.Len(t, c.standingOrders(), ledger.MostOrders+1)
	})
}

func TestAWarningLastsAsLongAsItsOrder(t *testing.T) {
	for name, meanwhile := range map[string]func(c *twoAPIs){
		"a later order is taken": func(c *twoAPIs) {
			c.keyed(0, "later", "PUT", "/v1/orders/later?wait=1s", between(time.Hour, 2*time.Hour))
		},
		"one node restarts late": func(c *twoAPIs) {
			time.Sleep(17 * time.Second)
			c.without(c.firstRelays()[0])()
		},
		"the nodes restart": func(c *twoAPIs) { c.without(c.firstRelays()...)() },
	} {
		t.Run(name, func(t *testing.T) {
			withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
				began, next := time.Now(), between(0, 40*time.Second)
				c.must("PUT", redFlag, between(0, 20*time.Second))
				c.sever(c.network, node.Operator(0), node.Agents(c.plan.Zones[1])...)
				c.sever(c.network, node.Operator(1), c.agents()...)
				require.Equal(t, control.NotCertified, c.call("PUT", dailyOrder, next).code)
				meanwhile(c)
				c.throughout(39*time.Second-time.Since(began), "fast trip", c.tripsFast)
				c.await("the end", c.onLadders)
			})
		})
	}
}

func TestAnAPIThatMissesAKeeperOverridesNoWarning(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, fourFeeders, nil).run()
		c.must("PUT", redFlag, c.firstFor(20*time.Second))
		mend := c.without(slices.Concat(c.agents(), node.Agents(c.plan.Zones[2]), node.Agents(c.plan.Zones[3]))...)
		require.Equal(t, control.NotCertified, c.call("PUT", "/v1/orders/next", c.firstOnly()).code)
		c.without(node.Agents(c.plan.Zones[1])...)
		c.without(operator)()
		mend()
		c.throughout(20*time.Second, "fast trip", c.tripsFast)
	})
}

func TestTheEndOfAMissedOrderMakesALastCallToo(t *testing.T) {
	withTwoAPIs(t, func(_ *testing.T, c *twoAPIs) {
		second := between(0, 30*time.Second)
		c.must("PUT", redFlag, between(0, 8*time.Second))
		c.without(operator)
		c.sever(c.network, node.Operator(1), c.agents()...)
		c.call("PUT", "/v1/orders/second", second)
		time.Sleep(20 * time.Second)
		c.call("PUT", "/v1/orders/third", fastTrip)
		c.throughout(15*time.Second, "fast trip", c.tripsFast)
	})
}

func TestAWarningOfAnOrderThatIsLongOverPutsOffNoEnd(t *testing.T) {
	onFireDay(t, func(_ *testing.T, c *cluster) {
		mend := c.without(c.agents()...)
		c.call("PUT", dailyOrder, fastTrip)
		start := c.without(operator)
		mend()
		time.Sleep(8 * time.Second)
		start()
		c.await("fast trip", c.tripsFast)
		c.must("DELETE", dailyOrder, "")
		for i := range 17 {
			c.call("DELETE", fmt.Sprint("/v1/orders/job-", i), "")
		}
		c.must("PUT", redFlag, between(0, 5*time.Second))
		c.without(operator)
		c.await("the end", c.onLadders)
	})
}

func TestAnAPIThatKnowsOfACancellingOverridesItsOrdersWarning(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := deployedOn(t, n, fourFeeders, nil).run()
		c.must("PUT", redFlag, c.firstFor(15*time.Second))
		c.without(node.Agents(c.plan.Zones[3])...)
		mend := c.without(c.agents()...)
		require.Equal(t, control.NotCertified, c.call("PUT", "/v1/orders/next", c.firstOnly()).code)
		heal := n.cut(c.firstRelays()...)
		require.Equal(t, control.NotCertified, c.call("DELETE", "/v1/orders/next", "").code)
		c.without(operator)()
		heal()
		mend()
		c.await("the end", c.onLadders)
	})
}

func TestAnAPIThatKnowsOnlyAnEarlierCancellingOverridesNoWarning(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, fourFeeders)
		const next = "/v1/orders/next?wait=1s"
		both := fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, %q]}`, c.plan.Zones[0].Name, c.plan.Zones[1].Name)
		c.must("PUT", redFlag, c.firstFor(20*time.Second))
		c.must("PUT", next, both)
		c.sever(c.network, node.Operator(1), node.Agents(c.plan.Zones[1])...)
		for _, zone := range []int{0, 2, 3} {
			c.sever(c.network, node.Operator(0), node.Agents(c.plan.Zones[zone])...)
		}
		require.Equal(t, control.NotCertified, c.keyed(1, "end", "DELETE", next, ""))
		time.Sleep(3 * time.Second)
		require.Equal(t, control.NotCertified, c.keyed(0, "again", "PUT", next, both))
		c.throughout(32*time.Second, "fast trip", c.tripsFast)
	})
}

func TestACancellingThatAZoneNeverHadOverridesNoLaterWarning(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, fourFeeders)
		const next = "/v1/orders/next?wait=1s"
		both := fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, %q]}`, c.plan.Zones[0].Name, c.plan.Zones[1].Name)
		c.must("PUT", redFlag, c.firstFor(25*time.Second))
		mend := c.without(c.agents()...)
		time.Sleep(2 * time.Second)
		require.Equal(t, control.NotCertified, c.keyed(0, "give", "PUT", next, both))
		time.Sleep(2 * time.Second)
		c.sever(c.network, node.Operator(1), node.Agents(c.plan.Zones[1])...)
		for _, zone := range []int{0, 2, 3} {
			c.sever(c.network, node.Operator(0), node.Agents(c.plan.Zones[zone])...)
		}
		require.Equal(t, control.NotCertified, c.keyed(1, "end", "DELETE", next, ""))
		time.Sleep(3 * time.Second)
		mend()
		time.Sleep(2 * time.Second)
		require.Equal(t, control.NotCertified, c.keyed(0, "again", "PUT", next, both))
		time.Sleep(30 * time.Second)
		require.True(t, c.tripsFast(), "it has left fast trip")
	})
}
