package orders_test

import (
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestACancellingThatFailedEndsNoRepeatThatItNeverSaw(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		for range 2 {
			require.Equal(t, reply.NotCertified, c.Keyed(0, "give", "PUT", rig.HastyRedFlag, c.FirstOnly()))
		}
		require.Empty(t, c.Keyed(1, "give", "PUT", rig.RedFlag, c.FirstOnly()))
		require.Equal(t, reply.NotCertified, c.Keyed(0, "in vain", "PUT", rig.HastyRedFlag, c.FirstOnly()))
		require.Equal(t, reply.NotCertified, c.Keyed(0, "end", "DELETE", rig.HastyRedFlag, ""))
		require.Empty(t, c.Keyed(1, "again", "PUT", rig.RedFlag, c.FirstOnly()))
		heal()
		c.Throughout(6*time.Second, "fast trip", c.TripsFast)
		require.Empty(t, c.Keyed(0, "end again", "DELETE", rig.RedFlag, ""))
		require.True(t, c.OnLadders())
	})
}

// A cancelling that is repeated with its `Epochrelay-Order` only finishes its work. It gets `superseded` if the id has been given
// since. So does the repeat of an order that has been cancelled, and of a bypass or a reinstatement that has been reversed.
func TestARepeatedCancellingEndsNoLaterOrder(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		require.Empty(t, c.Keyed(0, "end", "DELETE", rig.RedFlag, ""))
		require.Empty(t, c.Keyed(1, "end", "DELETE", rig.RedFlag, ""))
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		for api := range c.Urls {
			require.Equal(t, reply.Superseded, c.Keyed(api, "end", "DELETE", rig.RedFlag, ""))
		}
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
	})
}

func TestACancellingThatWasFirstGivenBeforeAnOrderDoesNotEndIt(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		time.Sleep(10 * time.Second)
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		require.Equal(t, reply.Superseded, c.Keyed(1, "end", "DELETE", rig.RedFlag, "", "Epochrelay-Given", "-5000"))
		c.Throughout(3*time.Second, "fast trip", c.TripsFast)
	})
}

func TestARepeatedOrderDoesNotUndoItsCancelling(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		require.Empty(t, c.Keyed(0, "give", "PUT", rig.RedFlag, c.FirstOnly()))
		require.Empty(t, c.Keyed(1, "again", "PUT", rig.RedFlag, c.FirstOnly()))
		heal := c.Network.Cut(node.Operator(1))
		require.Empty(t, c.Keyed(0, "end", "DELETE", rig.RedFlag, ""))
		time.AfterFunc(550*time.Millisecond, heal)
		c.Keyed(1, "give", "PUT", rig.HastyRedFlag, c.FirstOnly())
		c.Throughout(3*time.Second, "normal", c.OnLadders)
		require.Equal(t, reply.Superseded, c.Keyed(0, "again", "PUT", rig.RedFlag, c.FirstOnly()))
		require.Empty(t, c.StandingOrders())
	})
}

func TestAnOrderThatFollowsOneThatTimedOutKeepsItsOwnKey(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		require.Equal(t, reply.NotCertified, c.Keyed(0, "first", "PUT", c.Zone+"/mode?wait=500ms", rig.Normal))
		heal()
		require.Empty(t, c.Keyed(0, "second", "PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal))
		require.Empty(t, c.Keyed(1, "third", "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip))
		require.Equal(t, reply.Superseded, c.Keyed(1, "second", "PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal))
		require.True(t, c.TripsFast())
	})
}

func TestARepeatUndoesNeitherALaterBypassNorALaterReinstatement(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		id, name := c.FirstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass" + rig.LongWait
		bypassOnTheWayTo := func(mode string) {
			start := c.Without(id)
			c.Call("PUT", c.Zone+"/mode?wait=5s", mode)
			require.Empty(t, c.Keyed(1, mode, "PUT", path, ""))
			c.Must("PUT", c.Zone+"/mode"+rig.LongWait, mode)
			start()
		}
		bypassOnTheWayTo(rig.FastTrip)
		require.Empty(t, c.Keyed(0, "back", "DELETE", path, ""))
		require.Equal(t, reply.Superseded, c.Keyed(0, rig.FastTrip, "PUT", path, ""))
		bypassOnTheWayTo(rig.Normal)
		require.Equal(t, reply.Superseded, c.Keyed(1, "back", "DELETE", path, ""))
		require.Equal(t, name, c.Shown().Bypassed)
	})
}

func TestARepeatAtAnAPIThatNeverKnewTheOrderDoesNotUndoItsCancelling(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		require.Empty(t, c.Keyed(1, "again", "PUT", rig.RedFlag, c.FirstOnly()))
		c.Must("DELETE", rig.RedFlag, "")
		require.Equal(t, reply.NotCertified, c.Keyed(0, "again", "PUT", rig.HastyRedFlag, c.FirstOnly()))
		heal()
		c.Throughout(5*time.Second, "normal", c.OnLadders)
		require.Empty(t, c.StandingOrders())
	})
}

func TestAnOrderThatFollowsOneThatTimedOutHasEveryRelayReadAgain(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Network.Spoil(50*time.Millisecond, 51*time.Millisecond, 0)
		require.Equal(t, reply.NotCertified, c.Call("PUT", c.Zone+"/mode?wait=100ms", rig.FastTrip).Code)
		c.Network.Spoil(time.Millisecond, 2*time.Millisecond, 0)
		time.Sleep(7 * time.Second)
		require.True(t, c.TripsFast())
		c.Network.Cut(node.Relay(0, 0))
		require.Equal(t, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=1s", rig.FastTrip).Code)
	})
}
