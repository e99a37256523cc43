package orders_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// If a feeder has only just fallen silent, the answer to a fast trip with an id can take 2.5 s, however short its `wait`.
func TestACutOfUnderASecondLetsNoEndOvertakeTheNextOrder(t *testing.T) {
	try := func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, rig.Between(0, 10*time.Second))
		healing := time.AfterFunc(700*time.Millisecond, c.Network.Cut(append(c.Agents(), firstRelays(c.Cluster)...)...))
		require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/next?wait=200ms", rig.FastTrip).Code)
		require.False(t, healing.Stop(), "it was answered before any node could be warned")
		c.Without(node.Operator(0), node.Operator(1))
		c.Throughout(25*time.Second, "it has left fast trip", c.TripsFast)
	}
	for range 2 { // in one try of four, a long election gives the cut away
		t.Run("cut", func(t *testing.T) { rig.WithTwoAPIs(t, try) })
	}
}

// Before an end time restores reclosing, the leader asks the relays' nodes for warnings of an order that should be in force.
// It waits 1 s for one that has just fallen silent, and 5 s if most are silent.
func TestAWarningPutsOffTheEndInAZoneThatKeptItsLeader(t *testing.T) {
	for name, times := range map[string][2]time.Duration{"follows on": {10 * time.Second, time.Hour}, "is for later": {time.Hour, 2 * time.Hour}, "is over too": {0, 9 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				first, next := rig.Between(0, 10*time.Second), rig.Between(times[0], times[1])
				c.Must("PUT", rig.RedFlag, first)
				c.Without(rig.Operator)
				c.Sever(c.Network, node.Operator(1), c.Agents()...)
				require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, next).Code)
				time.Sleep(25 * time.Second)
				require.Equal(t, name == "follows on", c.TripsFast())
			})
		})
	}
}

func TestAFullLogTakesTheNextOrderAsOneRunsOut(t *testing.T) {
	for name, meanwhile := range map[string]func(c *rig.Cluster){
		"its nodes forget": func(c *rig.Cluster) { c.Without(firstRelays(c)...)() },
		"its API is down": func(c *rig.Cluster) {
			defer c.Without(rig.Operator)()
			c.Throughout(30*time.Second, "fast trip", c.TripsFast)
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				brief := c.FirstFor(20 * time.Second)
				for i := range ledger.MostOrders {
					c.Must("PUT", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), brief)
				}
				require.Equal(t, reply.NotFinished, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
				meanwhile(c)
				c.Throughout(25*time.Second, "fast trip", c.TripsFast)
				require.Len(t, c.StandingOrders(), 1)
				require.Equal(t, describe.OrderMet, c.StandingOrders()[0].State)
			})
		})
	}
}

func TestAFullLogGivesItsOnePlaceToTheOrderThatHasStarted(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, c.FirstFor(20*time.Second))
		tomorrow := fmt.Sprintf(`{"at": %q, %s`, time.Now().Add(time.Hour).Format(time.RFC3339), c.FirstOnly()[1:])
		for i := range ledger.MostOrders - 1 {
			c.Must("PUT", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), tomorrow)
		}
		c.Call("PUT", "/v1/orders/autumn", rig.Between(time.Hour, 2*time.Hour))
		require.Equal(t, reply.NotFinished, c.Call("PUT", rig.DailyOrder, rig.FastTrip).Code)
		c.Throughout(25*time.Second, "fast trip", c.TripsFast)
		require.Len(t, c.StandingOrders(), ledger.MostOrders+1)
	})
}

func TestAWarningLastsAsLongAsItsOrder(t *testing.T) {
	for name, meanwhile := range map[string]func(c *rig.TwoAPIs){
		"a later order is taken": func(c *rig.TwoAPIs) {
			c.Keyed(0, "later", "PUT", "/v1/orders/later?wait=1s", rig.Between(time.Hour, 2*time.Hour))
		},
		"one node restarts late": func(c *rig.TwoAPIs) {
			time.Sleep(17 * time.Second)
			c.Without(firstRelays(c.Cluster)[0])()
		},
		"the nodes restart": func(c *rig.TwoAPIs) { c.Without(firstRelays(c.Cluster)...)() },
	} {
		t.Run(name, func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				began, next := time.Now(), rig.Between(0, 40*time.Second)
				c.Must("PUT", rig.RedFlag, rig.Between(0, 20*time.Second))
				c.Sever(c.Network, node.Operator(0), node.Agents(c.Plan.Zones[1])...)
				c.Sever(c.Network, node.Operator(1), c.Agents()...)
				require.Equal(t, reply.NotCertified, c.Call("PUT", rig.DailyOrder, next).Code)
				meanwhile(c)
				c.Throughout(39*time.Second-time.Since(began), "fast trip", c.TripsFast)
				c.Await("the end", c.OnLadders)
			})
		})
	}
}

func TestAnAPIThatMissesAKeeperOverridesNoWarning(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.FourFeeders, nil).Run()
		c.Must("PUT", rig.RedFlag, c.FirstFor(20*time.Second))
		mend := c.Without(slices.Concat(c.Agents(), node.Agents(c.Plan.Zones[2]), node.Agents(c.Plan.Zones[3]))...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/next", c.FirstOnly()).Code)
		c.Without(node.Agents(c.Plan.Zones[1])...)
		c.Without(rig.Operator)()
		mend()
		c.Throughout(20*time.Second, "fast trip", c.TripsFast)
	})
}

func TestTheEndOfAMissedOrderMakesALastCallToo(t *testing.T) {
	rig.WithTwoAPIs(t, func(_ *testing.T, c *rig.TwoAPIs) {
		second := rig.Between(0, 30*time.Second)
		c.Must("PUT", rig.RedFlag, rig.Between(0, 8*time.Second))
		c.Without(rig.Operator)
		c.Sever(c.Network, node.Operator(1), c.Agents()...)
		c.Call("PUT", "/v1/orders/second", second)
		time.Sleep(20 * time.Second)
		c.Call("PUT", "/v1/orders/third", rig.FastTrip)
		c.Throughout(15*time.Second, "fast trip", c.TripsFast)
	})
}

func TestAWarningOfAnOrderThatIsLongOverPutsOffNoEnd(t *testing.T) {
	rig.OnFireDay(t, func(_ *testing.T, c *rig.Cluster) {
		mend := c.Without(c.Agents()...)
		c.Call("PUT", rig.DailyOrder, rig.FastTrip)
		start := c.Without(rig.Operator)
		mend()
		time.Sleep(8 * time.Second)
		start()
		c.Await("fast trip", c.TripsFast)
		c.Must("DELETE", rig.DailyOrder, "")
		for i := range 17 {
			c.Call("DELETE", fmt.Sprint("/v1/orders/job-", i), "")
		}
		c.Must("PUT", rig.RedFlag, rig.Between(0, 5*time.Second))
		c.Without(rig.Operator)
		c.Await("the end", c.OnLadders)
	})
}

func TestAnAPIThatKnowsOfACancellingOverridesItsOrdersWarning(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.DeployedOn(t, n, rig.FourFeeders, nil).Run()
		c.Must("PUT", rig.RedFlag, c.FirstFor(15*time.Second))
		c.Without(node.Agents(c.Plan.Zones[3])...)
		mend := c.Without(c.Agents()...)
		require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/next", c.FirstOnly()).Code)
		heal := n.Cut(firstRelays(c)...)
		require.Equal(t, reply.NotCertified, c.Call("DELETE", "/v1/orders/next", "").Code)
		c.Without(rig.Operator)()
		heal()
		mend()
		c.Await("the end", c.OnLadders)
	})
}

func TestAnAPIThatKnowsOnlyAnEarlierCancellingOverridesNoWarning(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.FourFeeders)
		const next = "/v1/orders/next?wait=1s"
		both := fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, %q]}`, c.Plan.Zones[0].Name, c.Plan.Zones[1].Name)
		c.Must("PUT", rig.RedFlag, c.FirstFor(20*time.Second))
		c.Must("PUT", next, both)
		c.Sever(c.Network, node.Operator(1), node.Agents(c.Plan.Zones[1])...)
		for _, zone := range []int{0, 2, 3} {
			c.Sever(c.Network, node.Operator(0), node.Agents(c.Plan.Zones[zone])...)
		}
		require.Equal(t, reply.NotCertified, c.Keyed(1, "end", "DELETE", next, ""))
		time.Sleep(3 * time.Second)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "again", "PUT", next, both))
		c.Throughout(32*time.Second, "fast trip", c.TripsFast)
	})
}

func TestACancellingThatAZoneNeverHadOverridesNoLaterWarning(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.FourFeeders)
		const next = "/v1/orders/next?wait=1s"
		both := fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q, %q]}`, c.Plan.Zones[0].Name, c.Plan.Zones[1].Name)
		c.Must("PUT", rig.RedFlag, c.FirstFor(25*time.Second))
		mend := c.Without(c.Agents()...)
		time.Sleep(2 * time.Second)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "give", "PUT", next, both))
		time.Sleep(2 * time.Second)
		c.Sever(c.Network, node.Operator(1), node.Agents(c.Plan.Zones[1])...)
		for _, zone := range []int{0, 2, 3} {
			c.Sever(c.Network, node.Operator(0), node.Agents(c.Plan.Zones[zone])...)
		}
		require.Equal(t, reply.NotCertified, c.Keyed(1, "end", "DELETE", next, ""))
		time.Sleep(3 * time.Second)
		mend()
		time.Sleep(2 * time.Second)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "again", "PUT", next, both))
		time.Sleep(30 * time.Second)
		require.True(t, c.TripsFast(), "it has left fast trip")
	})
}
