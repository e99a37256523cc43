package api_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var cancelRedFlag = order{"DELETE", "/v1/orders/red-flag?by=Ada", nil}

func (c *twoAPIs) giveRedFlag() order { return order{"PUT", redFlag, json.RawMessage(c.firstOnly())} }

func TestAnotherAPIPassesOnTheOrderOfOneThatIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		mend := c.without(c.agents()[:2]...)
		require.Equal(t, control.NotCertified, c.giveRedFlag().through(c.client(c.urls[0])))
		c.without(operator)
		require.Equal(t, control.OrderUnmet, c.standingOrders()[0].State) // which reads the zone that keeps it
		require.True(t, c.alarmed("the order red-flag for fast-trip is unmet"))
		mend()
		c.await("fast trip", c.tripsFast)
		require.Empty(t, cancelRedFlag.through(c.client(c.urls[:]...)))
		require.True(t, c.onLadders())
	})
}

// An order can be repeated with the same times. It then outlasts any earlier cancelling that is still on its way.
//
//reference:operations Standing orders
func TestACancellingThatWasGivenUpEndsNoOrderThatAnotherAPIHasConfirmedSince(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		first, second := c.client(c.urls[0]), c.client(c.urls[1])
		require.Empty(t, c.giveRedFlag().through(first))
		heal := c.network.cut(operator)
		require.Equal(t, control.NotCertified, cancelRedFlag.through(first))
		require.Empty(t, c.giveRedFlag().through(second))
		heal()
		c.throughout(10*time.Second, "fast trip", c.tripsFast)
		require.Equal(t, control.OrderMet, c.standingOrders()[0].State)
		require.Empty(t, cancelRedFlag.through(first))
		c.throughout(5*time.Second, "normal", c.onLadders)
	})
}

// An API gives up an unsaved order if you repeat that at another API and cancel it there.
//
//reference:operations Standing orders
func TestAnOrderThatWaitsAtOneAPIDoesNotComeBackAfterItsRepeatIsCancelled(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		first, second := c.client(c.urls[0]), c.client(c.urls[1])
		heal := c.network.cut(operator)
		require.Equal(t, control.NotCertified, c.giveRedFlag().through(first))
		require.Empty(t, c.giveRedFlag().through(second))
		require.Empty(t, cancelRedFlag.through(second))
		heal()
		c.throughout(15*time.Second, "normal", c.onLadders)
		require.Empty(t, c.standingOrders())
	})
}

// An API that hears none of the zones that had an order says that it is "NOT known" whether that still stands.
//
//reference:operations Standing orders
func TestAnAPIThatIsCutOffDoesNotAnswerFromWhatItRemembers(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		first := c.client(c.urls[0])
		c.must("PUT", redFlag, c.firstOnly())
		heal := c.network.cut(node.Operator(1))
		require.Empty(t, cancelRedFlag.through(first))
		require.NotContains(t, c.turnedDown("PUT", redFlag, c.firstOnly()).Message, "the order red-flag stands")
		heal()
		time.Sleep(10 * time.Second)
		c.must("DELETE", redFlag, "")
		c.network.cut(node.Operator(1))
		require.Empty(t, c.giveRedFlag().through(first))
		require.NotContains(t, c.turnedDown("DELETE", redFlag, "").Message, "the order red-flag is cancelled")
	})
}
