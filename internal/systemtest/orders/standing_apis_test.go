package orders_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var cancelRedFlag = rig.Order{Method: "DELETE", Path: "/v1/orders/red-flag?by=Ada", Body: nil}

func giveRedFlag(c *rig.TwoAPIs) rig.Order {
	return rig.Order{Method: "PUT", Path: rig.RedFlag, Body: json.RawMessage(c.FirstOnly())}
}

func TestAnotherAPIPassesOnTheOrderOfOneThatIsLost(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		mend := c.Without(c.Agents()[:2]...)
		require.Equal(t, reply.NotCertified, giveRedFlag(c).Through(c.Client(c.Urls[0])))
		c.Without(rig.Operator)
		require.Equal(t, describe.OrderUnmet, c.StandingOrders()[0].State) // which reads the zone that keeps it
		require.True(t, c.Alarmed("the order red-flag for fast-trip is unmet"))
		mend()
		c.Await("fast trip", c.TripsFast)
		require.Empty(t, cancelRedFlag.Through(c.Client(c.Urls[:]...)))
		require.True(t, c.OnLadders())
	})
}

// An order can be repeated with the same times. It then outlasts any earlier cancelling that is still on its way.
func TestACancellingThatWasGivenUpEndsNoOrderThatAnotherAPIHasConfirmedSince(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		first, second := c.Client(c.Urls[0]), c.Client(c.Urls[1])
		require.Empty(t, giveRedFlag(c).Through(first))
		heal := c.Network.Cut(rig.Operator)
		require.Equal(t, reply.NotCertified, cancelRedFlag.Through(first))
		require.Empty(t, giveRedFlag(c).Through(second))
		heal()
		c.Throughout(10*time.Second, "fast trip", c.TripsFast)
		require.Equal(t, describe.OrderMet, c.StandingOrders()[0].State)
		require.Empty(t, cancelRedFlag.Through(first))
		c.Throughout(5*time.Second, "normal", c.OnLadders)
	})
}

// An API gives up an unsaved order if you repeat that at another API and cancel it there.
func TestAnOrderThatWaitsAtOneAPIDoesNotComeBackAfterItsRepeatIsCancelled(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		first, second := c.Client(c.Urls[0]), c.Client(c.Urls[1])
		heal := c.Network.Cut(rig.Operator)
		require.Equal(t, reply.NotCertified, giveRedFlag(c).Through(first))
		require.Empty(t, giveRedFlag(c).Through(second))
		require.Empty(t, cancelRedFlag.Through(second))
		heal()
		c.Throughout(15*time.Second, "normal", c.OnLadders)
		require.Empty(t, c.StandingOrders())
	})
}

// An API that hears none of the zones that had an order says that it is "NOT known" whether that still stands.
func TestAnAPIThatIsCutOffDoesNotAnswerFromWhatItRemembers(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		first := c.Client(c.Urls[0])
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		heal := c.Network.Cut(node.Operator(1))
		require.Empty(t, cancelRedFlag.Through(first))
		require.NotContains(t, c.TurnedDown("PUT", rig.RedFlag, c.FirstOnly()).Message, "the order red-flag stands")
		heal()
		time.Sleep(10 * time.Second)
		c.Must("DELETE", rig.RedFlag, "")
		c.Network.Cut(node.Operator(1))
		require.Empty(t, giveRedFlag(c).Through(first))
		require.NotContains(t, c.TurnedDown("DELETE", rig.RedFlag, "").Message, "the order red-flag is cancelled")
	})
}
