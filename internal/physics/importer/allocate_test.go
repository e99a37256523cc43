package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
)

// The values in this file are those of the OpenDSS engine.

// `AllocateLoads` scales each load that is given by `xfkVA` or `kWh` until its `EnergyMeter` reads its `PeakCurrent`, in
// `NumAllocIterations` rounds, on the circuit as it then stands. Regulators settle and sites give their stated power, but no
// `CapControl` acts. It counts as one `Solve`. On two small circuits, each load is within 1% of the engine's.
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

// `AllocateLoads` with a `Sensor` or a `ZoneList` is refused, as are commands that rework the circuit, such as `Reduce`. Run them in
// OpenDSS, and import what `Save Circuit` writes.
func TestAnAllocationThatCannotBeRepeatedIsRefused(t *testing.T) {
	for script, want := range map[string]string{"": "no energy meter", "new energymeter.m line.head\nnew sensor.s element=line.tail": "sensor.s"} {
		_, _, err := Read(save(t, "m.dss", hamlet+"new load.l bus1=b xfkva=100\n"+script+"\nallocateloads"), Options{})
		require.ErrorContains(t, err, want)
	}
}

// A single-phase unit whose series winding leads from its shunt winding to a spare node of the same bus is read as a regulator, in
// wye or in open delta. Its tap may be zero or negative. Whatever is on the spare nodes moves to the bus `NAME.boosted`.
// Boosters in closed delta or in cascade on one bus are refused.
func TestBoostersAreRegulators(t *testing.T) {
	requireAmps(t, "testdata/ordinary/booster-regulator.dss", "f", fault.AG, 849)
	g, _ := read(t, "testdata/ordinary/boosters-in-wye.dss", Options{FixedTaps: true})
	require.InEpsilon(t, 875.7718, ampsAt(t, g, "f", fault.AllPhase), 1e-4)
	_, notes := read(t, "testdata/ordinary/boosters-in-wye.dss", Options{})
	require.Contains(t, notes, "t1 +8, t2 +8, t3 +9")
	_, _, err := Read(save(t, "m.dss", hamlet+"new transformer.t phases=1 buses=[b.1 h.1] kvs=[7.2 0.24] taps=[1 0]"), Options{})
	require.ErrorContains(t, err, "m.dss:5:")
}
