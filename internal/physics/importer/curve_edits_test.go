package importer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheUsersSettingsDoNotMoveToAnotherInputsCurveOfTheSameName(t *testing.T) {
	i := newListedCurve(t)
	i.edit(i.out, "tms = 1.0", "tms = 2.0")
	i.TypeFile = save(t, "t.toml", "version = 1\n"+declaredCurve("k", 2, 1))
	_, err := i.again()
	require.ErrorContains(t, err, `relay R is on the curve "k", and another input's curve now has that name`)

	i.edit(i.out, "name = 'k'", "name = 'k-table'")
	i.edit(i.out, "curve = 'k'", "curve = 'k-table'")
	i.mustAgain()
	phase := relaysByName(i.grid())["R"].Fixed.Phase
	require.Equal(t, 6.0, phase.Time(2*phase.PickupA))
}

func TestACorrectedCurveLeavesTheUsersSettingsOnIt(t *testing.T) {
	i := newListedCurve(t)
	i.edit(i.out, "tms = 1.0", "tms = 2.0")
	i.edit(i.CurveList, "k,2,,3", "k,2,,4")
	for range 2 {
		i.mustAgain()
		phase := relaysByName(i.grid())["R"].Fixed.Phase
		require.Equal(t, 8.0, phase.Time(2*phase.PickupA))
	}
}

func TestAnEditOnACurveThatWasScaledIsNotDropped(t *testing.T) {
	scaled, err := os.ReadFile("testdata/scaled-curves.toml")
	require.NoError(t, err)
	i := newListedCurve(t)
	i.out = save(t, "grid.toml", string(scaled))
	i.edit(i.out, "tms = 1.0", "tms = 2.0")
	_, err = i.again()
	require.ErrorContains(t, err, `relay R is on the curve "k-table", whose multiples`)

	i.edit(i.out, "'k-table'\npoints = [[1.0, 3.0], [10.0, 0.1]]", "'k-table'\npoints = [[2.0, 3.0], [20.0, 0.1]]")
	i.edit(i.out, "pickup_a = 200.0", "pickup_a = 100.0")
	i.mustAgain()
	require.Equal(t, 6.0, relaysByName(i.grid())["R"].Fixed.Phase.Time(200))
}
