package studypage_test

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
)

// tour is all that a study shows.
type tour struct {
	Sheets []sheet
	Curves []curve
	Views  []view
	Plots  []modePlot
}

// subject is a grid with its plan, and the table that was written beside it.
type subject struct {
	g   *grid.Grid
	p   *plan.Plan
	csv string
}

func (s *subject) relay(name string) (*grid.Relay, *plan.Relay) {
	relay := &s.g.Relays[slices.IndexFunc(s.g.Relays, func(r grid.Relay) bool { return r.Name == name })]
	return relay, s.p.Zones[relay.Feeder].RelayNamed(name)
}

// everyMode has reclosers, a tie's recloser, relays with no direction, and a fast trip, an island and a restoration.
func everyMode(t *testing.T) *grid.Grid {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 2, Relays: 10, Sites: 2, Seed: 1, FireRisk: new(1.0), Islands: new(1.0)})
	require.NoError(t, err)
	return g
}

// leased has ladders, and reverse elements for its transfers.
func leased(t *testing.T) *grid.Grid {
	g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 16, Sites: 4, Seed: 2})
	require.NoError(t, err)
	return g
}

// fiveMachines has a transfer that a leased group does not allow, and that makes one feeder's relay the backup of the other's.
func fiveMachines(t *testing.T) *grid.Grid {
	g, err := generate.Utility(generate.Shape{Feeders: 2, Relays: 10, Sites: 6, Seed: 7})
	require.NoError(t, err)
	return g
}

// fusedLateral has a line fuse, which its fast trip gives up.
func fusedLateral(t *testing.T) *grid.Grid {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 4, Seed: 1, FireRisk: new(1.0)})
	require.NoError(t, err)
	link, err := protection.Link("65T").Settings()
	require.NoError(t, err)
	g.Relays[3], g.Limits.GroundFaultOhm = grid.Relay{Name: g.Relays[3].Name, Line: g.Relays[3].Line, Fixed: link}, 2
	return g
}

// everyDevice has fast shots that save a fuse, and devices whose settings the grid fixes.
func everyDevice(t *testing.T) *grid.Grid {
	g, err := generate.Utility(generate.Shape{Mixed: true, Feeders: 1, Relays: 9, Seed: 1, FireRisk: new(1.0)})
	require.NoError(t, err)
	link, err := protection.Link("65T").Settings()
	require.NoError(t, err)
	tree, err := g.Parts()[0].Tree()
	require.NoError(t, err)
	leaves := slices.DeleteFunc(slices.Clone(tree.Sections), func(s grid.Section) bool { return len(s.Children) > 0 || s.Relay < 3 })
	tabulated := &protection.Table{Points: []protection.Point{{1.1, 1}, {2, 0.4}, {10, 0.15}}}
	for i, s := range []*protection.Settings{
		link,
		{Phase: protection.Element{Curve: protection.U3, PickupA: 200.25, TMS: 0.5, AdderS: 0.13, FlatAt: 12}},
		{Fuse: true, Phase: protection.Element{Curve: protection.Definite, PickupA: 210.5, TMS: 0.7, Stages: []protection.Stage{{PickupA: 60_000, DelayS: 0.005}}}},
		{Phase: protection.Element{Curve: "own", Table: tabulated, PickupA: 190, TMS: 1}},
	} {
		relay := &g.Relays[leaves[i].Relay]
		*relay = grid.Relay{Name: relay.Name, Line: relay.Line, Fixed: s}
	}
	for i := range g.Relays[:3] {
		g.Relays[i].FastShots, g.Relays[i].Fuses = 1, grid.SaveFuses
	}
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm, g.Limits.PrimaryS, g.Limits.BackupS = 1, 0.5, 5, 10
	return g
}

// The settings are all that is entered for each group of every mode, unrounded, and say when the group is valid. A fuse has its
// link's rating.
func TestEverySettingAndCurveOfTheStudyIsThePlans(t *testing.T) {
	for name, c := range map[string]struct {
		grid func(*testing.T) *grid.Grid
		// shows are what the sheets must have among them, or the case has lost its point.
		shows []string
	}{
		"modes":     {everyMode, []string{"fast-trip", "island", "-to-", "bridge", "does not trip", "Recloses after", "Not directional", "or up to 50×"}},
		"leases":    {leased, []string{"Reverse ground", "timeout"}},
		"transfers": {fiveMachines, []string{"not during F1-to-F2"}},
		"fuses":     {fusedLateral, []string{"Fuse link 65T", "fast-trip"}},
		"devices":   {everyDevice, []string{"Fuse link 65T", "Fast shot 1", "adder 0.13 s", "flat from 12×", "200.25 A", "delay 0.7 s", "points 1.1× 1 s"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := planSubject(t, c.grid(t))
			s.checkTable(t)
			path := filepath.Join(t.TempDir(), studypage.FileName)
			require.NoError(t, studypage.Write(path, s.g, s.p))
			tab := pagetest.NewTab(t)
			tab.OnPaper()
			tab.Open("file://" + path)
			tab.Await(`document.querySelector('#groups')`)
			var shown tour
			require.NoError(t, json.Unmarshal([]byte(fmt.Sprint(tab.Eval(tourScript))), &shown))
			for _, text := range c.shows {
				assert.Contains(t, fmt.Sprint(shown.Sheets), text)
			}
			s.checkSheets(t, shown.Sheets)
			for _, relay := range s.p.Zones[0].Relays {
				assert.Equal(t, !relay.IsFuse(), strings.Contains(fmt.Sprint(shown.Sheets), fmt.Sprintf("Stamp %d:", relay.Stamp)), relay.Name)
			}
			s.checkCurves(t, shown.Curves)
			s.checkViews(t, shown.Views)
			s.checkPlots(t, shown.Plots)
			if name == "fuses" {
				assert.True(t, slices.ContainsFunc(shown.Views, func(v view) bool { return strings.Contains(v.Text, "fuse given up") }))
			}
			if name == "modes" {
				assert.True(t, slices.ContainsFunc(shown.Views, func(v view) bool { return strings.Contains(v.Text, "does not trip") && len(v.Margins) > 0 }),
					"past a relay that does not trip, the margin is to the next that does")
			}
			assert.Equal(t, true, tab.Eval(`[...document.querySelectorAll('.settings table, #modes table')]
				.every(table => table.checkVisibility() && table.getBoundingClientRect().right <= innerWidth)`), "a print has every column")
		})
	}
}

func planSubject(t *testing.T, g *grid.Grid) *subject {
	table := groups.New(g)
	p, err := planner.Plan(g, planner.Options{EveryGroup: true, Inspect: table.Add})
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, table.Write(&text, p))
	return &subject{g, p, text.String()}
}

func trips(s *protection.Settings) bool {
	return slices.ContainsFunc(new(s.Elements())[:], func(e *protection.Element) bool { return e.PickupA > 0 })
}
