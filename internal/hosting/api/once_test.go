package api_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const hastyRedFlag = "/v1/orders/red-flag?wait=1s&by=Ada"

func withTwoAPIs(t *testing.T, test func(*testing.T, *twoAPIs)) {
	inBubble(t, func(t *testing.T, w host.World) { test(t, runningTwo(t, w, withModes)) })
}

// keyed sends a request to one API, under a client's own name for it.
func (c *twoAPIs) keyed(api int, key, method, path, body string, headers ...string) control.Code {
	c.url = c.urls[api]
	return c.call(method, path, body, append(headers, "Epochrelay-Order", key)...).code
}

func TestACancellingThatFailedEndsNoRepeatThatItNeverSaw(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		for range 2 {
			require.Equal(t, control.NotCertified, c.keyed(0, "give", "PUT", hastyRedFlag, c.firstOnly()))
		}
		require.Empty(t, c.keyed(1, "give", "PUT", redFlag, c.firstOnly()))
		require.Equal(t, control.NotCertified, c.keyed(0, "in vain", "PUT", hastyRedFlag, c.firstOnly()))
		require.Equal(t, control.NotCertified, c.keyed(0, "end", "DELETE", hastyRedFlag, ""))
		require.Empty(t, c.keyed(1, "again", "PUT", redFlag, c.firstOnly()))
		heal()
		c.throughout(6*time.Second, "fast trip", c.tripsFast)
		require.Empty(t, c.keyed(0, "end again", "DELETE", redFlag, ""))
		require.True(t, c.onLadders())
	})
}

// A cancelling that is repeated with its `Epochrelay-Order` only finishes its work. It gets `superseded` if the id has been given
// since. So does the repeat of an order that has been cancelled, and of a bypass or a reinstatement that has been reversed.
//
//reference:requests The sequence of orders
func TestARepeatedCancellingEndsNoLaterOrder(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.must("PUT", redFlag, c.firstOnly())
		require.Empty(t, c.keyed(0, "end", "DELETE", redFlag, ""))
		require.Empty(t, c.keyed(1, "end", "DELETE", redFlag, ""))
		c.must("PUT", redFlag, c.firstOnly())
		for api := range c.urls {
			require.Equal(t, control.Superseded, c.keyed(api, "end", "DELETE", redFlag, ""))
		}
		c.throughout(3*time.Second, "fast trip", c.tripsFast)
	})
}

func TestACancellingThatWasFirstGivenBeforeAnOrderDoesNotEndIt(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		time.Sleep(10 * time.Second)
		c.must("PUT", redFlag, c.firstOnly())
		require.Equal(t, control.Superseded, c.keyed(1, "end", "DELETE", redFlag, "", "Epochrelay-Given", "-5000"))
		c.throughout(3*time.Second, "fast trip", c.tripsFast)
	})
}

func TestARepeatedOrderDoesNotUndoItsCancelling(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		require.Empty(t, c.keyed(0, "give", "PUT", redFlag, c.firstOnly()))
		require.Empty(t, c.keyed(1, "again", "PUT", redFlag, c.firstOnly()))
		heal := c.network.cut(node.Operator(1))
		require.Empty(t, c.keyed(0, "end", "DELETE", redFlag, ""))
		time.AfterFunc(550*time.Millisecond, heal)
		c.keyed(1, "give", "PUT", hastyRedFlag, c.firstOnly())
		c.throughout(3*time.Second, "normal", c.onLadders)
		require.Equal(t, control.Superseded, c.keyed(0, "again", "PUT", redFlag, c.firstOnly()))
		require.Empty(t, c.standingOrders())
	})
}

func TestAnOrderThatFollowsOneThatTimedOutKeepsItsOwnKey(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		require.Equal(t, control.NotCertified, c.keyed(0, "first", "PUT", c.zone+"/mode?wait=500ms", normal))
		heal()
		require.Empty(t, c.keyed(0, "second", "PUT", c.zone+"/mode"+longWait, normal))
		require.Empty(t, c.keyed(1, "third", "PUT", c.zone+"/mode"+longWait, fastTrip))
		require.Equal(t, control.Superseded, c.keyed(1, "second", "PUT", c.zone+"/mode"+longWait, normal))
		require.True(t, c.tripsFast())
	})
}

func TestARepeatUndoesNeitherALaterBypassNorALaterReinstatement(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		id, name := c.firstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass" + longWait
		bypassOnTheWayTo := func(mode string) {
			start := c.without(id)
			c.call("PUT", c.zone+"/mode?wait=5s", mode)
			require.Empty(t, c.keyed(1, mode, "PUT", path, ""))
			c.must("PUT", c.zone+"/mode"+longWait, mode)
			start()
		}
		bypassOnTheWayTo(fastTrip)
		require.Empty(t, c.keyed(0, "back", "DELETE", path, ""))
		require.Equal(t, control.Superseded, c.keyed(0, fastTrip, "PUT", path, ""))
		bypassOnTheWayTo(normal)
		require.Equal(t, control.Superseded, c.keyed(1, "back", "DELETE", path, ""))
		require.Equal(t, name, c.shown().Bypassed)
	})
}

func TestARepeatAtAnAPIThatNeverKnewTheOrderDoesNotUndoItsCancelling(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(operator)
		c.must("PUT", redFlag, c.firstOnly())
		require.Empty(t, c.keyed(1, "again", "PUT", redFlag, c.firstOnly()))
		c.must("DELETE", redFlag, "")
		require.Equal(t, control.NotCertified, c.keyed(0, "again", "PUT", hastyRedFlag, c.firstOnly()))
		heal()
		c.throughout(5*time.Second, "normal", c.onLadders)
		require.Empty(t, c.standingOrders())
	})
}

func TestAnOrderThatFollowsOneThatTimedOutHasEveryRelayReadAgain(t *testing.T) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		c.network.spoil(50*time.Millisecond, 51*time.Millisecond, 0)
		require.Equal(t, control.NotCertified, c.call("PUT", c.zone+"/mode?wait=100ms", fastTrip).code)
		c.network.spoil(time.Millisecond, 2*time.Millisecond, 0)
		time.Sleep(7 * time.Second)
		require.True(t, c.tripsFast())
		c.network.cut(node.Relay(0, 0))
		require.Equal(t, control.NotFinished, c.call("PUT", c.zone+"/mode?wait=1s", fastTrip).code)
	})
}
