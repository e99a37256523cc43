package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The network holds up the first API's messages, and delivers them after the second API has settled the matter.

// clientOf calls one API, whichever the test is using meanwhile.
func clientOf(c *rig.TwoAPIs, api int) *rig.Cluster {
	return &rig.Cluster{T: c.T, URL: c.Urls[api], Tokens: c.Tokens, HTTP: c.HTTP}
}

// inBackground sends a request to the first API, and returns what waits for its answer.
func inBackground(c *rig.TwoAPIs, method, path, body string) (answer func() reply.Code) {
	code := make(chan reply.Code, 1)
	go func() { code <- clientOf(c, 0).Call(method, path, body).Code }()
	return func() reply.Code { return <-code }
}

func TestAnOverrideThatWasTakenBackRestoresNoReclosing(t *testing.T) {
	t.Parallel()
	const plainPath = "/v1/mode?wait=3s"
	for name, e := range map[string]ending{
		"normal":     {plainPath, "PUT", "/v1/mode?", rig.Normal},
		"cancelling": {rig.DailyOrder, "DELETE", "/v1/orders/daily?", ""},
	} {
		for _, wait := range []string{"4s", "30s"} { // with the longer, its client is still there when the override arrives
			t.Run(name+" "+wait, func(t *testing.T) {
				rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
					c.Must("PUT", e.give, rig.FastTrip)
					c.Must("PUT", c.Zone+crewsHold, "")
					time.Sleep(3 * time.Second)
					answer := inBackground(c, e.method, e.path+"despite_holds=true&wait="+wait, e.body)
					deliver := holdUpOnceOrdered(c)
					time.Sleep(5 * time.Second)
					require.True(t, c.TripsFast(), "the override was not held up")

					c.Must("PUT", e.give, rig.FastTrip)
					require.Equal(t, reply.NotFinished, c.Call(e.method, e.path+"wait=3s", e.body).Code)
					deliver()
					c.Throughout(5*time.Second, "fast trip", c.TripsFast)
					require.NotEmpty(t, answer())
				})
			})
		}
	}
}

// holdUpOnceOrdered holds the first API's messages up from when the first zone has the end of its fast trip. That API hears of it only then.
func holdUpOnceOrdered(c *rig.TwoAPIs) (deliver func()) {
	c.Network.Lag.Store(node.Operator(0), 300*time.Millisecond)
	defer c.Network.Lag.Delete(node.Operator(0))
	c.Await("the order", func() bool { return *c.Shown().OrderedMode == plan.Normal })
	deliver = c.Network.HoldUp(node.Operator(0))
	return deliver
}

func TestAnOrderForNormalThatWasGivenUpFollowsNoStandingFastTrip(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]time.Duration{"that has ended": 0, "that has yet to start": time.Hour} {
		t.Run(name, func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				time.Sleep(3 * time.Second)
				deliver := c.Network.HoldUp(node.Operator(0))
				require.Equal(t, reply.NotCertified, inBackground(c, "PUT", c.Zone+"/mode?wait=2s", rig.Normal)())
				c.Stops[node.Operator(0)]()
				c.Must("PUT", rig.RedFlag, rig.Between(from, from+5*time.Second))
				time.Sleep(10 * time.Second)
				deliver()
				c.Throughout(5*time.Second, "fast trip", c.TripsFast)
			})
		})
	}
}

func TestAnOrderForNormalThatAProxyHeldFollowsNoStandingFastTrip(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		ticket := c.Ticket()
		time.Sleep(time.Second)
		c.Must("PUT", rig.RedFlag, rig.Between(time.Hour, 2*time.Hour))
		require.Equal(t, reply.Late, c.Call("PUT", c.Zone+"/mode", rig.Normal, "Epochrelay-Ticket", ticket).Code)
	})
}

func TestAStandingOrderStopsNoFastTripThatWasHeldUp(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		deliver := c.Network.HoldUp(node.Operator(0))
		answer := inBackground(c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		time.Sleep(3 * time.Second)
		c.Must("PUT", rig.RedFlag, rig.Between(time.Hour, 2*time.Hour))
		deliver()
		require.Empty(t, answer())
	})
}

func TestALateBriefingLetsNoEndOvertakeTheNextOrder(t *testing.T) {
	t.Parallel()
	for name, briefedMeanwhile := range map[string]bool{"in a later gap": true, "in the same gap": false} {
		t.Run(name, func(t *testing.T) {
			rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
				end := time.Now().Add(30 * time.Second)
				c.Must("PUT", rig.RedFlag, rig.Between(0, 30*time.Second))
				defer c.WatchReclosing()()
				c.Stops[node.Operator(1)]()
				c.Without(c.Agents()...)()
				deliver := holdUpTheBriefing(c)
				if !briefedMeanwhile {
					c.Sever(c.Network, node.Operator(1), c.Agents()...)
				}
				c.Start(node.Operator(1))
				time.Sleep(time.Until(end) - 5*time.Second)
				c.Sever(c.Network, node.Operator(1), c.Agents()...)
				require.Equal(t, reply.NotCertified, c.Call("PUT", "/v1/orders/next?wait=2s", rig.FastTrip).Code)
				time.Sleep(time.Until(end) + 2*time.Second)
				deliver()
				time.Sleep(5 * time.Second)
			})
		})
	}
}

// holdUpTheBriefing has the first API hear of a zone's new leader, and stop once it has sent its briefing.
func holdUpTheBriefing(c *rig.TwoAPIs) (deliver func()) {
	c.URL = c.Urls[0]
	c.Await("a leader", func() bool { return c.Shown().State == "live" })
	c.URL = c.Urls[1]
	time.Sleep(300 * time.Millisecond)
	deliver = c.Network.HoldUp(node.Operator(0))
	time.Sleep(time.Second)
	c.Stops[node.Operator(0)]()
	return deliver
}
