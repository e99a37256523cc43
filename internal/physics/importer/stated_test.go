package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

func scripted(t *testing.T, script string, supplied draft.Supplied) *grid.Grid {
	t.Helper()
	g, _ := read(t, withSeries(t, script), Options{Supplied: supplied})
	return g
}

// Only the flags for the source replace what a model states.
func TestAFlagForMissingDataReplacesNothingThatIsStated(t *testing.T) {
	sites := scripted(t, "new pvsystem.a bus1=f kva=100 limitcurrent=yes vminpu=0.5;new pvsystem.b bus1=f kva=100", draft.Supplied{InverterLimitPU: 1.1}).Sites
	require.Equal(t, []float64{2, 1.1}, []float64{sites[0].LimitPU, sites[1].LimitPU}, "its own limit")

	earthed := scripted(t, "edit vsource.source r0=40.1", draft.Supplied{SourceMVA: 100}).Sources[0]
	require.InDelta(t, earthed.R1Ohm+40, earthed.R0Ohm, 0.001, "another strength leaves the earthing resistor")
	require.InDelta(t, earthed.X1Ohm, earthed.X0Ohm, 0.001)

	net := smallNet()
	net["ext_grid"][0] = cells{"bus": 0, "s_sc_max_mva": 1000, "rx_max": 0.5, "x0x_max": 2, "r0x0_max": 40}
	plain, _ := read(t, net.path(t), Options{})
	flagged, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{SourceXR: 20, SourceZ0Z1: 1}})
	require.Equal(t, plain.Sources, flagged.Sources)

	net["ext_grid"][0] = cells{"bus": 0, "s_sc_max_mva": 1000}
	g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{SourceXR: 20, SourceZ0Z1: 3}})
	s := g.Sources[0]
	require.InEpsilonSlice(t, []float64{20, 3, 3}, []float64{s.X1Ohm / s.R1Ohm, s.X0Ohm / s.X1Ohm, s.R0Ohm / s.R1Ohm}, 1e-4, "they still supply what is missing")
}

func TestAShapesFileIsFoundInTheScriptsFolderOfThatMoment(t *testing.T) {
	for moves, kw := range map[string]float64{"compile later/m.dss": 400, "cd later": 400, "set datapath=later": 400, "redirect later/m.dss": 250} {
		path := withSeries(t, moves+";new loadshape.s npts=2 mult=(file=one.csv);new loadshape.c npts=2 csvfile=one.csv;cd ..;"+
			"new load.a bus1=f kw=100 daily=s;new load.b bus1=f kw=100 daily=c")
		later := filepath.Join(filepath.Dir(path), "later")
		require.NoError(t, os.Mkdir(later, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(later, "m.dss"), nil, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(later, "one.csv"), []byte("1\n4\n"), 0o600))
		g, _ := read(t, path, Options{})
		require.InDeltaSlice(t, []float64{kw, kw}, []float64{g.Loads[0].KW, g.Loads[1].KW}, 1e-6, moves)
	}
}

// Each `Solve` counts, with the loads and shapes as they then stood, and so does the script's end.
func TestALoadCountsAtTheMostThatAnySolutionHad(t *testing.T) {
	for script, want := range map[string]complex128{
		"solve;edit load.f kw=100 kvar=10;solve":                               400 + 40i,
		"solve;batchedit load..* kw=100 kvar=90":                               400 + 90i,
		"edit load.f kw=100 kvar=10;solve":                                     100 + 10i,
		"calcvoltagebases;edit load.f kw=100 kvar=10":                          100 + 10i,
		"disable load.f;solve;edit load.f kw=100 kvar=10 enabled=yes":          100 + 10i,
		"edit load.f pf=1 xfkva=800;solve;set allocationfactors=0.1;solve":     400,
		"solve;new load.g like=f bus1=f kw=100 kvar=10;edit load.f kw=1 pf=1;": 400 + 40i,
	} {
		loads := scripted(t, "new load.f bus1=f kw=400 kvar=40;"+script, draft.Supplied{}).Loads
		require.InDeltaSlice(t, []float64{real(want), imag(want)}, []float64{loads[0].KW, loads[0].KVAr}, 1e-6, script)
		if strings.Contains(script, "like") {
			require.InDelta(t, 100, loads[1].KW, 1e-6, "a copy was in no solution before it")
		}
	}
	require.Len(t, scripted(t, "new load.f bus1=f kw=400;solve;disable load.f;solve", draft.Supplied{}).Loads, 1)
	require.Empty(t, scripted(t, "new load.f bus1=f kw=400;disable load.f;solve", draft.Supplied{}).Loads)
}

func TestLoadsThatDifferBetweenSolutionsHaveProfilesOfTheirOwn(t *testing.T) {
	const loads = "new load.a bus1=f.1 phases=1 kw=400 pf=0.9;new load.b bus1=f.2 phases=1 kw=400 pf=0.9;solve;"
	for script, want := range map[string]struct {
		profiles []string
		spread   float64
	}{
		"disable load.b;solve":                    {[]string{"steady", "b"}, 1},
		"edit load.b kw=100":                      {[]string{"steady", "b"}, 0.75},
		"edit load.b kw=800;solve":                {[]string{"steady", "b"}, 0.5},
		"edit load.b pf=1":                        {[]string{"steady", "steady", "b~2"}, 1},
		"new load.c bus1=f.3 phases=1 kw=400":     {[]string{"steady", "steady", "c"}, 1},
		"batchedit load..* kw=100;solve":          {[]string{"", ""}, 0},
		"edit load.b kw=100;edit load.b kw=400":   {[]string{"", ""}, 0},
		"new load.c bus1=f kw=400;disable load.c": {[]string{"", ""}, 0},
	} {
		g := scripted(t, loads+script, draft.Supplied{})
		var profiles []string
		for _, load := range g.Loads {
			profiles = append(profiles, load.Profile)
		}
		require.Equal(t, want.profiles, profiles, script)
		require.InDelta(t, want.spread, g.Limits.ProfileSpread, 1e-9, script)
	}
}

func TestALoadCountsWithTheShapesAndPropertiesOfEachSolution(t *testing.T) {
	const first = "new loadshape.high npts=2 mult=(1 3);new loadshape.low npts=2 mult=(1 0.5);new load.small bus1=f kw=1;" +
		"new load.f bus1=f kw=400 pf=1 daily=high;solve;"
	for _, script := range []string{"edit load.f daily=low", "edit load.f like=small", "edit load.f status=fixed", "edit loadshape.high mult=(1 1)"} {
		require.InDelta(t, 1200, scripted(t, first+script+";solve", draft.Supplied{}).Loads[1].KW, 1e-6, script)
	}

	// The two part company only in the first solution.
	g := scripted(t, "new loadshape.s npts=2 mult=(1 0);new load.a bus1=f.1 phases=1 kw=400 daily=s;new load.b bus1=f.2 phases=1 kw=400;"+
		"solve;edit load.b daily=s", draft.Supplied{})
	require.NotEqual(t, g.Loads[0].Profile, g.Loads[1].Profile)
	require.InDelta(t, 1, g.Limits.ProfileSpread, 1e-9)
}

func TestTheSpreadIsTheWidestOfAnyOneSolution(t *testing.T) {
	const loads = "new load.a bus1=f.1 phases=1 kw=400;new load.b bus1=f.2 phases=1 kw=400;"
	for script, want := range map[string]float64{
		"solve;new loadshape.x npts=2 mult=(0.5 1);new loadshape.y npts=2 mult=(0.25 1);edit load.a daily=x;edit load.b daily=y": 0.25,
		"edit load.a status=fixed;set loadmult=0.25;solve;set loadmult=1;solve":                                                  0.75,
		"edit load.a status=exempt;set loadmult=2;solve;set loadmult=1":                                                          0.5,
		"edit load.a status=fixed;solve":               0,
		"set loadmult=0.25;solve;set loadmult=1;solve": 0,
	} {
		require.InDelta(t, want, scripted(t, loads+script, draft.Supplied{}).Limits.ProfileSpread, 1e-9, script)
	}
}

func TestAnExemptLoadWithAShapeLeavesTheOthersAtAnyLoadMultButOne(t *testing.T) {
	const loads = "new loadshape.s npts=2 mult=(0.5 1);new load.a bus1=f.1 phases=1 kw=400 daily=s status=exempt;new load.b bus1=f.2 phases=1 kw=400 daily=s;"
	for multiplier, want := range map[string]float64{"2": 0.5, "0.25": 0.75, "1": 0} {
		g := scripted(t, loads+"set loadmult="+multiplier+";solve", draft.Supplied{})
		require.InDelta(t, want, g.Limits.ProfileSpread, 1e-9, multiplier)
		require.Equal(t, want > 0, g.Loads[0].Profile != g.Loads[1].Profile, multiplier)
	}
}

// If a load goes below zero, by its shape or in an earlier `Solve`, its export is named in `left_out`.
func TestALoadThatWasASourceInAnEarlierSolutionIsNamed(t *testing.T) {
	for script, loads := range map[string]int{"edit load.f kw=100": 1, "disable load.f": 0} {
		g := scripted(t, "new load.f bus1=f kw=-400;solve;"+script, draft.Supplied{})
		require.Len(t, g.Loads, loads, script)
		require.Contains(t, strings.Join(g.LeftOut, ";"), "the export of load f", script)
	}
}

// A load whose kvar changes sign gets another load, for its peak the other way.
func TestKvarThatChangesSignHasAPeakEachWay(t *testing.T) {
	for _, script := range []string{
		"new loadshape.s npts=3 mult=(1 1 1) qmult=(1 0 -0.9);new load.f bus1=f kw=10 kvar=-1200 daily=s",
		"new load.f bus1=f kw=10 kvar=-1200;solve;edit load.f kvar=1080",
	} {
		loads := scripted(t, script, draft.Supplied{}).Loads
		require.Len(t, loads, 2, script)
		require.InDeltaSlice(t, []float64{-1200, 1080}, []float64{loads[0].KVAr, loads[1].KVAr}, 1e-6, script)
	}
}

// `faults` on a model takes loads as OpenDSS's fault study does: as the script leaves them, without shapes.
func TestAFaultStudyHasTheLoadsThatTheScriptEndsWith(t *testing.T) {
	path := withSeries(t, "new load.a bus1=f kw=400;new load.b bus1=f kw=400;solve;disable load.a;edit load.b kw=100;solve")
	g, _ := read(t, path, Options{CurrentsOnly: true})
	require.Len(t, g.Loads, 1)
	require.InDelta(t, 100, g.Loads[0].KW, 1e-6)
}

func TestALimitOfADispatchIsNotScaled(t *testing.T) {
	net := smallNet()
	net["load"] = []cells{{"bus": 2, "p_mw": 2, "q_mvar": 1, "scaling": 0.3, "controllable": true, "max_p_mw": 5, "min_p_mw": -1, "max_q_mvar": 0.1}}
	net["sgen"] = []cells{{"bus": 2, "p_mw": 1, "sn_mva": 3, "k": 1.2, "scaling": 0.1, "controllable": true, "min_p_mw": -2}}
	g, _ := read(t, net.path(t), Options{})
	loads, sites := map[string]grid.Load{}, map[string]float64{}
	for _, load := range g.Loads {
		loads[load.Name] = load
	}
	for _, site := range g.Sites {
		sites[site.Name] = site.KVA
	}
	require.InDeltaSlice(t, []float64{5000, 1000, 1000, 2000}, []float64{loads["load 0"].KW, loads["load 0"].KVAr, sites["load 0"], loads["sgen 0"].KW}, 1e-6)
}

func TestAnExemptLoadWithNoShapeFollowsLoadMultInAYearlyRun(t *testing.T) {
	const loads = "new load.a bus1=f.1 phases=1 kv=7.2 kw=400 status=exempt;new load.b bus1=f.2 phases=1 kv=7.2 kw=400;"
	for script, want := range map[string]struct{ kw, spread float64 }{
		"set loadmult=2;solve mode=yearly":                                       {800, 0.5},
		"set loadmult=2 mode=y;solve;set mode=snap;solve":                        {800, 0.5},
		"set loadmult=0.25;solve mode=yearly":                                    {400, 0.75},
		"new loadshape.s npts=2 mult=(1 1);edit load.b yearly=s;set loadmult=2 ": {800, 0.5},
		"solve mode=yearly":                                                      {400, 0},
	} {
		g := scripted(t, loads+script, draft.Supplied{})
		require.InDelta(t, want.kw, g.Loads[0].KW, 1e-6, script)
		require.InDelta(t, want.spread, g.Limits.ProfileSpread, 1e-9, script)
	}
}

func TestAMotorCountsAsEachSolutionHadIt(t *testing.T) {
	const motor = "new indmach012.m bus1=f kw=400 kva=500 puxs=0.1 puxr=0.1 puxm=1e9;"
	for _, script := range []string{"disable indmach012.m;solve", "edit indmach012.m kw=100 kva=125", "edit indmach012.m kw=-100"} {
		g := scripted(t, motor+"solve;"+script, draft.Supplied{})
		require.Len(t, g.Loads, 1, "the motor is gone after %s", script)
		require.InDelta(t, 400, g.Loads[0].KW, 1e-6, script)
		require.InDelta(t, 2500, g.Loads[0].StartKVA, 0.01, script)
		require.Len(t, g.Sites, 1, script)
	}
	g := scripted(t, motor+"disable indmach012.m;solve", draft.Supplied{})
	require.Empty(t, g.Loads)
	require.Empty(t, g.Sites)
	g, _ = read(t, withSeries(t, motor+"solve;disable indmach012.m"), Options{CurrentsOnly: true})
	require.Empty(t, g.Sites, "a fault study has only the last case")
}

func TestWhatDoesNotFollowLoadMultPartsFromTheLoadsThatDo(t *testing.T) {
	const first = "new loadshape.kw npts=2 mult=(400 400) useactual=yes;new load.b bus1=f.2 phases=1 kv=7.2 kw=400 pf=1;"
	for _, other := range []string{"load.a daily=kw pf=1", "indmach012.a kw=400 kva=500 conn=wye", "generator.a kw=-400 pf=1"} {
		for levels, want := range map[string]float64{
			"set loadmult=0.25;solve;set loadmult=1;solve": 0.75, "set %growth=100 year=1;solve;set year=2;solve": 0.5, "solve": 0,
		} {
			g := scripted(t, first+"new "+other+" bus1=f.1 phases=1 kv=7.2;"+levels, draft.Supplied{})
			require.GreaterOrEqual(t, g.Limits.ProfileSpread, want, "%s; %s", other, levels)
			require.Equal(t, want > 0, g.Limits.ProfileSpread > 0, "%s; %s", other, levels)
		}
	}
}

// `max_load` covers a `Solve` at a higher `LoadMult` or `Year` than the script ends with, and any `LDCurve`.
func TestEveryLevelThatAModeOfSolutionSetsIsCovered(t *testing.T) {
	const first = "new loadshape.high npts=2 mult=(1 3);new loadshape.low npts=2 mult=(1 0.5);new load.f bus1=f kw=400;"
	for script, want := range map[string]float64{
		"set ldcurve=high;solve mode=ld1;set ldcurve=low;solve":                                     3,
		"set ldcurve=high;solve mode=ld1;edit loadshape.high mult=(1 1)":                            3,
		"set ldcurve=high %growth=100 year=2;solve mode=ld1;set year=1;solve":                       6,
		"set loadmult=0.25;solve;solve mode=peakday":                                                1,
		"set loadmult=0.25;solve mode=autoadd":                                                      1,
		"edit load.f status=fixed;set loadmult=0.25 %growth=100 year=2;solve;set loadmult=1 year=1": 2,
		"set loadmult=0.25;solve mode=m2":                                                           1,
		"set loadmult=0.25;solve mode=daily;solve mode=mf":                                          1,
	} {
		g := scripted(t, first+script, draft.Supplied{})
		require.InDelta(t, 400*want, g.Limits.MaxLoad*totalKW(g), 1e-9, script)
	}
	require.Contains(t, scripted(t, first+"solve mode=m1", draft.Supplied{}).LeftOut[0], "Monte Carlo")
}

// The first `daily` shape stays the yearly one until `yearly` is given.
func TestALoadsFirstDailyShapeStaysItsYearlyOne(t *testing.T) {
	const first = "new loadshape.high npts=2 mult=(1 3);new loadshape.low npts=2 mult=(1 0.5);new load.f bus1=f kw=400 daily=high;edit load.f "
	for script, want := range map[string]float64{"daily=low": 1200, "daily=none": 1200, "daily=low yearly=low": 400, "yearly=none daily=low": 400} {
		require.InDelta(t, want, scripted(t, first+script, draft.Supplied{}).Loads[0].KW, 1e-6, script)
	}
}

// `--source-mva` replaces both strengths of an `ext_grid`, but keeps a weaker `s_sc_min_mva` that stands alone. With that flag,
// `x0x` may be the network's or a neutral reactor's, so the outage case takes the larger Z0 of the two.
func TestASuppliedStrengthKeepsAWeakerOutageCase(t *testing.T) {
	net := smallNet()
	delete(net["ext_grid"][0], "s_sc_max_mva")
	net["ext_grid"][0]["s_sc_min_mva"] = 100
	g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{SourceMVA: 1000}})
	require.NotNil(t, g.Sources[0].Outage)
	require.InEpsilon(t, 10*g.Sources[0].X1Ohm, g.Sources[0].Outage.X1Ohm, 1e-3)

	_, _, err := Read(net.path(t), Options{})
	require.ErrorContains(t, err, "--source-mva")
}

func TestWhatAnEarlierSolutionDrewIsKeptHoweverItEnds(t *testing.T) {
	for script, want := range map[string]complex128{
		"new load.b bus1=f kw=400 kvar=0;solve;open load.b 1;solve":                                     400,
		"new load.b bus1=f kw=400 kvar=0;open load.b 1 1;solve;close load.b 1 1;solve":                  400,
		"new pvsystem.p bus1=f kva=100;open pvsystem.p 1 1;solve;close pvsystem.p 1 1":                  0,
		"new load.b bus1=f kw=400 kvar=0;open load.b 1;solve":                                           0,
		"new load.b bus1=f kw=400 kvar=0;new swtcontrol.s switchedobj=load.b;solve;~ action=open;solve": 400,
		"new indmach012.m bus1=f kw=400 kva=500 pf=1;solve;open indmach012.m 1;solve":                   400,
		"new generator.g bus1=f kw=-400 kva=500 pf=1;solve;edit generator.g kw=400":                     400,
		"new generator.g bus1=f kw=400 kva=500 kvar=-100;solve;edit generator.g kvar=0":                 100i,
	} {
		var drawn complex128
		for _, load := range scripted(t, script, draft.Supplied{}).Loads {
			drawn += complex(load.KW, load.KVAr)
		}
		require.Equal(t, want, drawn, "what was drawn is lost: %s", script)
	}
	_, _, err := Read(withSeries(t, "new growthshape.g npts=1 year=(1) mult=(1.15);new load.b bus1=f growth=g;set year=12;solve;set year=0"), Options{})
	require.ErrorContains(t, err, "growth shapes are not supported", "what was drawn is lost")
}
