package modes_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// reclosingCanyon has a head that recloses too.
func reclosingCanyon(t *testing.T) (*grid.Grid, string) {
	g, table := canyon(t)
	g.Relays[cb].OpenS = g.Relays[rec].OpenS
	return g, table
}

func headsSideStep(p *plan.Plan) plan.Group {
	z := p.Zones[0]
	return z.Modes[z.ForFastTrip()-1].SideStepOf(cb)
}

// A side step is the normal default's own last shot. A healthy change passes it by. It is also taken once a change has lasted 2.5 s,
// however slow its devices are, and the relay goes straight back to its default if the order ends. A fast trip's bridges do
// not reclose either.
func TestARecloserThatMustWaitHasItsNormalCurvesWithOneShot(t *testing.T) {
	g, _ := reclosingCanyon(t)
	p, text := planned(t, g, planner.Independent)
	z, aside := p.Zones[0], headsSideStep(p)
	require.NotZero(t, aside)
	once, normal := z.Relays[cb].Settings(aside), z.Relays[cb].Settings(z.Relays[cb].Default())
	require.Equal(t, []bool{false, true}, []bool{once.Recloses(), normal.Recloses()})
	require.Equal(t, normal.Shot(normal.Shots()-1), once.Shot(0))
	require.Contains(t, z.Uses(cb), plan.OneShot)
	for number := range z.Modes {
		require.Empty(t, z.HeldReclosers(number+1))
	}
	require.NotContains(t, said(p), "goes on reclosing")
	again, err := verified(t, g, text)
	require.NoError(t, err)
	require.Equal(t, aside, headsSideStep(again))
	require.True(t, planner.SameSettings(&z.Relays[cb], &again.Zones[0].Relays[cb]))
}

func TestASideStepCostsNoModeAndItsLackIsNamed(t *testing.T) {
	g, _ := reclosingCanyon(t)
	g.Relays[cb].Groups = 3
	p, _ := planned(t, g, planner.Modes)
	named(t, p.Zones[0], plan.HeadAlone)
	require.Contains(t, said(p), "CB goes on reclosing while a silent relay holds its fast trip up: CB has no group to spare")
}

// A group with `one-shot` alone is a side step. It must have the elements of normal's default, without the fast ones.
func TestVerifyTakesOnlyACopyOfTheDefaultForASideStep(t *testing.T) {
	g, table := reclosingCanyon(t)
	var copied string
	for row := range strings.Lines(table) {
		if rest, found := strings.CutPrefix(row, "CB,1,normal"); found {
			copied += "CB,3,one-shot" + rest
		}
	}
	p, err := verified(t, g, table+copied)
	require.NoError(t, err)
	require.EqualValues(t, 3, headsSideStep(p))
	holdsOnTheTrueGrid(t, g, p)
	_, err = verified(t, g, table+strings.Replace(copied, "0.69", "0.2", 1))
	require.ErrorContains(t, err, "differs from the default of normal in more than its reclosing")
}

func TestKeepLoadsNoRelayForASideStepAloneAndKeepsOneThatIsThere(t *testing.T) {
	g, table := reclosingCanyon(t)
	old, err := verified(t, g, table)
	require.NoError(t, err)
	fresh, _ := planned(t, g, planner.Independent)
	for _, running := range []*plan.Plan{old, fresh} {
		kept, err := planner.Keep(running, g, planner.Options{})
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(running.Zones[0].Relays, kept.Zones[0].Relays, func(a, b plan.Relay) bool { return planner.SameSettings(&a, &b) }))
		require.Equal(t, headsSideStep(running), headsSideStep(kept))
		require.Equal(t, running == old, strings.Contains(said(kept), "plan with --afresh, and load CB"))
	}
}
