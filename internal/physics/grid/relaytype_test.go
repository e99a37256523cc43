package grid_test

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const typedPath = "testdata/v1-types.toml"

// edited parses a sample with one change.
func edited(t *testing.T, path, before, after string) (*grid.Grid, error) {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(text), before)
	return grid.Parse(path, strings.Replace(string(text), before, after, 1))
}

func typed(t *testing.T) *grid.Grid {
	t.Helper()
	g, err := grid.ReadFile(typedPath)
	require.NoError(t, err)
	return g
}

func TestARelayHasWhatItsTypeSays(t *testing.T) {
	g := typed(t)
	require.Equal(t, *grid.DefaultType(), g.Relays[0].Spec())
	spec := g.Relays[1].Spec()
	require.Equal(t, []any{4, 20 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second, false, false},
		[]any{spec.Groups, spec.Blind, spec.WriteBound, spec.Boot, spec.Directional, spec.Leasable()})
	require.Equal(t, protection.Point{2, 3}, spec.Offer("slow").Table.Points[1])
	require.Same(t, spec.Offer("slow").Table, g.Relays[2].Fixed.Phase.Table)
	require.False(t, g.Relays[4].Spec().Directional)
	require.True(t, g.Relays[3].Fixed.IsFuse())
}

func TestATypeThatDoesNotSayDoesTheWorst(t *testing.T) {
	g, err := edited(t, typedPath, "flat_at = 30\nreset = \"disk\"\ngroups = 4\nblind = \"20ms\"\nwrite_bound = \"200ms\"\nboot = \"3s\"\npower_up = \"last\"", "")
	require.NoError(t, err)
	spec := g.Relays[1].Spec()
	require.Equal(t, []any{1, time.Second, 5 * time.Second, time.Duration(0), false}, []any{spec.Groups, spec.Blind, spec.WriteBound, spec.Boot, spec.Leasable()})
	stamped := spec.Stamp(protection.Settings{Phase: protection.Element{Curve: protection.U3, PickupA: 100, TMS: 1}})
	require.Equal(t, protection.Settings{Fuse: true, Phase: protection.Element{
		Curve: protection.U3, PickupA: 100, TMS: 1, FlatAt: 20, FlatUpTo: 50, Reset: protection.UnknownReset,
	}}, stamped)
}

func TestWhatAnUntypedRelayMeans(t *testing.T) {
	g := sample(t)
	plain := g.Relays[1]
	plain.Gateway = grid.Plain
	head, watchdog, stuck := g.Relays[0].Spec(), g.Relays[1].Spec(), plain.Spec()
	require.Equal(t, *grid.DefaultType(), head)
	require.Zero(t, head.FlatAt, "not known")
	require.True(t, watchdog.Leasable())
	require.Equal(t, []time.Duration{100 * time.Millisecond, 0}, []time.Duration{watchdog.WriteBound, watchdog.Boot})
	require.False(t, stuck.Leasable())

	g, err := edited(t, "testdata/v1.toml", "version = 1", "version = 1\ndefault_type = \"wide-range\"")
	require.NoError(t, err)
	wide, s := g.Relays[1].Spec(), protection.Settings{Phase: protection.Element{Curve: protection.IECExtreme, PickupA: 100, TMS: 14}}
	require.Equal(t, 4, wide.Groups)
	require.Equal(t, s, wide.Stamp(s), "so a released plan's groups stay as they are")
	require.NoError(t, g.Relays[1].Takes(&s))
}

func TestASettingOutsideItsTypeIsNamed(t *testing.T) {
	middle := &typed(t).Relays[1]
	for want, change := range map[string]func(*protection.Settings){
		"":                                func(*protection.Settings) {},
		`no curve "iec-si"`:               func(s *protection.Settings) { s.Phase.Curve = protection.IECStandard },
		"tms is 0.4, and its range is":    func(s *protection.Settings) { s.Phase.TMS = 0.4 },
		"tms is 2.005":                    func(s *protection.Settings) { s.Phase.TMS = 2.005 },
		"the pickup in secondary amps is": func(s *protection.Settings) { s.Phase.PickupA = 1300 },
		"it has 1 stages, not 2":          func(s *protection.Settings) { s.Phase.Stages = make([]protection.Stage, 2) },
		"a stage in secondary amps":       func(s *protection.Settings) { s.Phase.Stages = []protection.Stage{{PickupA: 9000}} },
		"no longest operate time":         func(s *protection.Settings) { s.Phase.BackstopS = 1 },
		"no time adder":                   func(s *protection.Settings) { s.Phase.AdderS = 1 },
		"it is not directional":           func(s *protection.Settings) { s.ReversePhase = s.Phase },
		"tms is 0.1": func(s *protection.Settings) {
			s.Reclosing = &protection.Reclosing{Fast: []protection.Shot{{Ground: protection.Element{Curve: protection.U3, PickupA: 80, TMS: 0.1}}}}
		},
	} {
		s := protection.Settings{Phase: protection.Element{Curve: protection.U3, PickupA: 400, TMS: 2.37}}
		if change(&s); want == "" {
			require.NoError(t, middle.Takes(&s))
		} else {
			require.ErrorContains(t, middle.Takes(&s), want)
		}
	}
}

func TestARangeRoundsToItsSteps(t *testing.T) {
	r := grid.Range{Min: 0.05, Max: 1, Step: 0.01}
	require.Equal(t, []float64{0.05, 0.3, 0.31, math.Inf(1)}, []float64{r.Ceil(0), r.Ceil(0.1 + 0.2), r.Ceil(0.301), r.Ceil(1.001)})
	require.Equal(t, []float64{math.Inf(-1), 0.3, 1}, []float64{r.Floor(0.04), r.Floor(0.309), r.Floor(7)})
	require.False(t, r.Has(math.NaN()))
}

func TestServicesAreFoundAndNamed(t *testing.T) {
	stated, _ := protection.Link("8K").Element()
	require.Equal(t, []grid.Service{{Bus: 4, Buses: []int{6}, Link: stated}}, typed(t).Parts()[0].Services())
	g := sample(t)
	require.Equal(t, []grid.Service{{Bus: 4, Buses: []int{5}, Link: stated}}, g.Parts()[0].Services(), "25 kVA draws 3.5 A")
	g.Buses[5].KV = 4.16
	require.Empty(t, g.Parts()[0].Services(), "a step-down bank")
	g.Buses[5].KV, g.Transformers[0].Service = 0.208, new(false)
	require.Empty(t, g.Parts()[0].Services())

	g = typed(t)
	g.Buses = append(g.Buses, grid.Bus{Name: "shed", KV: 0.416})
	g.Lines = append(g.Lines, grid.Line{Name: "drop", From: 6, To: 7, Conductor: 1, LengthKm: 0.1, Nodes: []grid.Node{grid.B}})
	require.Equal(t, []int{5}, g.Parts()[0].Services()[0].Lines)
	g.Relays[4].Line = 5
	require.ErrorContains(t, g.Validate(), `"pole": service: a relay, a tie or a source lies behind it`)
}

func TestMistakesInTypesAndDevicesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`default_type = "default"`, `default_type = "usual"`, `default_type: there is no relay_type named "usual"`},
		{`name = "pole-top"`, `name = "default"`, `type: there is no relay_type named "pole-top"`},
		{`"U3"`, `"U9"`, `[[relay_type]] "pole-top": curves: "U9" is none of`},
		{`"U3"`, `"slow"`, `"slow" is listed twice`},
		{"min = 0.5, max = 15", "min = 15, max = 0.5", "curves.tms.max: must be from 15"},
		{"stages = 1", "", "stage_a: does not apply"},
		{"flat_at = 30", "flat_at = nan", "flat_at: must be from"},
		{`"200ms"`, `"0s"`, "write_bound: must be from 1ms"},
		{`"last"`, `"first"`, "power_up: must be one of"},
		{"ct_ratio = 80", "ct_ratio = 80\ngroups = 6", `groups: its type "pole-top" has only 4`},
		{"ct_ratio = 80", "ct_ratio = 80\ndirectional = true", "directional: its type"},
		{"ct_ratio = 80", "ct_ratio = 80\ngateway = \"watchdog\"", "has no heartbeat"},
		{`fuses = "blow"`, "fast_shots = 1", "fuses: must say whether"},
		{`fuses = "blow"`, `fuses = "save"`, "only a fast shot can save them"},
		{`fuses = "save"`, "", "fuses: must say whether"},
		{"[2, 10]", "[2, -1]", "open_s must be above 0"},
		{`"25T"`, `"25"`, `link: "25" is not a link`},
		{`"25T"`, "\"25T\"\nbreaker_s = 0.1", "breaker_s: does not apply to a fuse"},
		{`"8K"`, `"8Q"`, `[[transformer]] "pole": link:`},
		{"[4, 0.05]", "[4, 0.5]", `[[curve]] "quick": points: point 2: the times must not rise`},
		{"[4, 0.05]", "[4, 0.05, 1]", "points: [4 0.05 1] must be a pair"},
		{"slow.csv", "none.csv", `[[curve]] "slow": file: `},
		{`curve = "quick", p`, `curve = "quik", p`, `fast shot 1: curve "quik" is none of`},
		{"undervoltage_pu = 0.5, ", "", "trips.undervoltage_pu: must be from"},
		{`boundary = "hill-1"`, `boundary = "hill-2"`, "boundary: does not cut the battery's bus off"},
		{`boundary = "hill-1"`, "boundary = \"hill-1\"\nsite = \"field\"", `site: there is no battery named "field"`},
		{"outage = {", "outage_factor = 2\noutage = {", "outage: cannot be given with outage_factor"},
		{"service = true", "zero_ground = { r_percent = 0, x_percent = 5 }", "zero_ground: applies only with own_zero"},
		{"service = true", "own_zero = true", "own_zero: applies only if"},
		{"cold_load = 1.8", "cold_load = 0.5", "limits.cold_load: must be from 1"},
		{"legs = [[2, 0]], kw", "legs = [[1, 2, 3]], kw", `[[load]] "house": legs: [1 2 3] must be a pair`},
		{"legs = [[2, 0]], coil", "legs = [[2]], coil", "legs: [2] must be a pair"},
		{"kw = 12, ", "", `[[load]] "house": kw: is missing`},
		{`kind = "wind"`, "", "kind: must be one of"},
	} {
		_, err := edited(t, typedPath, c.old, c.new)
		require.ErrorContains(t, err, c.want)
	}
}

func TestTypesAreReadFromTheirOwnFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "types.toml")
	const text = "version = 1\n[[relay_type]]\nname = 'old'\npickup_a = { min = 1, max = 12 }\ncurves = [{ curve = 'u2', tms = { min = 1, max = 11 } }]\n"
	var g grid.Grid
	require.NoError(t, os.WriteFile(path, []byte(text+"groups = 99"), 0o600))
	require.ErrorContains(t, g.ReadTypes(path), `types.toml: [[relay_type]] "old": groups: must be from`)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	require.NoError(t, g.ReadTypes(path))
	require.Equal(t, grid.Range{Min: 1, Max: 11}, g.TypeNamed("old").Offer(protection.U2).TMS)
}
