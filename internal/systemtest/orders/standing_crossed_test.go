package orders_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var crossedSeeds = flag.Int("crossed.seeds", 3, "how many random runs of orders and cancellings at two APIs to play")

// crossings gives and cancels one order at either API, while each API and each zone may be out of reach.
type crossings struct {
	*rig.TwoAPIs
	random *rand.Rand
	// mends has what ends the failure of each API, and then of each zone.
	mends [4]func()
	// due is the mode that the last request calls for, if that was confirmed.
	due string
	// inVain says that a cancelling has failed since the last request that was confirmed.
	inVain bool
}

func (c *crossings) toggle(i int) {
	switch mend := c.mends[i]; {
	case mend != nil:
		mend()
		c.mends[i] = nil
	case i < len(c.Urls):
		c.mends[i] = c.Network.Cut(node.Operator(i))
	default:
		c.mends[i] = c.Without(node.Agent(i-len(c.Urls), 0), node.Agent(i-len(c.Urls), 1))
	}
	c.T.Log("failure", i, "stands:", c.mends[i] != nil)
}

func (c *crossings) step() {
	requests := map[string]rig.Order{plan.FastTrip: {Method: "PUT", Path: rig.RedFlag, Body: map[string]string{"mode": plan.FastTrip}}, plan.Normal: cancelRedFlag}
	at, mode := c.random.IntN(2), []string{plan.FastTrip, plan.Normal}[c.random.IntN(2)]
	switch draw := c.random.IntN(10); {
	case draw < 2:
		c.toggle(c.random.IntN(len(c.mends)))
	case draw == 2:
		c.mendAll()
	case draw == 3:
		c.T.Log("restart of API", at)
		reboot(c.TwoAPIs, node.Operator(at))
	case draw == 4:
		giving := requests[plan.FastTrip].Meanwhile(c.Client(c.Urls[at]))
		cancelling := cancelRedFlag.Through(c.Client(c.Urls[1-at]))
		c.T.Log("both at once:", cancelling, <-giving)
		c.due, c.inVain = "", cancelling != ""
	default:
		code := requests[mode].Through(c.Client(c.Urls[at]))
		c.T.Log(mode, "at API", at, code)
		c.due = map[reply.Code]string{"": mode}[code]
		c.inVain = code != "" && (c.inVain || mode == plan.Normal)
	}
	time.Sleep(time.Duration(c.random.IntN(3)) * 1500 * time.Millisecond)
}

func (c *crossings) mendAll() {
	for i, mend := range c.mends {
		if mend != nil {
			c.toggle(i)
		}
	}
}

func (c *crossings) requireAgreement() {
	mode := *c.Shown().Mode
	require.Contains(c.T, []string{"", mode}, c.due, "the last request was confirmed")
	require.Equal(c.T, mode == plan.FastTrip, c.TripsFast())
	for _, c.URL = range c.Urls {
		require.Equal(c.T, mode, *rig.Decoded[describe.Zone](c.Cluster, "GET", "/v1/zones/F2", "").Mode)
		orders := c.StandingOrders()
		require.Equal(c.T, mode == plan.FastTrip, len(orders) > 0)
		for _, order := range orders {
			alarmed := c.inVain && order.State == describe.OrderOverdue && strings.Contains(order.Unmet[0].Why, "its cancelling failed")
			require.True(c.T, alarmed || order.State == describe.OrderMet, "%+v", order)
		}
	}
}

func TestOrdersAndCancellingsThatCrossEndAsTheLastConfirmedOneSays(t *testing.T) {
	for seed := range sweeptest.Size(*crossedSeeds, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := &crossings{TwoAPIs: rig.RunningTwo(t, w, rig.WithModes), random: rand.New(rand.NewPCG(uint64(seed), 0))}
				for range 3 {
					for range 8 {
						c.step()
					}
					c.mendAll()
					time.Sleep(20 * time.Second)
					c.requireAgreement()
				}
			})
		})
	}
}
