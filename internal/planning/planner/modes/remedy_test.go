package modes_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// A type that states neither its groups nor its blind time has both faults.
func TestARemedyNamesAllThatKeepsARelayFromChangingGroup(t *testing.T) {
	g, _ := canyon(t)
	g.Relays[rec].Groups, g.Relays[rec].SwitchTime = 1, time.Second
	p, _ := planned(t, g, planner.Independent)
	require.Contains(t, p.Zones[0].NoFastTrip().Remedy, "give REC a second setting group")
	require.Contains(t, p.Zones[0].NoFastTrip().Remedy, "give REC accept_blind")

	g.Relays[rec].Groups, g.Relays[rec].AcceptBlind = 2, true
	p, _ = planned(t, g, planner.Independent)
	require.Nil(t, p.Zones[0].NoFastTrip())
}

// Normal rides through inrush, so it is slower on faults that are fainter than the grid's resistances.
//
// A fast trip must move a relay. Where normal already clears every fault up to the grid's resistances in 0.03 s, it is enough that
// the mode does so too, and trips sooner on fainter faults.
func TestAFeederThatTripsAtOnceInNormalGetsAFastTripForFainterFaults(t *testing.T) {
	g, _ := canyon(t)
	g.Relays = g.Relays[:rec]
	g.Relays[cb].OpenS = []float64{5}
	p, text := planned(t, g, planner.Independent)
	z := p.Zones[0]
	require.InDelta(t, plan.AtOnceS, z.LongestS, 0)
	require.Nil(t, z.NoFastTrip())
	faintA := inFire(z, cb).Ground.PickupA
	require.InDelta(t, plan.AtOnceS, inFire(z, cb).Ground.Time(faintA), 0)
	require.Greater(t, z.Relays[cb].Settings(1).Ground.Time(faintA), 0.1)
	holdsOnTheTrueGrid(t, g, p)
	again, err := verified(t, g, text)
	require.NoError(t, err)
	require.Equal(t, z.Modes, again.Zones[0].Modes)

	copied, err := verified(t, g, `relay,group,mode,element,curve,tms,pickup_a,stage1_a,stage1_s
CB,1,normal,phase,definite,0.2,240,960,0.03
CB,1,normal,ground,definite,0.2,120,600,0.03
CB,2,fast-trip,phase,definite,0.2,240,960,0.03
CB,2,fast-trip,ground,definite,0.2,120,600,0.03
`)
	require.NoError(t, err)
	z = copied.Zones[0]
	require.Equal(t, plan.NoReclose, z.ModeName(z.ForFastTrip()), "it only stops reclosing")
	require.Contains(t, z.NoFastTrip().Cause, "normal clears every fault within 0.03 s already")
}
