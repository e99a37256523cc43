package modes_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// In a mode that ends in `+fast-trip`, a relay keeps its fast trip group if that suits the closed tie. The others take groups that
// trip once, as soon as the margin allows. The mode gives up what fast trip does, and is proven beside both of the other feeder's
// modes for that tie.
func TestATieHasModesThatStartFromFastTripWhereGroupsAreLeft(t *testing.T) {
	g, err := scenario.ReadGrid("testdata/fire-day.toml")
	require.NoError(t, err)
	onTie := slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return r.Name == "F1.R5" })
	g.Relays[onTie].OpenS = g.Relays[0].OpenS
	p, text := planned(t, g, planner.Independent)
	name := plan.FireDayName("F2-to-F1")
	again, err := verified(t, g, text)
	require.NoError(t, err)
	kept, err := planner.Keep(again, g, planner.Options{})
	require.NoError(t, err)
	for i, z := range p.Zones {
		mode := named(t, z, name)
		require.Equal(t, plan.FastTrip, mode.From)
		for r, path := range z.Paths(mode) {
			require.False(t, z.Relays[r].Settings(path[len(path)-1]).Recloses(), z.Relays[r].Name)
		}
		for _, other := range []*plan.Zone{again.Zones[i], kept.Zones[i]} {
			require.Equal(t, z.Paths(mode), other.Paths(named(t, other, name)))
			require.True(t, slices.EqualFunc(z.Relays, other.Relays, func(a, b plan.Relay) bool { return planner.SameSettings(&a, &b) }))
		}
	}
	require.Contains(t, said(p), "declined by a feeder in fast trip, which has no groups for them that do not reclose: F1-to-F2 by F1")
	holdsOnTheTrueGrid(t, g, p)

	// The supplier's head stays in fast trip, or the tie's recloser on its default.
	for relay, want := range map[string]string{"F1.R1": "mode " + name, "F1.R5": "would reclose"} {
		rows := slices.DeleteFunc(slices.Collect(strings.Lines(text)), func(row string) bool { return strings.Contains(row, ","+relay+",") && strings.Contains(row, name) })
		_, err = verified(t, g, strings.Join(rows, ""))
		require.ErrorContains(t, err, want)
	}
}
