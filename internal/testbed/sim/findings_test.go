package sim_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/sim"
)

// canvass is how many datagrams one zone's count takes: three agents ask a relay and a site 48 times each.
const canvass = 3 * 2 * 48 * 2

func TestTheZonesOfAServerGoHomeOnOneCanvass(t *testing.T) {
	messages := func(duration string) (sent float64, elections int) {
		timeline := prepareShared(t, duration, substation, `kind = "kill"; at = "1s"; for = "1s"; target = "leader"; count = 4`)
		timeline.Scenario.Servers = 3
		r := play(t, timeline, sim.Options{})
		require.NoError(t, r.Broken())
		return r.Cost.MessagesPerS * timeline.Scenario.Duration.Seconds(), r.Activity.Elections
	}
	before, replaced := messages("11s")
	after, wentHome := messages("15s")
	later, _ := messages("19s")
	require.Equal(t, []int{4, 8}, []int{replaced, wentHome})
	idle := later - after
	require.Less(t, after-before-idle, 3.0*canvass, "one canvass, and four elections that together cost about another")
}
