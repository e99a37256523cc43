package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestAStampChangesIfAndOnlyIfTheSettingsDo(t *testing.T) {
	utility := func(tms float64) Running {
		relay := plan.Relay{Name: "R", Ladder: []protection.Settings{{Phase: protection.Element{Curve: "iec-si", PickupA: 400, TMS: tms}}}}
		return Running{Grid: &grid.Grid{Relays: []grid.Relay{{Name: "R", CTRatio: 120}}}, Plan: &plan.Plan{Zones: []*plan.Zone{{Relays: []plan.Relay{relay}}}}}
	}
	after := func(oldTMS float64, old plan.Stamp) plan.Stamp {
		running, next := utility(oldTMS), utility(1)
		running.Plan.Zones[0].Relays[0].Stamp = old
		(&Options{After: &running}).stamp(next)
		return next.Loadings()["R"].Stamp
	}
	own := new(utility(1)).Loadings()["R"].Stamps()
	nameless := new(utility(1)).Loadings()["R"].Entered.Stamps()[0]
	require.Equal(t, nameless, after(1, nameless), "no relay is loaded only to have its name in its stamp")
	require.Equal(t, own, [2]plan.Stamp{after(1, own[0]), after(1, own[1])}, "the same settings")
	require.Equal(t, own, [2]plan.Stamp{after(2, own[1]), after(2, own[0])}, "other settings")
	require.Equal(t, own[0], after(1, plan.NoStamp), "a plan of an earlier release")
}

func TestRelaysWithTheSameSettingsHaveDifferentStamps(t *testing.T) {
	ladder := []protection.Settings{{Phase: protection.Element{Curve: "iec-si", PickupA: 400, TMS: 1}}}
	twins := Running{
		Grid: &grid.Grid{Relays: []grid.Relay{{Name: "A"}, {Name: "B"}}},
		Plan: &plan.Plan{Zones: []*plan.Zone{{Relays: []plan.Relay{{Name: "A", Ladder: ladder}, {Name: "B", Ladder: ladder}}}}},
	}
	new(Options).stamp(twins)
	require.NotEqual(t, twins.Loadings()["A"].Stamp, twins.Loadings()["B"].Stamp)
}
