package api_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The first feeder can supply the second from fast trip, and has no groups left to be fed.
const givenInFire, takenInFire = "/v1/transfers/F2-to-F1" + longWait, "/v1/transfers/F1-to-F2" + longWait

// watchReclosing fails the test if any device but a tie's recloses, until it is stopped.
func (c *cluster) watchReclosing() (stop func()) {
	var watcher sync.WaitGroup
	done := make(chan struct{})
	watcher.Go(func() {
		for {
			for id, device := range c.relays {
				relay := &c.plan.Zones[id.Zone()].Relays[id.Index()]
				assert.True(c.t, relay.OnTie || !relay.Settings(device.Group()).Recloses(), relay.Name)
			}
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
		}
	})
	return sync.OnceFunc(func() { close(done); watcher.Wait() })
}

func (c *cluster) switchesAreHome() {
	for _, site := range c.plan.Sites {
		if site.Transfer {
			c.call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?already=true", "")
		}
	}
}

func TestATieWorksUnderAStandingOrderAndNoDeviceRecloses(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		c.must("PUT", redFlag, fastTrip)
		stop := c.watchReclosing()
		defer stop()
		require.Equal(t, control.TransferDeclined, c.call("PUT", takenInFire, "").code)
		c.must("DELETE", takenInFire, "")

		require.True(t, decoded[control.Standing](c, "PUT", givenInFire, "").Permitted)
		name := plan.FireDayName("F2-to-F1")
		for _, zone := range c.plan.Zones {
			number, _ := zone.ModeNamed(name)
			for r, end := range zone.Ends(number) {
				require.Equal(t, end, c.relays[node.Relay(zone.Index, r)].Group())
			}
		}
		c.without(c.leader())
		time.Sleep(5 * time.Second)
		zone := decoded[control.Zone](c, "GET", c.zone, "")
		require.Equal(t, []any{name, plan.FastTrip, control.OrderUnmet}, []any{*zone.Mode, *zone.OrderedMode, c.standingOrders()[0].State})

		c.must("DELETE", givenInFire, "")
		c.await("the order to be met", func() bool { return c.standingOrders()[0].State == control.OrderMet })
		require.True(t, c.tripsFast())

		c.must("PUT", givenInFire, "")
		c.must("DELETE", redFlag, "")
		time.Sleep(3 * time.Second)
		stop()
		c.must("DELETE", givenInFire, "")
		c.await("normal", c.onLadders)
	})
}

// If an order's time is up but the feeder has yet to get back to normal, a new hold puts the order back in force.
//
//reference:operations Standing orders
func TestAHoldCallsBackAnOrderThatEndedOnATie(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		c.must("PUT", redFlag, between(time.Second, 20*time.Second))
		time.Sleep(5 * time.Second)
		c.must("PUT", givenInFire, "")
		time.Sleep(20 * time.Second)
		c.must("PUT", c.zone+"/hold"+longWait, "")
		c.must("DELETE", givenInFire, "")
		c.await("fast trip", c.tripsFast)
		c.throughout(3*time.Second, "the crew is guarded", c.tripsFast)
	})
}

func TestASupplierThatReclosesIsRefusedAndOneInFastTripFeedsAnyFeeder(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		c.must("PUT", "/v1/zones/F2/mode"+longWait, fastTrip)
		refusal := c.turnedDown("PUT", givenInFire, "")
		require.Equal(t, control.TransferDeclined, refusal.Code)
		require.Contains(t, refusal.Message, "order fast trip for both")
		c.must("DELETE", givenInFire, "")
		c.must("PUT", "/v1/mode"+longWait, normal)

		c.must("PUT", redFlag, c.firstOnly())
		require.True(t, decoded[control.Standing](c, "PUT", givenInFire, "").Permitted)
		require.Equal(t, c.inMode(plan.FireDayName("F2-to-F1")), c.groups())
		require.Equal(t, "F2-to-F1", *decoded[control.Zone](c, "GET", "/v1/zones/F2", "").Mode)
	})
}
