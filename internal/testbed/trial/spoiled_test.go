package trial_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// The trial imports nothing of the planner. The two share only the grid model, the curves and the fault solver, which are checked
// against other programs.
func TestTheTrialSharesNoCodeWithThePlanner(t *testing.T) {
	imports, err := exec.CommandContext(t.Context(), "go", "list", "-deps").Output()
	require.NoError(t, err)
	require.Contains(t, string(imports), "/planning/plan\n")
	require.NotContains(t, string(imports), "/planning/planner")
}

// spoiler makes a proven plan wrong, by changing it or the grid that it was made for.
type spoiler func(*grid.Grid, *plan.Plan)

func eachRelay(change func(*grid.Relay)) spoiler {
	return func(g *grid.Grid, _ *plan.Plan) {
		for i := range g.Relays {
			change(&g.Relays[i])
		}
	}
}

func eachType(change func(*grid.RelayType)) spoiler {
	return eachRelay(func(r *grid.Relay) { r.Type = new(r.Spec()); change(r.Type) })
}

func eachMode(kind plan.Kind, change func(*plan.Mode)) spoiler {
	return func(_ *grid.Grid, p *plan.Plan) {
		for _, zone := range p.Zones {
			for i := range zone.Modes {
				if zone.Modes[i].Kind == kind {
					change(&zone.Modes[i])
				}
			}
		}
	}
}

func unordered(m *plan.Mode) {
	for i := range m.Moves {
		m.Moves[i].After = nil
	}
}

func firstSpur(g *grid.Grid) *grid.Relay {
	return &g.Relays[slices.IndexFunc(g.Relays, func(r grid.Relay) bool { return !r.Spec().Directional && len(g.Lines[r.Line].Nodes) == 3 })]
}

func bankOnASpur(g *grid.Grid) *grid.Relay {
	spur := firstSpur(g)
	g.Groundings = append(g.Groundings, grid.Grounding{Name: "zigzag", Bus: g.Lines[spur.Line].To, X0Ohm: 10})
	return spur
}

func ladderOf(p *plan.Plan, relay *grid.Relay) []protection.Settings {
	relays := p.Zones[relay.Feeder].Relays
	return relays[slices.IndexFunc(relays, func(r plan.Relay) bool { return r.Name == relay.Name })].Ladder
}

// slowGround leaves a relay only a ground element, which picks up on next to nothing and outwaits any one shot.
func slowGround(p *plan.Plan, relay *grid.Relay) {
	for i, ladder := 0, ladderOf(p, relay); i < len(ladder); i++ {
		ladder[i] = protection.Settings{Ground: protection.Element{Curve: "ieee-vi", PickupA: 2, TMS: 5}}
	}
}

// A proven plan, or its grid, is spoiled in one way for each check, and that check must find it.
func TestEachCheckCatchesAPlanSpoiledForIt(t *testing.T) {
	sweeptest.Long(t)
	shape := mixed(generate.Shape{Feeders: 2, Relays: 30, Sites: 8, Seed: 1, FireRisk: new(1.0), Islands: new(1.0)})
	proven, err := json.Marshal(planned(t, utility(t, shape), planner.Leases))
	require.NoError(t, err)
	for _, c := range []struct {
		name, finding string
		spoil         spoiler
	}{
		{"nothing", "", func(*grid.Grid, *plan.Plan) {}},
		{"blind time", "trails", eachRelay(func(r *grid.Relay) { r.SwitchTime *= 5 })},
		{"slow breaker", "trails", eachRelay(func(r *grid.Relay) { r.BreakerS = 0.1 })},
		{"disk", "after the shots", eachType(func(kind *grid.RelayType) { kind.Reset = protection.Disk })},
		{"range", "outside its type", eachType(func(kind *grid.RelayType) { kind.Stages = 0 })},
		{"groups", "more groups", eachRelay(func(r *grid.Relay) { r.Groups = 1 })},
		{"reach", "the primary takes", func(g *grid.Grid, _ *plan.Plan) { g.Limits.GroundFaultOhm = 200 }},
		{"backup", "as the backup", func(g *grid.Grid, _ *plan.Plan) { g.Limits.BackupS = 0.5 }},
		{"load", "trips on load", func(g *grid.Grid, _ *plan.Plan) { g.Limits.MaxLoad = 4 }},
		{"cold load", "trips on cold load", func(g *grid.Grid, _ *plan.Plan) { g.Limits.ColdLoad = 3 }},
		{"inrush", "trips on inrush", func(g *grid.Grid, _ *plan.Plan) { g.Limits.Inrush = 18 }},
		{"inrush given up unsaid", "trips on inrush", eachMode(plan.Ordered, func(m *plan.Mode) { m.GivesUp = nil })},
		{"links", "behind a service transformer", func(g *grid.Grid, _ *plan.Plan) {
			for i := range g.Transformers {
				g.Transformers[i].Link = "40K"
			}
		}},
		{"grounding bank on a spur", "neighbour's fault", func(g *grid.Grid, _ *plan.Plan) { bankOnASpur(g) }},
		{"slow spur that feeds back", "over the shots", func(g *grid.Grid, p *plan.Plan) {
			spur := bankOnASpur(g)
			spur.Type = new(spur.Spec())
			spur.Type.Reset = protection.Disk
			slowGround(p, spur)
			for i := range g.Relays {
				g.Relays[i].OpenS = slices.Repeat([]float64{0.01}, 6*len(g.Relays[i].OpenS))
			}
			for i := range p.Zones[0].Relays {
				for j := range p.Zones[0].Relays[i].Ladder {
					p.Zones[0].Relays[i].Ladder[j].Reclosing = nil
				}
			}
		}},
		{"slow spur that picks up", "picks up.*neighbour's fault", func(g *grid.Grid, p *plan.Plan) { slowGround(p, firstSpur(g)) }},
		{"fast shot", "trails", func(_ *grid.Grid, p *plan.Plan) {
			head := &p.Zones[0].Relays[0]
			group, fast := head.Settings(head.Default()), protection.Element{Curve: protection.Definite, PickupA: 900, TMS: 0.2}
			group.Reclosing = &protection.Reclosing{OpenS: []float64{2}, Fast: []protection.Shot{{Phase: fast}}}
		}},
		{"resting head", "nothing covers", func(_ *grid.Grid, p *plan.Plan) { clear(p.Zones[0].Relays[0].Others) }},
		{"unordered fast trip", "trails.*in fast-trip", eachMode(plan.Ordered, unordered)},
		{"faint faults", "the primary takes.*in fast-trip", eachMode(plan.Ordered, func(m *plan.Mode) { m.GroundOhm = 300 })},
		{"unordered restoration", "trails.*in F.-to-F.", eachMode(plan.Restoration, unordered)},
		{"unmade restoration", `transfers \[\d`, eachMode(plan.Restoration, func(m *plan.Mode) { m.Moves = nil })},
		{"unmade island", `islands \[\d`, eachMode(plan.Island, func(m *plan.Mode) { m.Moves = nil })},
		{"hasty battery", "the battery takes", func(g *grid.Grid, _ *plan.Plan) { g.Islands[0].Trips.ResidualS = 0.3 }},
		{"touchy battery", "the battery trips on load", func(g *grid.Grid, _ *plan.Plan) { g.Islands[0].Trips.PhasePU = 0.3 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g, p := utility(t, shape), new(plan.Plan)
			require.NoError(t, json.Unmarshal(proven, p))
			c.spoil(g, p)
			if v := search(t, g, p, 4000); c.finding == "" {
				require.Empty(t, v.Findings)
			} else {
				require.Regexp(t, c.finding, strings.Join(v.Findings, "\n"))
			}
		})
	}
}

// The plain utility has deep ladders, and leans on its curves.
func TestTheSearchCatchesAWrongTableOrFlatPoint(t *testing.T) {
	for name, spoil := range map[string]spoiler{
		"no ordered pairs":   func(_ *grid.Grid, p *plan.Plan) { p.Zones[0].Pairs, p.Zones[1].Pairs = nil, nil },
		"unknown flat point": eachType(func(kind *grid.RelayType) { kind.FlatAt = 0 }),
	} {
		g := utility(t, generate.Shape{Feeders: 2, Relays: 40, Sites: 22, Seed: 1})
		p := planned(t, g, planner.Leases)
		spoil(g, p)
		require.Contains(t, fmt.Sprint(search(t, g, p, 4000).Findings), "trails", name)
	}
}

// BenchmarkSpoiled makes one recloser in each part of the mixed utility 20 ms quicker, and counts
// those in which a million faults show it. It is run with -benchtime 1x.
func BenchmarkSpoiled(b *testing.B) {
	const quickerS = 0.02
	g := utility(b, mixed(larkspur(*firstSeed)))
	p, parts := planned(b, g, planner.Leases), g.Parts()
	for _, part := range parts {
		ladder := ladderOf(p, &g.Relays[part.Relays[1]])
		for i := range ladder {
			ladder[i] = ladder[i].Map(func(e protection.Element) protection.Element {
				e.Stages = slices.Clone(e.Stages)
				for j := range e.Stages {
					e.Stages[j].DelayS -= quickerS
				}
				e.BackstopS = max(0, e.BackstopS-quickerS)
				return e
			})
		}
	}
	caught := slices.DeleteFunc(search(b, g, p, 1_000_000).Findings, func(finding string) bool { return !strings.Contains(finding, "trails") })
	b.ReportMetric(float64(len(parts)), "spoiled")
	b.ReportMetric(float64(len(caught)), "caught")
}
