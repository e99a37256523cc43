package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A feeder in `fast-trip-head` follows a tie that is closed by hand by way of `fast-trip`, if the plan has those changes. Nothing recloses.
//
//reference:operations Standing orders
func TestATieThatIsClosedByHandMakesNoFeederInFastTripHeadReclose(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.switchesAreHome()
		c.must("PUT", redFlag, `{"mode": "fast-trip-head", "zones": ["F2"]}`)
		c.must("PUT", dailyOrder, c.firstOnly())
		defer c.watchReclosing()()
		c.must("PUT", givenInFire+"&already=true", "")
		time.Sleep(5 * time.Second)
		require.Equal(t, plan.FireDayName("F2-to-F1"), *decoded[control.Zone](c, "GET", "/v1/zones/F2"+longWait, "").Mode)
		c.must("DELETE", givenInFire, "")
		c.await("fast-trip-head", func() bool { return c.isIn("F2", plan.HeadAlone) })
	})
}
