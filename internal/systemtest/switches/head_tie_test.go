package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A feeder in `fast-trip-head` follows a tie that is closed by hand by way of `fast-trip`, if the plan has those changes. Nothing recloses.
func TestATieThatIsClosedByHandMakesNoFeederInFastTripHeadReclose(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		c.Must("PUT", rig.RedFlag, `{"mode": "fast-trip-head", "zones": ["F2"]}`)
		c.Must("PUT", rig.DailyOrder, c.FirstOnly())
		defer c.WatchReclosing()()
		c.Must("PUT", givenInFire+"&already=true", "")
		time.Sleep(5 * time.Second)
		require.Equal(t, plan.FireDayName("F2-to-F1"), *rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2"+rig.LongWait, "").Mode)
		c.Must("DELETE", givenInFire, "")
		c.Await("fast-trip-head", func() bool { return c.IsIn("F2", plan.HeadAlone) })
	})
}
