package fault_test

import (
	"fmt"
	"math"
	"math/cmplx"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

const (
	plainPath = "../grid/testdata/v1.toml"
	typedPath = "../grid/testdata/v1-types.toml"
)

// edited reads a sample with some pairs of old and new text.
func edited(t *testing.T, path string, changes ...string) *grid.Grid {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	text := string(content)
	for i := 0; i < len(changes); i += 2 {
		require.Contains(t, text, changes[i])
		text = strings.Replace(text, changes[i], changes[i+1], 1)
	}
	g, err := grid.Parse(path, text)
	require.NoError(t, err, "a running system can still open it")
	return g
}

func TestSoundGridsPassTheCheck(t *testing.T) {
	require.NoError(t, fault.Check(edited(t, plainPath)))
	require.NoError(t, fault.Check(edited(t, typedPath)))
	for _, mixed := range []bool{false, true} {
		g, err := generate.Utility(generate.Shape{Feeders: 24, Relays: 600, Sites: 200, Seed: 1, Mixed: mixed})
		require.NoError(t, err)
		require.NoError(t, fault.Check(g))
	}
}

func TestWhatWouldGiveWrongCurrentsIsRefused(t *testing.T) {
	const fuse = `fixed = { fuse = true, phase = { curve = "fuse-k", pickup_a = 30, tms = 1 } }`
	for _, c := range []struct{ old, new, want string }{
		// Ratings against voltages.
		{"leg_kv = 12.47", "leg_kv = 12470", `[[load]] "town": leg_kv: 12470 kV does not suit bus "n2", which is at 12.47 kV`},
		{"leg_kv = 12.47", "leg_kv = 7.2", `[[load]] "town": leg_kv: is 7.2, but bus "n2", at 12.47 kV, puts 12.47 kV across leg [1 2]`},
		{"leg_kv = 0.12", "leg_kv = 0.24", `[[load]] "house": leg_kv: is 0.24`},
		{"bus = \"busbar\"\nkv = 12.47", "bus = \"busbar\"\nkv = 7.2", `[[source]] "mill": kv: 7.2 kV does not suit`},
		{"coil_kv = 7.2", "coil_kv = 7200", `[[transformer]] "pole": coil_kv: 7200 kV does not suit`},
		{"coil_kv = 7.2", "coil_kv = 12.47", `[[load]] "house": leg_kv: is 0.12, but`},
		{"kv = 12.47\nkva = 1000", "kv = 0.48\nkva = 1000", `[[site]] "store": kv: 0.48 kV does not suit`},
		{"kv = 12.47\nkva = 1500", "kv = 7.2\nkva = 1500", `[[site]] "weir": kv: is 7.2, but`},
		{`"s1", kv = 12.47`, `"s1", kv = 4.16`, "only a transformer can join them"},
		{`"house", kv = 0.208`, `"house", kv = 2080`, `[[bus]] "house": kv: must be from`},
		{`length_km = 2.5, nodes = [1, 2, 3]`, `length_km = 2.5, nodes = [1, 2, 3], to_nodes = [1, 3, 2]`, `[[site]] "weir": kv: is 12.47, but`},
		// Units.
		{"kw = 900", "kw = 900000", `[[load]] "town": at peak it gets`},
		{"length_km = 1.5", "length_km = 1500", `[[load]] "town": at peak it gets`},
		{"kva = 25", "kva = 0.025", `[[load]] "house": at peak it gets`},
		{"kva = 1000", "kva = 1000000", `[[site]] "store": kva: is 1e+06, but the fault level`},
		{"x_pu = 0.18", "x_pu = 18", "x_pu: must be from 0.001 to 5"},
		{"limit_pu = 1.2", "limit_pu = 120", "limit_pu: must be from"},
		{"ct_ratio = 80", "ct_ratio = 0.0125", "ct_ratio: is primary amps"},
		{"ground_fault_ohm = 10", "backup_s = 3000", "limits.backup_s: must be from"},
		{"[2.04, 2.04, 1.36]", "[2.04, 2.04, 13.6]", "no three windings"},
		{"x_ohm = -518", "x_ohm = -1.9", `[[bus]] "busbar": kv: is 12.47, but`},
		{"kw = 900", "kw = -900", "kw: must not be negative"},
		// Keys that nothing would read.
		{"support = true", "support = true\nx_pu = 0.2", `[[site]] "store": x_pu: does not apply to an inverter`},
		{"support = true", "x0_pu = 0.2", "x0_pu: does not apply to an inverter"},
		{"x_pu = 0.18", "x_pu = 0.18\nlimit_pu = 3", "limit_pu: does not apply to a machine"},
		{fuse, fuse + "\ndwell = \"1m\"", "dwell: does not apply to a fixed device"},
		{fuse, fuse + "\ngroups = 4", "groups: does not apply to a fixed device"},
		{"fuse = true, ", "", "fixed.fuse: must be true"},
		{"tms = 1 }", `tms = 1 }, reverse_phase = { curve = "iec-si", pickup_a = 9, tms = 1 }`, "fixed.reverse_phase: does not apply"},
		{"tms = 1 }", `tms = 1 }, ground = { curve = "iec-si", tms = 1 }`, "fixed.ground.pickup_a: is missing"},
		// Wires that nothing feeds.
		{"to_nodes = [2]", "to_nodes = [1]", `[[load]] "house": legs: nothing feeds its wire on node 1 of bus "house"`},
		{`conductor = "trunk", length_km = 2.5, nodes = [1, 2, 3]`, `conductor = "single", length_km = 2.5, nodes = [1]`, `[[site]] "weir": bus: nothing feeds its wire on node 2`},
		{`conductor = "trunk", length_km = 2, nodes = [1, 2, 3], open`, `conductor = "single", length_km = 2, nodes = [1], open`, `of bus "n2" in transfer "north-to-south"`},
	} {
		require.ErrorContains(t, fault.Check(edited(t, plainPath, c.old, c.new)), c.want, c.new)
	}
}

// A network may have at most 1,000 loops, and a bus 5,000 neighbours. More would take minutes to solve.
func TestANetworkTooTangledToSolveIsRefusedAtOnce(t *testing.T) {
	g := edited(t, plainPath)
	for bus := range 60 {
		g.Buses = append(g.Buses, grid.Bus{Name: fmt.Sprint(bus), KV: 12.47})
		for other := range bus + 1 {
			line := grid.Line{Name: fmt.Sprint(bus, other), From: 6 + bus, To: 6 + other, LengthKm: 1, Nodes: grid.ThreePhase()}
			if other == bus {
				line.To = 0
			}
			g.Lines = append(g.Lines, line)
		}
	}
	require.NoError(t, g.Validate())
	require.ErrorContains(t, fault.Check(g), "loops, and the limit is 1000")
}

func TestRepairsChangeNoCurrent(t *testing.T) {
	g := edited(t, plainPath, "leg_kv = 12.47", "leg_kv = 7.2", "kv = 12.47\nkva = 1500", "kv = 7.2\nkva = 1500")
	g.Buses = append(g.Buses, grid.Bus{Name: "end", KV: 12.47})
	g.Lines = append(g.Lines, grid.Line{Name: "spur", From: 4, To: 6, LengthKm: 1, Nodes: grid.ThreePhase()})
	g.Loads = append(g.Loads, grid.Load{Name: "end", Bus: 6, Legs: grid.Wye(grid.Ground)[1:], KW: 80, LegKV: 7.2})
	require.ErrorContains(t, fault.Check(g), `[[line]] "spur": nodes: nothing feeds its wire on node 1 of bus "farm"`)
	amps := func() [3]complex128 {
		state := fault.State{Load: 1, SourcePU: 1, Sites: []fault.SiteState{2: {Connected: true}}}
		return solverFor(g, state).SolveBus(6, fault.BG, 5).Phasors(0).I
	}
	before := amps()
	require.Equal(t, []string{"line spur", "load end"}, g.DropDeadWires())
	require.Equal(t, []string{"load town", "site weir"}, fault.Rerate(g))
	require.NoError(t, g.Validate())
	require.NoError(t, fault.Check(g))
	requireClose(t, before, amps(), 0.01)
}

// Whatever passes the check gives finite currents.
func FuzzCheck(f *testing.F) {
	for _, path := range []string{plainPath, typedPath} {
		text, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(strings.Replace(string(text), `file = "slow.csv"`, "points = [[1, 20], [20, 0.1]]", 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "file") {
			return
		}
		g, err := grid.Parse("g.toml", text)
		if err != nil || fault.Check(g) != nil {
			return
		}
		for _, part := range g.Parts() {
			s := fault.NewNetwork(part).NewSolver()
			s.Set(fault.State{Load: 1, SourcePU: 1, Outage: true, Sites: slices.Repeat([]fault.SiteState{{Connected: true, Output: 1}}, len(g.Sites))})
			for _, amps := range s.Sweep(fault.AllPhase, 0) {
				require.Less(t, cmplx.Abs(amps[0]+amps[1]+amps[2]), math.MaxFloat64)
			}
		}
	})
}

func TestALineThatShortsARegulatorIsNamed(t *testing.T) {
	g := edited(t, plainPath)
	line := g.Lines[0]
	winding := func(bus int, kv float64) grid.Winding {
		return grid.Winding{Bus: bus, Legs: grid.Wye(grid.Ground), CoilKV: kv}
	}
	g.Lines[0].LengthKm = 0.0001
	g.Transformers = append(g.Transformers, grid.Transformer{
		Name: "boost", KVA: 10_000, XPercent: []float64{0.01}, Windings: []grid.Winding{winding(line.From, 7.2), winding(line.To, 7.9)},
	})
	require.ErrorContains(t, fault.Check(g), `[[line]] "`+line.Name+`": name: it shorts transformer "boost"`)
}
