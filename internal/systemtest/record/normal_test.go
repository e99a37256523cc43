package record_test

import (
	"cmp"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// requireExceptions requires that the API, the history and a search for one instant all name the same exceptions to normal.
func requireExceptions(c *rig.Cluster, relays ...string) {
	c.T.Helper()
	then, mode := rig.Amid(), plan.Normal
	if len(relays) > 0 {
		mode = achieved.Partial
	}
	named := func(shortfalls []achieved.Shortfall) (names []string) {
		for _, s := range shortfalls {
			names = append(names, s.Relay)
		}
		return names
	}
	zone, period, stay := rig.Decoded[describe.Zone](c, "GET", c.Zone, ""), c.PeriodAt(then), c.Recorded(then)
	require.Equal(c.T, []string{mode, mode, mode}, []string{*zone.Mode, period.Achieved, cmp.Or(stay.Mode, plan.Normal)})
	require.Equal(c.T, [][]string{relays, relays, relays}, [][]string{named(zone.Shortfalls), named(period.Exceptions), named(stay.Shortfalls)})
}

func TestNormalIsPartialWhileARelayIsBypassed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		_, name := c.FirstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass" + rig.LongWait
		c.Must("PUT", path, "")
		requireExceptions(c, name)
		c.Must("DELETE", path, "")
		requireExceptions(c)
	})
}

func TestNormalStaysPartialWhileARelayThatWasLeftOnAnotherGroupIsSilent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		c.SetAtPanel(id, c.InMode(plan.FastTrip)[id.Index()])
		requireExceptions(c, name)
		c.Stops[id]()
		requireExceptions(c, name)

		// Only the log then knows.
		for _, restarted := range []node.ID{c.Leader(), node.Operator(0)} {
			c.Stops[restarted]()
			time.Sleep(time.Second)
			c.Start(restarted)
		}
		time.Sleep(5 * time.Second)
		requireExceptions(c, name)

		c.Start(id)
		time.Sleep(5 * time.Second)
		c.PutBack(id)
		requireExceptions(c)
	})
}

func TestNormalIsInDoubtWhileARelayThatIsThenFoundAstrayIsUnwatched(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		before, restore := rig.Amid(), c.Without(id)
		c.SetAtPanel(id, c.InMode(plan.FastTrip)[id.Index()])
		unwatched := rig.Amid()
		restore()
		after := rig.Amid()
		require.Empty(t, c.PeriodAt(before).Doubt)
		require.Contains(t, c.PeriodAt(unwatched).Doubt, name+" was not read")
		for _, p := range c.History(unwatched, after)[0] {
			require.False(t, p.Achieved == plan.Normal && p.Doubt == "", "%+v", p)
		}
	})
}
