package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// A `CapControl` makes its capacitor `switched`, with the steps that are out as a second shunt that is `open`. One on a capacitor in
// series is named as left out.
func TestAControlMakesEveryStepOfItsCapacitorSwitched(t *testing.T) {
	with := func(more string) *grid.Grid {
		g, _ := read(t, save(t, "steps.dss", comb(2, false)+"new capacitor.c bus1=t2 kvar=900 numsteps=3 states=(1 0 0)\n"+more), Options{})
		return g
	}
	const control = "new capcontrol.k element=line.t2 capacitor=c type=kvar onsetting=150 offsetting=-225"
	fixed, switched := with(control+" enabled=no"), with(control)
	require.Len(t, fixed.Shunts, 1)
	require.False(t, fixed.Shunts[0].Switched)
	require.Len(t, switched.Shunts, 2)
	in, out := switched.Shunts[0], switched.Shunts[1]
	require.Equal(t, [4]bool{true, false, true, true}, [4]bool{in.Switched, in.Open, out.Switched, out.Open})
	require.InEpsilon(t, in.XOhm/2, out.XOhm, 1e-6)
	require.InEpsilon(t, ampsAt(t, fixed, "l2", fault.AG), ampsAt(t, switched, "l2", fault.AG), 1e-9, "the steps that are out draw nothing")

	opened := with(control + "\nopen capacitor.c 1")
	require.Len(t, opened.Shunts, 1)
	require.True(t, opened.Shunts[0].Switched && opened.Shunts[0].Open)
}

func TestAShuntWithStepsIsSwitched(t *testing.T) {
	net := smallNet()
	net["shunt"] = []cells{{"bus": 2, "q_mvar": -0.1, "step": 1, "max_step": 4}, {"bus": 1, "q_mvar": -0.1, "step": 1, "max_step": 1}}
	g, _ := read(t, net.path(t), Options{})
	require.Len(t, g.Shunts, 3)
	require.Equal(t, [4]bool{true, true, true, false}, [4]bool{g.Shunts[0].Switched, g.Shunts[1].Switched, g.Shunts[1].Open, g.Shunts[2].Switched})
	require.InEpsilon(t, g.Shunts[0].XOhm/3, g.Shunts[1].XOhm, 1e-6)
}
