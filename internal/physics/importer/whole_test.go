package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

const hamlet = `new circuit.hamlet basekv=12.47 bus1=sub r1=0.1 x1=0.9 r0=0.1 x0=0.9
new linecode.oh nphases=3 r1=0.3 x1=0.4 r0=0.6 x0=1.4 c1=0 c0=0 units=km
new line.head bus1=sub bus2=a linecode=oh length=1 units=km
new line.tail bus1=a bus2=b linecode=oh length=1 units=km
`

func TestOneRunListsEveryBadRecordOfEveryModel(t *testing.T) {
	slips := save(t, "slips.dss", hamlet+`new line.jumper bus1=b bus2=c linecode=lost
new transformer.t1 phases=1 buses=[b.1 h1.1] kvs=[7.2 0.24] kvas=[37,5 37,5]
new transformer.t2 phases=1 buses=[b.2 h2.1] kvs=[7.2 0.24] kvas=[10 10] xhl=2100
new regcontrol.r transformer=t2
new load.shop bus1=b kw=many`)
	volts := save(t, "volts.dss", hamlet+"new load.one bus1=a kv=12470\nnew load.two bus1=b kv=12470")
	_, _, err := ReadAll([]string{slips, volts}, Options{})
	for _, place := range []string{"slips.dss:5:", "slips.dss:6:", "slips.dss:7:", "slips.dss:9:", "volts.dss:5:", "volts.dss:6:"} {
		require.ErrorContains(t, err, place)
	}
	require.ErrorContains(t, err, `is named "hamlet" too`)
	require.Equal(t, 6, strings.Count(err.Error(), "\n"), err)
}

// When several models are joined, each keeps its own source, and lists use the names with their prefixes. The grid has one set of
// limits, which suits them all.
func TestJoinedModelsKeepTheirCurrentsAndTakeOneList(t *testing.T) {
	small := save(t, "hamlet.dss", hamlet)
	g, _, err := ReadAll([]string{small, "east=" + village, "west=" + village}, Options{RelayList: save(t, "r.csv", "relay,line\nCB,Hamlet.Head\n")})
	require.NoError(t, err)
	require.Equal(t, "hamlet.head", g.Lines[relaysByName(g)["CB"].Line].Name)
	alone, _ := read(t, village, Options{})
	for _, line := range alone.Lines {
		if bus := alone.Buses[line.From].Name; len(line.Nodes) == 3 {
			require.InEpsilon(t, ampsAt(t, alone, bus, fault.AG), ampsAt(t, g, "west."+bus, fault.AG), 1e-6)
		}
	}
	_, _, err = ReadAll([]string{small, small}, Options{})
	require.ErrorContains(t, err, "give one another name")
}

func TestANewImportKeepsTheUsersKeysOrNamesThem(t *testing.T) {
	const solar = hamlet + "new pvsystem.roof bus1=b kva=100 pmpp=100\n"
	earlier, _ := read(t, save(t, "m.dss", solar+"new pvsystem.gone bus1=b kva=50 pmpp=50"), Options{})
	earlier.Feeders[0].FireRisk, earlier.Relays[0].OpenS, earlier.Limits.ColdLoad, earlier.Limits.PrimaryS = true, []float64{5}, 3, 1
	earlier.Sites[0].Control, earlier.Sites[1].Control, earlier.Relays[0].NoBackup = grid.Permit, grid.Permit, noBackupReason
	g, notes := read(t, save(t, "m.dss", solar+"new load.new bus1=b kw=70"), Options{Earlier: earlier})
	require.Equal(t, []any{true, []float64{5}, 3.0, grid.Permit, ""}, []any{g.Feeders[0].FireRisk, g.Relays[0].OpenS, g.Limits.ColdLoad, g.Sites[0].Control, g.Relays[0].NoBackup})
	require.Contains(t, notes, "nothing has that name now: control of site gone")
	require.InDelta(t, 1, g.Limits.PrimaryS, 0)
}

// Some models give each service transformer as a line at the feeder's voltage. `--services` lists those, in a column `line`. They
// and all that they feed become `unprotected`, and no relay is graded against their links.
func TestAListedServiceAndWhatItFeedsNeedNoRelay(t *testing.T) {
	model := save(t, "m.dss", hamlet+"new line.drop bus1=b bus2=c linecode=oh length=9 units=km\nnew load.l bus1=a kw=900")
	g, notes := read(t, model, Options{ServiceList: save(t, "s.csv", "Line\nTail\n")})
	require.Empty(t, g.Lines[0].Unprotected)
	require.Contains(t, g.Lines[2].Unprotected, "tail")
	require.Len(t, g.Relays, 1)
	require.Contains(t, notes, "stand for service transformers")
}

// A `Load` with negative power, or an `Isource`, becomes an inverter rated at the most that it gives, with a note. An `Isource`'s
// angle is not read, so any power that it draws is named as left out.
func TestNegativeLoadsAndCurrentSourcesAreInverters(t *testing.T) {
	g, notes := read(t, save(t, "m.dss", hamlet+`new loadshape.sun npts=2 mult=(0 2)
new load.roof bus1=a kw=-40 kvar=30 daily=sun
new isource.barn bus1=b.2 phases=1 amps=10 angle=-120 daily=sun`), Options{})
	require.Len(t, g.Sites, 2)
	require.InDeltaSlice(t, []float64{100, 20, 60}, []float64{g.Sites[0].KVA, g.Sites[1].RatedA(), g.Loads[0].KVAr}, 1e-4)
	require.Contains(t, notes, "the most that they give: load.roof, isource.barn")
}

// A shape with no points, or whose file is missing, is named in `left_out`, and its loads keep their stated power. If that shape is
// in kW, a missing file is an error.
func TestAMissingShapeFileIsNamedUnlessItHoldsThePower(t *testing.T) {
	const model = hamlet + "new loadshape.s npts=24 useactual=no mult=(file=D:/gone.csv)\nnew load.l bus1=b kw=70 daily=s"
	g, notes := read(t, save(t, "m.dss", model), Options{})
	require.InDelta(t, 70, totalKW(g), 1e-9)
	require.Contains(t, notes, "may be below its peak: s (D:/gone.csv)")
	require.Contains(t, g.LeftOut[0], "the shape s")
	_, _, err := Read(save(t, "m.dss", strings.Replace(model, "=no", "=yes", 1)), Options{})
	require.ErrorContains(t, err, "m.dss:5:")
}

func TestCurrentNamesOfDevicesAndTapTablesAreRead(t *testing.T) {
	g, _ := read(t, "testdata/ordinary/new-fuse-names.dss", Options{})
	require.InDelta(t, 80, relaysByName(g)["lateral"].Fixed.Phase.PickupA, 1)
	g, _ = read(t, "testdata/ordinary/new-recloser-names.dss", Options{Supplied: draft.Supplied{KeepSettings: true}})
	old, _ := read(t, save(t, "m.dss", hamlet+"new recloser.head monitoredobj=line.head phasetrip=200 shots=3 recloseintervals=(2 5)"), Options{Supplied: draft.Supplied{KeepSettings: true}})
	require.Equal(t, old.Relays[0].Fixed, g.Relays[0].Fixed)
	requireAmps(t, "testdata/ordinary/tap-table.json", "f", fault.ABC, 6135)
}

func TestANegativeLoadIsTakenAtItsMostInEveryShapeAndSolve(t *testing.T) {
	for script, want := range map[string][]float64{
		"new loadshape.s npts=2 mult=(1 1) qmult=(1 4)\nnew load.n bus1=a kw=-300 kvar=100 daily=s":             {500, 400},
		"new loadshape.s npts=2 mult=(1 1) qmult=(1 -0.5)\nnew load.n bus1=a kw=-300 kvar=-400 daily=s":         {500, 200},
		"new loadshape.s npts=2 mult=(-100 -300) qmult=(400 0) useactual=yes\nnew load.n bus1=a kw=-40 daily=s": {500, 400},
		"new load.n bus1=a kw=-100 kvar=800\nsolve\nedit load.n kw=-900 kvar=0\nsolve":                          {900, 800},
		"new load.n bus1=a kw=-300 kvar=400\nsolve\nset loadmult=0.5\nsolve":                                    {500, 400},
	} {
		g, _ := read(t, save(t, "m.dss", hamlet+script), Options{})
		var absorbed float64
		for _, load := range g.Loads {
			absorbed += load.KVAr * g.Limits.MaxLoad
		}
		require.InDeltaSlice(t, want, []float64{g.Sites[0].KVA, absorbed}, 1e-4, script)
	}
}

func TestWhatACurrentSourceMayDrawIsNamedAsLeftOut(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", hamlet+"new isource.sink bus1=a amps=100 angle=180"), Options{})
	require.Contains(t, strings.Join(g.LeftOut, "\n"), "any power that isource.sink draws")
}

func TestJoinedModelsTakeOneFileOfTypes(t *testing.T) {
	model := save(t, "m.dss", hamlet)
	g, _, err := ReadAll([]string{"east=" + model, "west=" + model}, Options{
		RelayList: save(t, "r.csv", "relay,line,type\nE,east.head,own\nW,west.head,own\n"),
		TypeFile: save(t, "types.toml", `version = 1
[[relay_type]]
name = "own"
curves = [{ curve = "u3", tms = { min = 0.5, max = 15, step = 0.01 } }]
pickup_a = { min = 0.1, max = 3.2, step = 0.01 }`),
	})
	require.NoError(t, err)
	require.Equal(t, "own", relaysByName(g)["W"].Type.Name)
}
