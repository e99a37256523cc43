package orders_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// holdInAProxy has an order for normal come to the second API once its client has given up, and had fast trip confirmed at one.
func holdInAProxy(t *testing.T, api int) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		ticket := c.Ticket()
		time.Sleep(time.Second)
		require.Empty(t, c.Keyed(api, "later", "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip))
		c.Keyed(1, "held", "PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal, "Epochrelay-Ticket", ticket)
		require.True(t, c.TripsFast(), "the order that was given up has acted")
	})
}

// However new its ticket, an order for another mode gets `late` if any API has had one for fire since. So does a
// cancelling after its order, and a release or an override after its hold.
func TestAnOrderThatAProxyHeldFollowsNoConfirmedOne(t *testing.T) { holdInAProxy(t, 1) }

func TestAnEndThatAProxyHeldFollowsNoConfirmedOrderOrHold(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		for path, body := range map[string]string{rig.RedFlag: rig.FastTrip, c.Zone + "/hold": "", c.Zone + "/hold?id=crew": ""} {
			ticket := c.Ticket()
			time.Sleep(time.Millisecond)
			c.Must("PUT", path, body)
			require.Equal(t, reply.Late, c.Call("DELETE", path, "", "Epochrelay-Ticket", ticket).Code, path)
		}
	})
}

func TestAFastTripOrAHoldThatIsRejectedMakesNoOrderLate(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		for _, each := range []struct{ path, query, rejected, method, body string }{
			{c.Zone + "/mode", "", `{"mode": "fast-trip", "colour": 1}`, "PUT", rig.Normal},
			{"/v1/mode", "", `{"mode": "fast-trip", "zones": []}`, "PUT", rig.Normal},
			{"/v1/mode", "", `{"mode": "fast-trip", "zones": ["nowhere"]}`, "PUT", rig.Normal},
			{rig.RedFlag, "", `{"mode": "fast-trip", "zones": ["nowhere"]}`, "DELETE", ""},
			{rig.RedFlag, "", `{"mode": "fast-trip", "until": "1999-01-01T00:00:00Z"}`, "DELETE", ""},
			{rig.RedFlag, "", `{"mode": "fast-trip", "zones": ["F2"], "for_rollout": true}`, "DELETE", ""},
			{c.Zone + "/hold", "?id=-", "", "DELETE", ""},
		} {
			ticket := c.Ticket()
			time.Sleep(time.Millisecond)
			require.Contains(t, []reply.Code{"bad_request", reply.NotFound}, c.Call("PUT", each.path+each.query, each.rejected).Code)
			assert.NotEqual(t, reply.Late, c.Call(each.method, each.path, each.body, "Epochrelay-Ticket", ticket).Code, each)
		}
	})
}

func TestAFastTripWithOneBadNameKeepsOutWhatAProxyHeld(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		ticket := c.Ticket()
		time.Sleep(time.Millisecond)
		c.Call("PUT", "/v1/mode?wait=1s", `{"mode": "fast-trip", "zones": ["nowhere", `+strconv.Quote(c.Plan.Zones[0].Name)+`]}`)
		require.Equal(t, reply.Late, c.Call("PUT", c.Zone+"/mode", rig.Normal, "Epochrelay-Ticket", ticket).Code)
	})
}

func TestAnOrderThatAProxyHeldFollowsNoneOfAnotherAPI(t *testing.T) {
	holdInAProxy(t, 0)
}

// `late` asks for a repeat, which would not help.
func TestALateCancellingWithNoRightIsToldOfTheRight(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.URL = c.Urls[0]
		bob, sue := c.Hire("bob", users.Operator, "*"), c.Hire("sue", users.Supervisor, c.Plan.Zones[1].Name)
		ticket := c.Ticket()
		time.Sleep(time.Second)
		require.Empty(t, c.Keyed(1, "first", "PUT", rig.RedFlag, rig.FastTrip))
		c.URL = c.Urls[0]
		require.Equal(t, reply.AnothersOrder, bob.Call("DELETE", "/v1/orders/red-flag", "", "Epochrelay-Ticket", ticket).Code)
		require.EqualValues(t, "forbidden", sue.Call("DELETE", "/v1/orders/red-flag?anyones=true", "", "Epochrelay-Ticket", ticket).Code)
		require.Equal(t, reply.Late, c.Call("DELETE", rig.RedFlag, "", "Epochrelay-Ticket", ticket).Code)
	})
}
