package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
)

// The values in this file are those of the OpenDSS engine.

func TestLoadsAreAllocatedAsTheEngineDoes(t *testing.T) {
	for name, want := range map[string][]float64{"allocate-loads": {2216, 739}, "nested-meters": {300, 641.38, 680.72, 515.94, 367.55, 817.03, 176}} {
		g, _ := read(t, "testdata/ordinary/"+name+".dss", Options{})
		var kw []float64
		for _, load := range g.Loads {
			kw = append(kw, load.KW)
		}
		require.InEpsilonSlice(t, want, kw, 0.01, name)
	}
}

func TestAnAllocationThatCannotBeRepeatedIsRefused(t *testing.T) {
	for script, want := range map[string]string{"": "no energy meter", "new energymeter.m line.head\nnew sensor.s element=line.tail": "sensor.s"} {
		_, _, err := Read(save(t, "m.dss", hamlet+"new load.l bus1=b xfkva=100\n"+script+"\nallocateloads"), Options{})
		require.ErrorContains(t, err, want)
	}
}

func TestBoostersAreRegulators(t *testing.T) {
	requireAmps(t, "testdata/ordinary/booster-regulator.dss", "f", fault.AG, 849)
	g, _ := read(t, "testdata/ordinary/boosters-in-wye.dss", Options{FixedTaps: true})
	require.InEpsilon(t, 875.7718, ampsAt(t, g, "f", fault.AllPhase), 1e-4)
	_, notes := read(t, "testdata/ordinary/boosters-in-wye.dss", Options{})
	require.Contains(t, notes, "t1 +8, t2 +8, t3 +9")
	_, _, err := Read(save(t, "m.dss", hamlet+"new transformer.t phases=1 buses=[b.1 h.1] kvs=[7.2 0.24] taps=[1 0]"), Options{})
	require.ErrorContains(t, err, "m.dss:5:")
}
