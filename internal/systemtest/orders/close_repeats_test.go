package orders_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// repeatBeside loses an order for normal, and has a fast trip confirmed just before or after. The API that gets the repeat hears of that late.
func repeatBeside(t *testing.T, fastTripIsFirst bool, want reply.Code) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(node.Operator(1))
		var lost func(api int) reply.Code
		for _, fastTrip := range []bool{fastTripIsFirst, !fastTripIsFirst} {
			if fastTrip {
				require.Empty(t, givenNow(c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)(0))
			} else {
				lost = givenNow(c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
			}
			time.Sleep(20 * time.Millisecond)
		}
		heal()
		time.Sleep(3 * time.Second)
		require.Equal(t, want, lost(1))
		require.Equal(t, !fastTripIsFirst, c.TripsFast())
	})
}

func TestAnOldRepeatFollowsAnOrderFromJustBeforeItsFirstTry(t *testing.T) { repeatBeside(t, true, "") }

func TestAnOldRepeatFollowsNoOrderThatItsAPIHeardOfLate(t *testing.T) {
	repeatBeside(t, false, reply.Superseded)
}
