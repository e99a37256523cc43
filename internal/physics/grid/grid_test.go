package grid_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func sample(t *testing.T) *grid.Grid {
	t.Helper()
	g, err := grid.ReadFile("testdata/v1.toml")
	require.NoError(t, err)
	return g
}

// **A grid, and a file of relay types,** have a key `version`.
func TestVersion1IsStillRead(t *testing.T) {
	g := sample(t)
	require.Equal(t, grid.Relay{
		Name: "north-recloser", Line: 1, AtTo: true, CTRatio: 80, Groups: 4, SwitchTime: 20 * time.Millisecond,
		Dwell: 5 * time.Minute, DailySwitches: 24, Gateway: grid.Watchdog,
	}, g.Relays[1])
	require.Equal(t, grid.Transfer{Name: "north-to-south", To: 1, Open: 1, Close: 3}, g.Transfers[0])
	require.Equal(t, grid.Winding{Bus: 5, Legs: []grid.Leg{{grid.Ground, grid.B}}, CoilKV: 0.12, RPercent: 1.2}, g.Transformers[0].Windings[2])
	limits := grid.DefaultLimits()
	limits.GroundFaultOhm = 10
	require.Equal(t, limits, g.Limits)
}

func TestAWrittenGridReadsBackTheSame(t *testing.T) {
	generated, err := generate.Utility(generate.Shape{Feeders: 7, Relays: 200, Sites: 50, Seed: 3})
	require.NoError(t, err)
	mixed, err := generate.Utility(generate.Shape{Feeders: 12, Relays: 200, Sites: 50, Seed: 3, Mixed: true})
	require.NoError(t, err)
	odd := sample(t)
	odd.Buses[1].Name = "a \"bus\"\nwith 'odd' = [text] é"
	for _, g := range []*grid.Grid{odd, generated, mixed, typed(t)} {
		path := filepath.Join(t.TempDir(), "grid.toml")
		require.NoError(t, g.WriteFile(path))
		back, err := grid.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, g, back)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	text, err := os.ReadFile("testdata/v1.toml")
	require.NoError(t, err)
	for _, c := range []struct{ old, new, want string }{
		{"version = 1", "version = 2\nfuture = 1", "version: must be 1, not 2"},
		{"version = 1", "", "version: missing; a grid file starts with version = 1"},
		{"outage_factor", "spare", "g.toml:40: source.spare: unknown key"},
		{"length_km = 1.5", "length_mi = 1.5", "length_mi: unknown key"},
		{"kva = 25", `kva = "25"`, "g.toml:55: transformer.kva: "},
		{"kva = 25", "kva = nan", `[[transformer]] "pole": kva: must be given, and above 0`},
		{"kva = 25", "kva = inf", `[[transformer]] "pole": kva: must be from`},
		{"[limits]", "[limits", "g.toml:28:8: "},
		{"ground_fault_ohm = 10", "max_load = 0.1", "limits.max_load: must be from 0.3"},
		{`to = "farm"`, `to = "farms"`, `[[line]] "lane": to: there is no bus named "farms"`},
		{`name = "store"`, `name = "roof"`, `[[site]] "roof": name: is used twice`},
		{"nodes = [2],", "nodes = [1, 2],", `[[line]] "lane": nodes: must give one node for each`},
		{"nodes = [2],", "nodes = [16],", "nodes: nodes are 0"},
		{"[0.31, 0.65, 0.26]", "[0.30, 0.65, 0.26]", "x_ohm_per_km: must be symmetric"},
		{"[0.31, 0.65, 0.26]", "[0.31, 0.65]", "x_ohm_per_km: must have a row and a column"},
		{`dwell = "5m"`, `dwell = "5"`, `dwell: "5" is not a time`},
		{`switch_time = "20ms"`, "", "switch_time: is missing"},
		{"at_to = true", "", `[[relay]] "north-recloser": at_to: must put`},
		{`"fuse-k"`, `"k"`, `fixed: phase: curve "k" is none of`},
		{`control = "report"`, `control = "trust"`, "control: must be one of"},
		{"x_pu = 0.18", "", `[[site]] "weir": x_pu: must be given`},
		{`line = "lane"`, `line = "north-1"`, "line: has another relay already"},
		{", open = true", "", `close: line "tie" is not a normally open tie`},
		{`open = "north-2"`, `open = "lane"`, "lies on a loop"},
		{`from = "north", to = "south"`, `from = "south", to = "north"`, "from: is not the feeder of the line that opens"},
		{`{ name = "farm", kv = 12.47 },`, `{ name = "farm", kv = 12.47 }, { name = "x", kv = 1 },`, `[[bus]] "x": name: no source reaches it`},
		{`feeder = "south"`, `feeder = "north"`, "to: is not the feeder that supplies the tie"},
	} {
		require.Contains(t, string(text), c.old)
		_, err := grid.Parse("g.toml", strings.Replace(string(text), c.old, c.new, 1))
		require.ErrorContains(t, err, c.want)
		require.True(t, strings.HasPrefix(err.Error(), "g.toml:"), err)
	}
}

func TestATransferTurnsRelaysRound(t *testing.T) {
	g := sample(t)
	g.Transfers[0].Open = 0
	tree, err := g.Parts()[0].Tree(0)
	require.NoError(t, err)
	require.Equal(t, []grid.Section{
		{Relay: grid.None, Parent: grid.None, Children: []int{1}, Buses: []int{0}},
		{Relay: 3, Children: []int{2}, Depth: 1, Buses: []int{2, 3}, Lines: []int{1, 2, 3}, Sites: []int{1, 2}, Loads: []int{0}},
		{Relay: 1, Reversed: true, Parent: 1, Children: []int{3}, Depth: 2, Buses: []int{1}},
		{Relay: 2, Parent: 2, Depth: 3, Buses: []int{4, 5}, Lines: []int{4}, Sites: []int{0}, Loads: []int{1}},
	}, tree.Sections)
	require.Equal(t, grid.None, tree.OfRelay(0))
}

func FuzzParse(f *testing.F) {
	for _, path := range []string{"testdata/v1.toml", typedPath} {
		text, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(strings.Replace(string(text), `file = "slow.csv"`, "points = [[1, 20], [20, 0.1]]", 1))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := grid.Parse("g.toml", text); err != nil {
			require.True(t, strings.HasPrefix(err.Error(), "g.toml:"), err)
		}
	})
}
