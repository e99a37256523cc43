package importer

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const editable = hamlet + `new load.mill bus1=b kw=500
new capacitor.bank bus1=a kvar=300
new pvsystem.roof bus1=b kva=100 pmpp=100
new transformer.pole phases=1 buses=[b.1 h.1] kvs=[7.2 0.24] kvas=[50 50]
new line.spur bus1=b bus2=c linecode=oh length=1 units=km
new fuse.f monitoredobj=line.spur ratedcurrent=65
new line.stub bus1=c bus2=d linecode=oh length=0.01 units=km
new line.other bus1=sub bus2=o linecode=oh length=1 units=km
new line.tie bus1=o bus2=b linecode=oh length=1 units=km enabled=no
`

// stored returns a grid as its file gives it back, less its notes.
func stored(t *testing.T, g *grid.Grid) *grid.Grid {
	text, err := g.Text()
	require.NoError(t, err)
	g, err = grid.Parse("grid.toml", string(text))
	require.NoError(t, err)
	g.Assumed = nil
	slices.SortFunc(g.Relays, func(a, b grid.Relay) int { return a.Line - b.Line })
	return g
}

// Of the network, these keys are kept: `unprotected`, `withstand_ka`, `outage_r_factor`, `switched`, a transformer's `link` and
// `service`, and a load's `start_kva`, `start_s`, `customers` and `profile`.
func TestEachEditOutlastsNewImports(t *testing.T) {
	model := save(t, "m.dss", editable)
	const head, tail, spur, stub, tie = 0, 1, 2, 3, 5
	on := func(g *grid.Grid, line int) *grid.Relay {
		return &g.Relays[slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return r.Line == line })]
	}
	add := func(g *grid.Grid, line int) {
		added := *on(g, head)
		added.Name, added.Line = "added", line
		g.Relays = append(g.Relays, added)
	}
	for name, edit := range map[string]func(*grid.Grid){
		"motor":     func(g *grid.Grid) { g.Loads[0].StartKVA = 900 },
		"switched":  func(g *grid.Grid) { g.Shunts[0].Switched = true },
		"inverter":  func(g *grid.Grid) { g.Sites[0].LimitPU, g.Sites[0].Support = 2, false },
		"link":      func(g *grid.Grid) { g.Transformers[0].Link = "10K" },
		"withstand": func(g *grid.Grid) { g.Conductors[0].WithstandKA = 9 },
		"source":    func(g *grid.Grid) { g.Sources[0].X0Ohm = 3 },
		"limits":    func(g *grid.Grid) { g.Limits.PhaseFaultOhm, g.Limits.MaxLoad, g.Limits.MinLoad = 1.5, 1.1, 0 },
		"ratio":     func(g *grid.Grid) { on(g, head).CTRatio = 33 },
		"fuse":      func(g *grid.Grid) { on(g, spur).Fixed, _ = protection.Link("40K").Settings() },
		"backup":    func(g *grid.Grid) { on(g, spur).NoBackup = "it is too far" },
		"relay": func(g *grid.Grid) {
			on(g, head).Name, on(g, head).OpenS, g.Feeders[0].FireRisk = "R1", []float64{5}, true
		},
		"feeder":  func(g *grid.Grid) { g.Feeders[0].Name, g.Feeders[0].FireRisk = "North", true },
		"added":   func(g *grid.Grid) { add(g, stub) },
		"removed": func(g *grid.Grid) { g.Relays = slices.DeleteFunc(g.Relays, isFuse) },
		"bank":    func(g *grid.Grid) { g.Groundings = []grid.Grounding{{Name: "zigzag", Bus: 1, X0Ohm: 20}} },
		"island":  func(g *grid.Grid) { g.Islands = []grid.Island{grid.NewIsland("town", 0, head, 2, 900, 12.47)} },
		"transfer": func(g *grid.Grid) {
			g.Transfers = []grid.Transfer{{Name: "over", From: 0, To: 1, Open: tail, Close: tie, Restoration: true}}
			add(g, tie)
		},
	} {
		for _, options := range []Options{{}, {RelayList: save(t, "r.csv", "relay,line\nCB,head\nCB2,other\n")}} {
			g, _ := read(t, model, options)
			edit(g)
			want := stored(t, g)
			for range 2 {
				options.Earlier = stored(t, g)
				var notes string
				g, notes = read(t, model, options)
				want.Marks = g.Marks
				require.Equal(t, want, stored(t, g), name)
				require.Contains(t, notes, "--fresh keeps nothing", name)
			}
		}
	}
}

func TestAGridThatWasNotEditedGetsNoNoteOfEdits(t *testing.T) {
	model := save(t, "m.dss", editable)
	for _, options := range []Options{{}, {RelayList: save(t, "r.csv", "relay,line\nCB,head\nCB2,other\n")}} {
		earlier, want := read(t, model, options)
		options.Earlier = stored(t, earlier)
		_, notes := read(t, model, options)
		require.Equal(t, want, notes)
	}
}

func TestWhatWasNotEditedFollowsTheModel(t *testing.T) {
	for _, model := range []string{village, save(t, "m.dss", editable+"new capcontrol.c capacitor=bank element=line.head")} {
		earlier, _ := read(t, model, Options{ProposeTransfers: true, Supplied: draft.Supplied{InverterLimitPU: 2}})
		next := save(t, "m.dss", strings.NewReplacer("new fuse", "! ", "kw=500", "kw=9000").Replace(editable)+"set loadmult=0.1\nsolve\nset loadmult=1")
		want, _ := read(t, next, Options{})
		got, notes := read(t, next, Options{Earlier: stored(t, earlier)})
		require.NotContains(t, notes, "earlier grid")
		require.Equal(t, want, got)
	}
}

// A value that you have not touched follows the model. One that you have set, changed or taken out stays so, until the model, a list
// or a flag states another value than it did.
func TestAValueThatIsStatedAnewReplacesAnEdit(t *testing.T) {
	model := save(t, "m.dss", editable)
	earlier, _ := read(t, model, Options{})
	earlier.Sites[0].LimitPU, earlier.Limits.GroundFaultOhm = 2, 9
	g, notes := read(t, model, Options{Earlier: earlier, GroundFaultOhm: new(5.0), Supplied: draft.Supplied{InverterLimitPU: 1.5}})
	require.Equal(t, []float64{1.5, 5}, []float64{g.Sites[0].LimitPU, g.Limits.GroundFaultOhm})
	require.Contains(t, notes, "replaces limit_pu of the earlier grid: site roof")
	require.Contains(t, notes, "replaces ground_fault_ohm")
}

// A grid with no `[imported]` keeps only what no import could have chosen. That excludes fault resistances, time limits, links,
// ratios and relays' places.
func TestAGridWithNoMarksKeepsWhatNoImportWouldChoose(t *testing.T) {
	model := save(t, "m.dss", editable)
	earlier, _ := read(t, model, Options{})
	earlier.Marks = ""
	_, notes := read(t, model, Options{Earlier: earlier})
	require.NotContains(t, notes, "earlier grid")

	earlier.Feeders[0].FireRisk, earlier.Loads[0].StartKVA, earlier.Limits.PrimaryS = true, 900, 3
	g, notes := read(t, model, Options{Earlier: earlier})
	require.Equal(t, []any{true, 900.0, 2.0}, []any{g.Feeders[0].FireRisk, g.Loads[0].StartKVA, g.Limits.PrimaryS})
	require.Contains(t, notes, "replaces primary_s")
}
