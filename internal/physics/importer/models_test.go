package importer

import (
	"math"
	"math/cmplx"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const models = "testdata/models/"

// edited saves a model with each old text replaced by the new one that follows it.
func edited(t *testing.T, name string, oldNew ...string) string {
	t.Helper()
	text, err := os.ReadFile(models + name)
	require.NoError(t, err)
	for i := 0; i < len(oldNew); i += 2 {
		require.Contains(t, string(text), oldNew[i])
	}
	return save(t, name, strings.NewReplacer(oldNew...).Replace(string(text)))
}

func requireAmps(t *testing.T, path, bus string, kind fault.Type, want float64) {
	t.Helper()
	g, _ := read(t, path, Options{})
	require.InDelta(t, want, ampsAt(t, g, bus, kind), 1, "amps at %s", bus)
}

func totalKW(g *grid.Grid) (kw float64) {
	for _, load := range g.Loads {
		kw += load.KW
	}
	return kw
}

func TestWhatDrawsPowerIsALoad(t *testing.T) {
	for file, kw := range map[string]float64{"running-motor.dss": 2300, "negative-sgen.json": 3300, "shape-then-kw.dss": 3000} {
		g, _ := read(t, models+file, Options{})
		require.InDelta(t, kw, totalKW(g), 0.001, file)
	}
}

func TestAnyGeneratorWithNegativePowerIsALoad(t *testing.T) {
	for table, row := range map[string]cells{
		"sgen":            {"p_mw": -3, "k": 1.2},
		"gen":             {"p_mw": -3, "xdss_pu": 0.2},
		"asymmetric_sgen": {"p_a_mw": -3, "p_b_mw": 1, "k": 1.2},
	} {
		net := smallNet()
		row["bus"], row["sn_mva"], net[table] = 2, 4, []cells{row}
		g, _ := read(t, save(t, "n.json", net.text(t)), Options{})
		require.InDelta(t, 3000, totalKW(g), 0.001, "kW drawn by %s", table)
	}
}

// A site's rating is `sn_mva`, or its scaled output at its peak if that is more.
func TestASiteIsAsLargeAsItsScaledOutput(t *testing.T) {
	g, _ := read(t, models+"scaled-up-sgen.json", Options{})
	require.InDelta(t, 6000, g.Sites[0].KVA, 0)
}

// The amps of the tests below are the OpenDSS engine's or pandapower's, unless they are worked out.
func TestACompensatorCarriesItsBusbarsLoad(t *testing.T) {
	requireAmps(t, models+"compensator-busbar-load.dss", "sub", fault.ABC, 4458)
}

func TestABankWorksWithoutOneOfItsThreeBuses(t *testing.T) {
	requireAmps(t, models+"idle-tertiary.json", "mv", fault.ABC, 12309)
}

func TestATapWithNoNeutralDoesNothing(t *testing.T) {
	requireAmps(t, models+"tap-without-neutral.json", "mv", fault.ABC, 5448)
}

func TestExternalGridsAreInPhaseAcrossABank(t *testing.T) {
	requireAmps(t, models+"two-grids-default-angle.json", "f", fault.ABC, 3646)
}

func TestAnAutotransformerHasOneStarPoint(t *testing.T) {
	requireAmps(t, models+"auto-neutral-reactor.dss", "sub", fault.AG, 2900)
	requireAmps(t, edited(t, "auto-neutral-reactor.dss", "x=3\n", "x=0.0001\n"), "sub", fault.AG, 5708)
}

func TestAnAutotransformersTapChangesOneCoil(t *testing.T) {
	requireAmps(t, models+"auto-tap.dss", "sub", fault.ABC, 2989)

	// A control that runs to its last tap leaves the bank as that tap does.
	for tapped, taps := range map[string]string{"2": "[1 1.1]", "1": "[0.9 1]"} {
		given, _ := read(t, edited(t, "auto-tap.dss", "[1 1.1]", taps), Options{})
		settled, _ := read(t, edited(t, "auto-tap.dss", "[1 1.1]", "[1 1]\nNew RegControl.c transformer=bank winding=2 tapwinding="+tapped+" ptratio=120 vreg=135"), Options{})
		require.Equal(t, given.Transformers, settled.Transformers)
	}
}

// A `Generator` of any model but 7 becomes a machine behind `Xdpp`, or `Xdp` if only that is given. One in wye is grounded solidly
// on node 0, and otherwise through what lies between its star point and ground.
func TestAMachineIsGroundedThroughItsNeutralImpedance(t *testing.T) {
	const file = "machine-neutral-reactor.dss"
	groundAmps := func(path string) float64 {
		g, _ := read(t, path, Options{})
		solver := fault.NewNetwork(g.Parts()[0]).NewSolver()
		solver.Set(fault.State{Load: 1, SourcePU: 1, Sites: []fault.SiteState{{Connected: true}}})
		return cmplx.Abs(solver.SolveBus(g.Sites[0].Bus, fault.AG, 0).Fault[0])
	}
	require.InDelta(t, 1831, groundAmps(models+file), 2, "amps at f")

	// With a resistor and no load, by sequence networks.
	both := func(a, b complex128) complex128 { return a * b / (a + b) }
	machine := complex(0.01, 0.2) * 12.47 * 12.47 / 4
	z1, z0 := both(0.1+1i+7*(0.3+0.4i), machine), both(0.2+1.5i+7*(0.7+1.4i), machine+3*4)
	require.InDelta(t, math.Sqrt(3)*12470/cmplx.Abs(2*z1+z0), groundAmps(edited(t, file, "r=0 x=1", "r=4 x=0", "kw=1000", "kw=0")), 2)

	_, _, err := Read(edited(t, file, "conn=delta", "bus1=f.1.2.3.4"), Options{})
	require.ErrorContains(t, err, file+":5: generator.set: its star point is also joined to load town")
}

// Unless `--relays` replaces it, a device is refused if it measures one current and opens another, as across a bank, a load or a
// source.
func TestARelayThatMeasuresAcrossABankIsRefused(t *testing.T) {
	for _, options := range []Options{keepSettings, {}} {
		_, _, err := Read(models+"relay-across-bank.dss", options)
		require.ErrorContains(t, err, "relay-across-bank.dss:6: relay.main: it measures one current and opens another")
		read(t, edited(t, "relay-across-bank.dss", "monitoredterm=1", "monitoredterm=2"), options)
	}
}

func TestARelayProtectsOnlyWhatLiesBeyondItsCTs(t *testing.T) {
	const feeder = stiff + "new line.a s a\nnew line.b a b\nnew line.c b c\nnew relay.r "
	for relay, want := range map[string]string{
		"monitoredobj=line.b monitoredterm=2 switchedterm=1":     "b.switch",
		"monitoredobj=line.b monitoredterm=1 switchedterm=2":     "b.switch",
		"monitoredobj=line.c switchedobj=line.b":                 "c",
		"monitoredobj=line.b monitoredterm=1 switchedobj=line.c": "c",
	} {
		g, _ := read(t, save(t, "m.dss", feeder+relay), Options{})
		require.Equal(t, want, g.Lines[relaysByName(g)["r"].Line].Name, relay)
	}
	_, _, err := Read(save(t, "m.dss", feeder+"monitoredobj=line.c switchedobj=line.b\nnew load.between bus1=b kw=500"), Options{})
	require.ErrorContains(t, err, "it measures one current and opens another")
}

func TestAListsRowReplacesEveryLegOfASite(t *testing.T) {
	g, _ := read(t, models+"two-leg-site.dss", Options{SiteList: models + "two-leg-site.csv"})
	require.Len(t, g.Sites, 1)
	require.Nil(t, g.Sites[0].Leg)
}

// A row replaces the model's site of the same name, with all of its phases. The name may have OpenDSS's class, as in
// `PVSystem.barn`.
func TestAListedSiteMayHaveItsClass(t *testing.T) {
	g, _ := read(t, models+"two-leg-site.dss", Options{SiteList: edited(t, "two-leg-site.csv", "barn", "PVSystem.barn")})
	require.Len(t, g.Sites, 1)

	model := save(t, "m.dss", stiff+"new line.a s a\nnew generator.farm bus1=a kva=5000\nnew storage.farm bus1=a kva=100")
	const list = "site,bus,kind,kva\nStorage.farm,a,battery,250\n"
	g, _ = read(t, model, Options{SiteList: save(t, "sites.csv", list)})
	require.Len(t, g.Sites, 2)
	require.ElementsMatch(t, []float64{5000, 250}, []float64{g.Sites[0].KVA, g.Sites[1].KVA})
	_, _, err := Read(model, Options{SiteList: save(t, "sites.csv", list+"farm~1,a,battery,1\nfarm~2,a,battery,1\n")})
	require.ErrorContains(t, err, "an earlier row gives the model's")
}

func TestAListedSiteReplacesNoneOfAnotherClass(t *testing.T) {
	model := save(t, "m.dss", stiff+"new line.a s a\nnew generator.farm bus1=a kva=5000")
	g, _ := read(t, model, Options{SiteList: save(t, "sites.csv", "site,bus,kind,kva\nStorage.farm,a,battery,250\n")})
	require.Len(t, g.Sites, 2)
}

func TestANameThatFitsTwoThingsIsAnError(t *testing.T) {
	_, _, err := Read(models+"twin-names.json", Options{SiteList: models + "twin-names.csv"})
	require.ErrorContains(t, err, `twin-names.csv:2: column bus: "Mill" fits 2 of the model's; in its order they are Mill~1, Mill~2`)
	for name, want := range map[string]string{"Mill~1": "Mill", "Mill~2": "Mill~2"} {
		g, _ := read(t, models+"twin-names.json", Options{SiteList: edited(t, "twin-names.csv", "Mill", name)})
		require.Equal(t, want, g.Buses[g.Sites[0].Bus].Name)
	}

	twins := edited(t, "two-leg-site.dss", "pmpp=2000", "pmpp=2000\nNew Storage.barn bus1=f kva=6000 controlmode=gfm")
	_, _, err = Read(twins, Options{SiteList: models + "two-leg-site.csv"})
	require.ErrorContains(t, err, `column site: "barn" fits 2 of the model's; in its order they are barn~1, barn~3`)
	g, _ := read(t, twins, Options{})
	require.Equal(t, "barn~3", g.Islands[0].Site)
}

func TestAGeneratorThatMayBeDispatchedBelowZeroIsALoad(t *testing.T) {
	for controllable, kw := range map[bool]float64{true: 3000, false: 0} {
		net := smallNet()
		net["gen"] = []cells{{"bus": 2, "sn_mva": 2, "p_mw": 1, "xdss_pu": 0.2, "controllable": controllable, "min_p_mw": -3, "max_p_mw": 4}}
		g, _ := read(t, save(t, "n.json", net.text(t)), Options{})
		require.InDelta(t, kw, totalKW(g), 0.001, "kW drawn")
		require.InDelta(t, map[bool]float64{true: 4000, false: 2000}[controllable], g.Sites[0].KVA, 0)
	}
}

func TestARelayMayMeasureInABanksBushings(t *testing.T) {
	const file, own = "relay-across-bank.dss", "monitoredterm=1 switchedobj=Transformer.bank switchedterm=2"
	for _, options := range []Options{keepSettings, {}} {
		g, _ := read(t, edited(t, file, own, "monitoredterm=2 switchedobj=Line.head switchedterm=1"), options)
		require.Equal(t, "head", g.Lines[relaysByName(g)["main"].Line].Name)
		for _, other := range [][]string{
			{own, "monitoredterm=1 switchedobj=Line.head switchedterm=1"},
			{own, "monitoredterm=2 switchedobj=Line.head switchedterm=1", "Load.town bus1=f", "Load.town bus1=sub"},
		} {
			_, _, err := Read(edited(t, file, other...), options)
			require.ErrorContains(t, err, "it measures one current and opens another")
		}
	}
}

func TestARelayThatMeasuresAnotherBranchOfItsBusIsRefused(t *testing.T) {
	for _, model := range []string{
		"new line.a s a\nnew line.b s b\nnew relay.r monitoredobj=line.a switchedobj=line.b",
		"new transformer.a buses=[s a]\nnew line.b s b\nnew relay.r monitoredobj=transformer.a switchedobj=line.b",
		"new line.a s a\nnew transformer.b buses=[s b]\nnew relay.r monitoredobj=line.a switchedobj=transformer.b",
		"new line.a s a\nnew line.b a b\nnew line.tie a b enabled=no\nnew relay.r monitoredobj=line.tie switchedobj=line.b",
	} {
		_, _, err := Read(save(t, "m.dss", stiff+model), Options{})
		require.ErrorContains(t, err, "it measures one current and opens another", model)
	}
}

func TestARelayThatMeasuresInABankDoesNotProtectTheLineBeforeIt(t *testing.T) {
	const model = "new line.a s a\nnew transformer.b buses=[a b]\nnew line.c b c\nnew relay.r monitoredobj=transformer.b switchedobj=line.a"
	g, _ := read(t, save(t, "m.dss", stiff+model), Options{})
	require.Equal(t, "a.switch", g.Lines[relaysByName(g)["r"].Line].Name)
}

func TestReactivePowerCountsAtBothEndsOfItsRange(t *testing.T) {
	for _, c := range []struct {
		table            string
		row              cells
		lagging, leading float64
	}{
		{"load", cells{"p_mw": 0.1, "controllable": true, "min_q_mvar": -3, "max_q_mvar": 0.5}, 500, 3000},
		{"load", cells{"p_mw": 0.1, "q_mvar": -1, "controllable": true, "min_q_mvar": -1, "max_q_mvar": 0.5}, 500, 1000},
		{"load", cells{"p_mw": 0.1, "q_mvar": 0.2, "controllable": false, "min_q_mvar": -3}, 200, 0},
		{"sgen", cells{"p_mw": 1, "q_mvar": -3, "k": 1.2}, 3000, 0},
		{"sgen", cells{"p_mw": 1, "sn_mva": 4, "controllable": true, "min_q_mvar": -3, "k": 1.2}, 3000, 0},
		{"gen", cells{"p_mw": 1, "sn_mva": 2, "min_q_mvar": -999, "xdss_pu": 0.2}, 2000, 0},
	} {
		net := smallNet()
		c.row["bus"], net[c.table] = 2, []cells{c.row}
		g, _ := read(t, save(t, "n.json", net.text(t)), Options{})
		var lagging, leading float64
		for _, load := range g.Loads {
			lagging += load.KVAr
		}
		for _, shunt := range g.Shunts {
			require.True(t, shunt.Switched)
			leading -= 3000 * g.Buses[shunt.Bus].KV * g.Buses[shunt.Bus].KV / shunt.XOhm
		}
		require.InDelta(t, c.lagging, lagging, 0.1, "lagging kvar of %s %v", c.table, c.row)
		require.InDelta(t, c.leading, leading, 0.1, "leading kvar of %s %v", c.table, c.row)
	}
}

func TestALoadThatMayBeDispatchedBelowZeroIsASiteToo(t *testing.T) {
	net := smallNet()
	net["load"] = []cells{{"bus": 2, "p_mw": 0.5, "controllable": true, "min_p_mw": -3, "max_p_mw": 1}}
	g, _ := read(t, save(t, "n.json", net.text(t)), Options{})
	require.InDelta(t, 1000, totalKW(g), 0.001)
	require.Len(t, g.Sites, 1)
	require.InDelta(t, 3000, g.Sites[0].KVA, 0)
}

// A generator or PV system with a negative `kvar` or `pf` is a load as well, for what it absorbs.
func TestWhatASiteIsSetToAbsorbIsALoad(t *testing.T) {
	for site, kvar := range map[string]float64{
		"generator.g kw=1000 kva=4000 kvar=-3000": 3000, "pvsystem.g kva=1000 pmpp=1000 pf=-0.8": 600, "pvsystem.g kva=1000 pmpp=1000 pf=0.8": 0,
	} {
		g, _ := read(t, save(t, "m.dss", stiff+"new line.a s a\nnew load.l bus1=a kw=100 kvar=0\nnew "+site+" bus1=a"), Options{})
		var drawn float64
		for _, load := range g.Loads {
			drawn += load.KVAr
		}
		require.InDelta(t, kvar, drawn, 0.1, site)
	}
}

func TestAnAdaptiveRelayKeepsItsBreakersTime(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", stiff+"new line.a s a\nnew relay.r monitoredobj=line.a breakertime=0.167"), Options{})
	require.InDelta(t, 0.167, relaysByName(g)["r"].BreakerS, 0)
}

func TestAListedRelayReplacesNoDeviceElsewhere(t *testing.T) {
	const model = "new line.1 s a\nnew line.2 a b\nnew transformer.1 buses=[b c]\nnew line.3 c d\nnew fuse.f ratedcurrent=65 "
	for _, at := range []string{"monitoredobj=transformer.1", "monitoredobj=line.1 monitoredterm=2"} {
		g, _ := read(t, save(t, "m.dss", stiff+model+at), Options{RelayList: save(t, "relays.csv", "relay,line,no_backup\nhead,1,N\n")})
		require.Contains(t, relaysByName(g), "f", at)
		require.Empty(t, relaysByName(g)["head"].NoBackup)
	}
}
