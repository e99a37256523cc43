package importer

import (
	"math/cmplx"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const cases = "testdata/cases/"

var keepSettings = Options{Supplied: draft.Supplied{KeepSettings: true}}

// The amps are the OpenDSS engine's.
//
// As in OpenDSS, order matters, and each command ends by working out the values that depend on others. After `New Circuit.c
// mvasc3=200`, an `Edit Vsource.source r0=0.5 x0=2` keeps the 200 MVA.
func TestCurrentsThatDependOnOrderAndState(t *testing.T) {
	for _, c := range []struct {
		file, bus, note       string
		phaseAmps, groundAmps float64
	}{
		{"source-edited.dss", "f", "", 9117, 5913},
		{"source-continued.dss", "f", "no strength is given for ground faults", 8808, 12617},
		{"normal-state.dss", "f", "", 5001, 3876},
		{"open-tertiary.dss", "f", "", 8963, 10774},
		{"three-winding.dss", "c", "OpenDSS's defaults apply", 3656, 0},
	} {
		g, notes := read(t, cases+c.file, Options{})
		require.InDelta(t, c.phaseAmps, ampsAt(t, g, c.bus, fault.ABC), 1, c.file)
		require.InDelta(t, c.groundAmps, ampsAt(t, g, c.bus, fault.AG), 1, c.file)
		require.Contains(t, notes, c.note)
	}
}

func TestCasesThatAreRefused(t *testing.T) {
	for file, want := range map[string]string{
		"fifty-hz.dss":      "fifty-hz.dss:2: vsource.source: it runs at 50 Hz, and the circuit at 60 Hz",
		"unrated-fuse.dss":  "unrated-fuse.dss:8: fuse.tap: it has no ratedcurrent",
		"thousands.dss":     "thousands.dss:8: load.ld: kw=1: OpenDSS would give the 200 after it",
		"reverse-relay.dss": "reverse-relay.dss:5: relay.r: a relay of type=doc trips only on reverse flow",
	} {
		_, _, err := Read(cases+file, keepSettings)
		require.ErrorContains(t, err, want)
	}
}

func TestGroundSettingsDoNotVanish(t *testing.T) {
	model := save(t, "m.dss", stiff+"new line.650632 s a\nnew line.670671 a b")
	_, _, err := Read(model, Options{RelayList: cases + "ground-dropped.csv"})
	require.ErrorContains(t, err, "ground-dropped.csv:2: column kind: the row has a ground_curve")
	require.ErrorContains(t, err, "ground-dropped.csv:3: column ground_pickup_a: the cell is empty")
}

// A line that is open at one end is still live. It keeps its name, and the open point is a switch, `NAME.switch`. A disabled line is
// open at both ends. An open winding leaves its bank's others in service.
func TestLineOpenAtOneEndIsLive(t *testing.T) {
	g, _ := read(t, cases+"half-open.dss", Options{})
	ring := slices.IndexFunc(g.Lines, func(l grid.Line) bool { return l.Name == "ring" })
	tip := atPeak(g.Parts()[0]).Solve(fault.Fault{Type: fault.ABC, Line: ring, At: 1})
	require.InDelta(t, 283, cmplx.Abs(tip.Fault[0]), 1)

	lists := Options{
		RelayList:    save(t, "r.csv", "relay,line\nn,north\ns,south\nr,ring\n"),
		TransferList: save(t, "t.csv", "transfer,open,close\nmove,south,ring\n"),
	}
	g, _ = read(t, cases+"half-open.dss", lists)
	require.Equal(t, "ring.switch", g.Lines[g.Transfers[0].Close].Name)
}

func TestLinesBehindAStepDownGetRelays(t *testing.T) {
	g, _ := read(t, cases+"behind-step-down.dss", Options{})
	for _, name := range []string{"supply", "east", "west"} {
		require.Contains(t, relaysByName(g), name)
	}
}

// A relay's `Delay` replaces its curves, while a recloser's or a fuse's adds to them. `Breakertime` is the breaker's time.
func TestDelayReplacesARelaysCurve(t *testing.T) {
	g, _ := read(t, cases+"definite-delay.dss", keepSettings)
	fixed := relaysByName(g)["r"].Fixed
	require.Equal(t, protection.Element{Curve: protection.Definite, PickupA: 400, TMS: 0.4}, fixed.Phase)
	require.Equal(t, protection.Element{Curve: protection.Definite, PickupA: 120, TMS: 0.4}, fixed.Ground)

	g, _ = read(t, save(t, "m.dss", stiff+"new line.a s a\nnew relay.r line.a phasecurve=ext_inv phasetrip=300 breakertime=0.2"), keepSettings)
	require.InDelta(t, 0.2, g.Relays[0].BreakerS, 0)
}

// Kept settings have no sense of direction. Every shot is kept, with an instantaneous stage on the first alone. Fast shots must wait
// for fuses, unless `--fuses save` says that they are meant to open first.
func TestRecloserKeepsItsFastShots(t *testing.T) {
	g, _ := read(t, cases+"recloser-curves.dss", keepSettings)
	r2 := relaysByName(g)["r2"]
	require.Equal(t, []any{4, 2, grid.BlowFuses}, []any{r2.Fixed.Shots(), r2.Fixed.FastShots(), r2.Fuses})
	second, third := r2.Fixed.Shot(1), r2.Fixed.Shot(2)
	require.Equal(t, []float64{0.05, 0.2}, []float64{second.Ground.Time(900), third.Ground.Time(900)})
}

func TestListsGiveDirectionTypesAndTies(t *testing.T) {
	g, _ := read(t, cases+"base.dss", Options{RelayList: cases + "non-directional.csv", SiteList: cases + "type-3.csv"})
	require.True(t, relaysByName(g)["R-A2"].NonDirectional)
	require.True(t, g.Sites[0].Rotating())
	require.InDelta(t, 0.2, g.Sites[0].XPU, 0)

	g, _ = read(t, cases+"base.dss", Options{RelayList: cases + "tie-recloser.csv"})
	require.Equal(t, g.Transfers[0].Close, relaysByName(g)["R-TIE"].Line)

	g, _ = read(t, cases+"base.dss", Options{
		TypeFile: save(t, "types.toml", `version = 1
			curve = [{ name = "133", points = [[1, 10], [5, 0.5], [20, 0.1]] }]
			[[relay_type]]
			name = "Form 6"
			groups = 4
			blind = "20ms"
			pickup_a = { min = 0.1, max = 16 }
			curves = [{ curve = "133", tms = { min = 0.1, max = 2 } }]`),
		RelayList: save(t, "r.csv", "relay,line,kind,type,curve,pickup_a,tms,open1_s,open2_s,fast_shots,fast_curve,fast_tms,fuses\n"+
			"a,a1,,Form 6,,,,2,,,,,\nb,b1,fixed,,133,600,1,2,10,1,U5,0.5,save\n"),
	})
	a, b := relaysByName(g)["a"], relaysByName(g)["b"]
	require.Equal(t, []any{"Form 6", 4, 0.02, []float64{2}}, []any{a.Type.Name, a.Groups, a.SwitchTime.Seconds(), a.OpenS})
	require.Equal(t, []any{0.5, protection.U5, 3, grid.SaveFuses}, []any{b.Fixed.Phase.Time(3000), b.Fixed.Shot(0).Phase.Curve, b.Fixed.Shots(), b.Fuses})
}

// A `WindGen` becomes type-3 wind, behind `Xthev` or else `--machine-reactance`.
func TestTypeThreeWindAndGridFormingBatteries(t *testing.T) {
	g, _ := read(t, cases+"type-3.dss", Options{})
	require.Equal(t, []any{grid.Wind, 6000.0, 0.2}, []any{g.Sites[0].Kind, g.Sites[0].KVA, g.Sites[0].XPU})
	g, _ = read(t, cases+"grid-forming.dss", Options{})
	require.Equal(t, []string{"bess", "a1"}, []string{g.Islands[0].Site, g.Lines[g.Islands[0].Boundary].Name})
}

func TestAnIslandsBatteryIsAsTheModelSays(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", stiff+"new line.a s a\nnew storage.b bus1=a kva=6000 controlmode=gfm amplimit=300 %x=30 %r=2 conn=delta"), Options{})
	island := g.Islands[0]
	require.InDelta(t, 300, island.LimitPU*g.Sites[0].RatedA(), 0.01)
	require.Equal(t, []float64{0.02, 0.3, 1e6}, []float64{island.RPU, island.XPU, island.X0PU})

	g, _ = read(t, save(t, "m.dss", stiff+"new line.a s a\nnew storage.b bus1=a kva=6000 controlmode=gfm amplimit=200"), Options{})
	require.InDelta(t, 200, g.Islands[0].LimitPU*ampsOf(g.Islands[0].KVA, 12.47), 0.01)
}
