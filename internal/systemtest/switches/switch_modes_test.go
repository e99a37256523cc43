package switches_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The mode of a tie or an island is judged by its relays, as an operator's mode is.
func TestATiesModeIsOnlyPartialWhileARelayIsOffItsGroup(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.SwitchesAreHome()
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		require.True(t, rig.Decoded[sites.Standing](c, "PUT", givenInFire, "").Permitted)
		head, name := node.Relay(0, 0), plan.FireDayName("F2-to-F1")
		requireShown := func(mode string, named bool) {
			then := rig.Amid()
			zone, period, stay := rig.Decoded[describe.Zone](c, "GET", c.Zone, ""), c.PeriodAt(then), c.Recorded(then)
			require.Equal(t, []string{mode, mode, mode}, []string{*zone.Mode, period.Achieved, stay.Mode})
			require.Equal(t, []string{plan.FastTrip, plan.FastTrip}, []string{period.Ordered, stay.OrderedMode})
			for _, shortfalls := range [][]achieved.Shortfall{zone.Shortfalls, period.Exceptions, stay.Shortfalls} {
				require.Equal(t, named, slices.ContainsFunc(shortfalls, func(s achieved.Shortfall) bool { return s.Relay == c.NameOf(head) }))
			}
			require.Contains(t, fmt.Sprint(period.Exceptions), name+" was in use")
		}
		requireShown(name, false)
		c.SetAtPanel(head, c.Defaults()[0])
		requireShown(achieved.Partial, true)
	})
}

// In normal, only a relay that a person has put on another mode's group makes the mode `partial`.
func TestNormalIsOnlyPartialWhileARelayIsOnAnotherModesGroup(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, head := rig.RunningSideSteps(t, w), node.Relay(0, 0)
		requireShown := func(mode string, exceptions int) {
			then := rig.Amid()
			zone, period := rig.Decoded[describe.Zone](c, "GET", c.Zone, ""), c.PeriodAt(then)
			require.Equal(t, []any{mode, mode, exceptions, exceptions}, []any{*zone.Mode, period.Achieved, len(zone.Shortfalls), len(period.Exceptions)})
		}
		c.SetAtPanel(head, c.InMode(plan.FastTrip)[0])
		requireShown(achieved.Partial, 1)
		c.PutBack(head)
		requireShown(plan.Normal, 0)
	})
}
