package orders_test

import (
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// That a log has forgotten something is no reason to turn an order down.

func TestAnOrderAtACutOffAPIOutlastsTheEndsOfOthers(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		heal := c.Network.Cut(rig.Operator)
		c.Keyed(0, "give", "PUT", rig.HastyRedFlag, rig.FastTrip)
		for i := range 18 {
			c.Keyed(1, "end", "DELETE", fmt.Sprint("/v1/orders/other-", i), "")
		}
		heal()
		time.Sleep(5 * time.Second)
		require.Len(t, c.StandingOrders(), 1, "the fast trip is lost")
	})
}

func TestANewReleaseIsTakenThoughItsZoneHasForgottenOthers(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		hold := c.Zone + "/hold" + rig.LongWait + "&by=Ada"
		for i := range ledger.KeptPast + 1 {
			c.Must("DELETE", fmt.Sprint(hold, i), "")
		}
		c.Must("PUT", hold, "")
		require.Empty(t, c.Keyed(0, "done", "DELETE", hold, ""))
		require.False(t, *c.Shown().Held)
	})
}

func TestABypassIsJudgedThoughItsKeyHasNoDate(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		bypass := "/v1/relays/" + url.PathEscape(c.Plan.Zones[0].Relays[0].Name) + "/bypass" + rig.LongWait
		undated := []string{"Epochrelay-Order", "one", "Epochrelay-Given", ""}
		require.EqualValues(t, "bypass_refused", c.Call("PUT", bypass, "", undated...).Code, "by the plan, and not for its headers")
		require.EqualValues(t, "bad_request", c.Call("DELETE", bypass, "", undated...).Code)
	})
}
