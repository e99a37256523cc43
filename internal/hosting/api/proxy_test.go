package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

// holdInAProxy has an order for normal come to the second API once its client has given up, and had fast trip confirmed at one.
func holdInAProxy(t *testing.T, api int) {
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		ticket := c.ticket()
		time.Sleep(time.Second)
		require.Empty(t, c.keyed(api, "later", "PUT", c.zone+"/mode"+longWait, fastTrip))
		c.keyed(1, "held", "PUT", c.zone+"/mode"+longWait, normal, "Epochrelay-Ticket", ticket)
		require.True(t, c.tripsFast(), "the order that was given up has acted")
	})
}

// However new its ticket, an order for another mode gets `late` if the same API has had one for fire since. So does a
// cancelling after its order, and a release after its hold.
//
//reference:requests Tickets
func TestAnOrderThatAProxyHeldFollowsNoConfirmedOne(t *testing.T) { holdInAProxy(t, 1) }

func TestAnEndThatAProxyHeldFollowsNoConfirmedOrderOrHold(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		for path, body := range map[string]string{redFlag: fastTrip, c.zone + "/hold": "", c.zone + "/hold?id=crew": ""} {
			ticket := c.ticket()
			time.Sleep(time.Millisecond)
			c.must("PUT", path, body)
			require.Equal(t, control.Late, c.call("DELETE", path, "", "Epochrelay-Ticket", ticket).code, path)
		}
	})
}

func TestAnOrderThatAProxyHeldFollowsNoneOfAnotherAPI(t *testing.T) {
	bugtest.Open(t, "the order that was given up has acted")
	holdInAProxy(t, 0)
}
