package room_test

import (
	"encoding/csv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func rowsOf(t *testing.T, text string) (rows []map[string]string) {
	all, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
	require.NoError(t, err)
	for _, cells := range all[1:] {
		row := map[string]string{}
		for i, cell := range cells {
			row[all[0][i]] = cell
		}
		rows = append(rows, row)
	}
	return rows
}

func TestTheLinesThatAHeldUpFastTripLeavesAreListed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningSideSteps(t, w)
		lines := func() control.Unprotected { return rig.Decoded[control.Unprotected](c, "GET", "/v1/unprotected", "") }
		require.Zero(t, lines().Ordered)
		ctl(c, 2, "unprotected", "--id", "fire")

		silent, _ := c.LastAwaited()
		zone, restore := c.Plan.Zones[0], c.Without(node.Relay(0, silent))
		c.Call("PUT", "/v1/orders/fire?wait=15s", fire)
		all := lines()
		require.Len(t, all.Zones, 1)
		require.Equal(t, all.Zones[0], shown(c).Unprotected)
		listed, km := map[string]describe.Section{}, 0.0
		for _, s := range all.Zones[0].Sections {
			listed[s.Relay], km = s, km+s.Km
		}
		require.InDelta(t, km, all.Km, 1e-6)
		ends := c.InMode(plan.FastTrip)
		for r, group := range c.Groups() { // by the devices themselves
			relay := &zone.Relays[r]
			if settings := relay.Settings(group); !relay.IsFuse() && !relay.OnTie && settings.Trips() && relay.Settings(ends[r]).Trips() {
				require.Equal(t, []bool{group != ends[r], settings.Recloses()}, []bool{listed[relay.Name].Slow, listed[relay.Name].Recloses}, relay.Name)
			}
		}
		require.Equal(t, "is silent", listed[zone.Relays[silent].Name].Trouble)
		whole := listed[zone.Relays[0].Name].BeyondKm
		require.Less(t, km, whole, "the relays that have moved protect their lines")
		table, _ := ctl(c, 0, "unprotected", "--id", "fire", "--csv")
		require.Len(t, rowsOf(t, table), len(listed))

		restore()
		c.Await("the fast trip", func() bool { return lines().Km == 0 })
		require.Empty(t, lines().Zones)
		ctl(c, 0, "abnormal", first(c), "--id", "SO-1")
		require.InDelta(t, whole, lines().Km, 0.02)
		ctl(c, 0, "release", "zone", first(c), "--id", "SO-1")
		c.Without(c.Agents()...)
		require.InDelta(t, whole, lines().Km, 0.02, "nothing is known of a feeder with no leader")
	})
}

func TestAFeederThatHasLostItsOrderIsNotTakenToNeedNone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningSideSteps(t, w)
		silent, _ := c.LastAwaited()
		c.Without(node.Relay(0, silent))
		ctl(c, 3, "mode", "fast-trip", first(c))
		c.LoseLog(0)
		c.BeginRestored()
		require.Nil(t, shown(c).OrderedMode)
		require.Contains(t, rig.Decoded[control.Unprotected](c, "GET", "/v1/unprotected", "").Unknown, first(c))
	})
}
