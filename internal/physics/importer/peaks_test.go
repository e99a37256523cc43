package importer

import (
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const oneLine = "new circuit.c basekv=12.47 bus1=s r1=0.1 x1=0.9 r0=0.1 x0=0.9\nnew line.l s f r1=0.3 x1=0.4 r0=0.6 x0=1.4 units=km\n"

// withSeries saves a script beside files whose multipliers peak at 2.5, at hour 9 where they have hours.
func withSeries(t *testing.T, script string) string {
	t.Helper()
	path := save(t, "m.dss", oneLine+strings.ReplaceAll(script, ";", "\n"))
	for name, values := range map[string]any{
		"one.csv": []byte("1\r\n2.5\r\n"), "wide.csv": []byte("hour,p\n1,1\n9,2.5\n"), "timed.csv": []byte("1,1\n9,2.5\n"),
		"pq.csv": []byte("1,4\n2.5,1\n"), "one.dbl": []float64{1, 2.5}, "timed.sng": []float32{1, 1, 9, 2.5},
	} {
		content, err := binary.Append(nil, binary.LittleEndian, values)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), name), content, 0o600))
	}
	return path
}

// A load's peak is the most that it draws, as given or at any point of its `daily`, `yearly` or `duty` shape. A shape may be in
// multipliers or in kW, normalised, and in any of OpenDSS's files. All loads are taken to peak together, so a feeder of single
// houses is proven for several times what it carries.
func TestALoadIsTakenAtItsPeak(t *testing.T) {
	const load = ";new load.f bus1=f kw=100 kvar=10 "
	for script, want := range map[string]complex128{
		"mult=(1 2.5)" + load + "daily=s":                                                    250 + 25i,
		"mult=(1 2.5)" + load + "yearly=s":                                                   250 + 25i,
		"mult=(1 2.5)" + load + "duty=s":                                                     250 + 25i,
		"mult=(.2 .5)" + load + "daily=s":                                                    100 + 10i,
		"mult=(1 2.5 9)" + load + "daily=s":                                                  250 + 25i,
		"mult=(1 2.5) qmult=(4 1)" + load + "daily=s":                                        250 + 40i,
		"mult=(1 1)" + load + "daily=s;edit loadshape.s mult=(1 2.5)":                        250 + 25i,
		"mult=(1 2.5);new loadshape.copy like=s" + load + "daily=copy":                       250 + 25i,
		"mult=(1 2.5)" + load + "daily=s status=fixed":                                       100 + 10i,
		"mult=(1 2.5)" + load + "duty=s duty=none":                                           100 + 10i,
		"mult=(1 2.5) action=normalize" + load + "daily=s":                                   100 + 10i,
		"mult=(1 2.5) pbase=0.5 action=normalize" + load + "daily=s":                         500 + 50i,
		"mult=(1 2.5)" + load + "daily=s;set loadmult=2 year=2 %growth=10":                   550 + 55i,
		"mult=(1 2.5)" + load + "yearly=s status=exempt;set loadmult=2":                      500 + 50i,
		"mult=(1 250) useactual=yes" + load + "daily=s kw=5 pf=1":                            250,
		"mult=(1 250)" + load + "daily=s;edit loadshape.s useactual=yes":                     250 + 10i,
		"mult=(1 250) useactual=yes" + load + "daily=s;set loadmult=0.5":                     250,
		"mult=(1 2.5) useactual=yes;batchedit loadshape..* useactual=no" + load + "yearly=s": 250 + 25i,
		"mult=(file=one.csv)" + load + "daily=s":                                             250 + 25i,
		"mult=(file=wide.csv col=2 header=yes)" + load + "daily=s":                           250 + 25i,
		"mult=(dblfile=one.dbl)" + load + "daily=s":                                          250 + 25i,
		"csvfile=one.csv" + load + "daily=s":                                                 250 + 25i,
		"interval=0 csvfile=timed.csv" + load + "daily=s":                                    250 + 25i,
		"interval=0 sngfile=timed.sng" + load + "daily=s":                                    250 + 25i,
		"pqcsvfile=pq.csv" + load + "daily=s":                                                250 + 40i,
	} {
		g, _ := read(t, withSeries(t, "new loadshape.s npts=2 "+script), Options{})
		require.InDelta(t, real(want), g.Loads[0].KW, 1e-6, script)
		require.InDelta(t, imag(want), g.Loads[0].KVAr, 1e-6, script)
	}
}

// A shape that is not defined is refused, and so is a growth shape if any solution or the end has a `Year`. So are a site's power
// above five times its rating, and a negative load whose shape makes it draw too.
func TestAPeakThatCannotBeKnownIsRefused(t *testing.T) {
	for script, want := range map[string]string{
		"new load.f bus1=f kw=1 daily=typo":                                                    "m.dss:3: load.f: daily=typo: no loadshape",
		"new loadshape.s npts=2 useactual=yes csvfile=lost.csv;new load.f bus1=f kw=1 daily=s": "m.dss:3: loadshape.s: csvfile=lost.csv",
		"new loadshape.s npts=2 mult=(file=wide.csv);new load.f bus1=f kw=1 daily=s":           "row 1 of the file has no number in column 1",
	} {
		_, _, err := Read(withSeries(t, script), Options{})
		require.ErrorContains(t, err, want)
	}
}

func TestOtherSeriesWidenTheGrid(t *testing.T) {
	gridOf := func(script string) *grid.Grid {
		g, _ := read(t, withSeries(t, "new loadshape.s npts=2 mult=(1 2.5);new loadshape.both npts=2 mult=(-2 1);"+script), Options{})
		return g
	}
	machine := gridOf("new generator.g bus1=f kw=100 kva=125 xdpp=0.2 daily=s;set genmult=2").Sites[0]
	require.Equal(t, []float64{500, 0.8}, []float64{machine.KVA, machine.XPU}, "it keeps its ohms")
	require.Equal(t, 200.0, gridOf("new generator.g bus1=f kw=100 daily=both").Loads[0].KW, "it draws, too")
	require.Equal(t, 125.0, gridOf("new storage.b bus1=f kwrated=100 kva=125 daily=s").Sites[0].KVA, "the engine holds it to that")
	require.Contains(t, gridOf("new load.f bus1=f kw=100 daily=both").LeftOut[0], "the export of load f")
	lighter := gridOf("new load.f bus1=f kw=100;set loadmult=1.5;solve;set loadmult=0.5;solve")
	require.Equal(t, 150.0, lighter.Limits.MaxLoad*totalKW(lighter))
	require.Equal(t, 2.5, gridOf("new load.f bus1=f kw=100;set ldcurve=s").Limits.MaxLoad)

	limits := gridOf("new loadshape.v npts=2 mult=(0.875 1.125);edit vsource.source daily=v").Limits
	require.Equal(t, []float64{0.875, 1.125}, []float64{limits.MinSourcePU, limits.MaxSourcePU})

	motor := gridOf("new indmach012.m bus1=f kw=400 kva=500 puxs=0.1 puxr=0.1 puxm=1e9").Loads[0]
	require.Equal(t, 400.0, motor.KW)
	require.InDelta(t, 2500, motor.StartKVA, 0.01)
}

// saved wraps a Python object as pandapower.to_json does.
func saved(t *testing.T, class string, object any) cells {
	t.Helper()
	text, err := json.Marshal(object)
	require.NoError(t, err)
	return cells{"_class": class, "_object": string(text), "orient": "split"}
}

func TestPandapowerPeaks(t *testing.T) {
	frame := saved(t, "DataFrame", cells{"columns": []string{"day", "H0_pload"}, "index": []int{0, 1}, "data": [][]float64{{0.5, 1}, {2, 1.5}}})
	control := func(table, column string) cells {
		return cells{"object": saved(t, "ConstControl", cells{
			"element": table, "variable": column, "element_index": []int{0}, "profile_name": []string{"day"}, "scale_factor": 2,
			"data_source": saved(t, "DFData", cells{"df": frame}),
		})}
	}
	net := smallNet()
	net["load"] = []cells{
		{"bus": 2, "p_mw": 1}, {"bus": 2, "p_mw": 1, "scaling": 1.8}, {"bus": 2, "p_mw": 1, "controllable": true, "max_p_mw": 3},
		{"bus": 2, "p_mw": 1, "profile": "H0"},
	}
	net["sgen"] = []cells{{"bus": 2, "p_mw": 1, "sn_mva": 1, "k": 1.2}, {"bus": 2, "p_mw": 1, "sn_mva": 1, "k": 1.2, "scaling": 2}}
	net["controller"] = []cells{control("load", "p_mw"), control("sgen", "scaling"), control("ext_grid", "vm_pu")}
	profiles, err := json.Marshal(cells{"load": frame})
	require.NoError(t, err)
	g, _ := read(t, save(t, "net.json", strings.Replace(net.text(t), `"f_hz"`, `"profiles":`+string(profiles)+`,"f_hz"`, 1)), Options{})
	require.Equal(t, []float64{4000, 1800, 3000, 1500}, []float64{g.Loads[0].KW, g.Loads[1].KW, g.Loads[2].KW, g.Loads[3].KW})
	require.Equal(t, []float64{4000, 2000}, []float64{g.Sites[0].KVA, g.Sites[1].KVA})
	require.Len(t, g.LeftOut, 1)
	require.Contains(t, g.LeftOut[0], "the time series of controller 2")
}

// Where a model says what its wires are, each conductor gets a `withstand_ka`. Models do not name the metal, so it follows from the
// resistance, and is the lower of copper's and aluminium's. ACSR stands about a third more, so put the maker's figure in the grid
// where you have it.
func TestConductorsThatAreNamedHaveAWithstand(t *testing.T) {
	// Data sheets give 17.4 kA for 185 mm2 of aluminium in XLPE, and 70 mm2 of bare aluminium stands about 9.
	for want, line := range map[float64]cells{
		17.4: {"std_type": "NA2XS2Y 1x185", "type": "cs", "r_ohm_per_km": 0.161}, 9: {"q_mm2": 70, "type": "ol", "r_ohm_per_km": 0.413}, 0: {},
	} {
		net := smallNet()
		for column, value := range line {
			net["line"][0][column] = value
		}
		g, _ := read(t, net.path(t), Options{})
		ka := g.Conductors[g.Lines[0].Conductor].WithstandKA
		require.True(t, ka <= want && ka >= 0.85*want, "%g for %g", ka, want)
	}
}

// The amps are the OpenDSS engine's.
func TestARegulatorInReverseFlow(t *testing.T) {
	text, err := os.ReadFile(cases + "reversed-regulator.dss")
	require.NoError(t, err)
	for edit, want := range map[string]float64{
		"": 1831, "revvreg=116": 1904, "revr=3 revx=5": 1832, "revneutral=yes": 1880, "cogen=yes revvreg=110": 1745, "revthreshold=5000": 2011,
	} {
		g, _ := read(t, save(t, "m.dss", string(text)+"\nedit regcontrol.reg "+edit), Options{})
		require.InEpsilon(t, want, ampsAt(t, g, "f", fault.ABC), 0.01, edit)
	}
}

// SimBench's `profiles` are read. One that goes above 1 multiplies its element, and one that goes below zero reverses it. A
// single-phase load with one gets a `profile` of its own.
func TestAProfileCountsWithItsSignAndItsHours(t *testing.T) {
	frame := saved(t, "DataFrame", cells{"columns": []string{"both", "low_pload", "lead_qload"}, "index": []int{0, 1}, "data": [][]float64{{1, 1, 1}, {-0.5, 0.3, -1}}})
	profiles, err := json.Marshal(cells{"load": frame})
	require.NoError(t, err)
	with := func(table string, element cells) *grid.Grid {
		net := smallNet()
		net["load"], net["sgen"] = nil, nil
		net[table] = []cells{element}
		g, _ := read(t, save(t, "net.json", strings.Replace(net.text(t), `"f_hz"`, `"profiles":`+string(profiles)+`,"f_hz"`, 1)), Options{})
		return g
	}
	g := with("sgen", cells{"bus": 2, "p_mw": 4, "sn_mva": 4, "k": 1.2, "profile": "both"})
	require.Len(t, g.Loads, 1, "a generator that pumps is a load")
	require.Equal(t, 2000.0, g.Loads[0].KW)

	g = with("load", cells{"bus": 2, "p_mw": 1, "profile": "both"})
	require.Len(t, g.Sites, 1)
	require.Equal(t, []float64{1000, 500}, []float64{g.Loads[0].KW, g.Sites[0].KVA})

	g = with("load", cells{"bus": 2, "p_mw": 1, "q_mvar": 0.5, "profile": "lead"})
	require.Empty(t, g.Sites)
	require.NotEmpty(t, g.Shunts)

	require.NotEmpty(t, with("asymmetric_load", cells{"bus": 2, "p_a_mw": 1, "profile": "low"}).Loads[0].Profile)
	require.Empty(t, with("asymmetric_load", cells{"bus": 2, "p_a_mw": 1}).Loads[0].Profile)
}
