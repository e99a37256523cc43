package planner_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/coverage"
	"github.com/epochrelay/epochrelay/internal/planning/planner/figures"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// chain is a feeder of three relays in series, R1 to R3, with three lines in each one's section.
func chain(t *testing.T) *grid.Grid {
	g := utility(t, generate.Shape{Feeders: 1, Relays: 3, Seed: 4})
	g.Limits.GroundFaultOhm = 2
	return g
}

// extend adds a line like the first to a new bus, and returns that bus.
func extend(g *grid.Grid, name string, from int, km float64) int {
	line := g.Lines[0]
	line.Name, line.From, line.To, line.LengthKm = name, from, len(g.Buses), km
	g.Buses, g.Lines = append(g.Buses, grid.Bus{Name: name, KV: g.Buses[from].KV}), append(g.Lines, line)
	return line.To
}

// stepDown adds a transformer from a delta or a wye to a wye, and returns its low side's bus.
func stepDown(g *grid.Grid, from int, legs []grid.Leg, kva, kv float64) int {
	low, coilKV := len(g.Buses), g.Buses[from].KV
	if !legs[0].BetweenPhases() {
		coilKV /= math.Sqrt(3)
	}
	g.Buses = append(g.Buses, grid.Bus{Name: "low", KV: kv})
	g.Transformers = append(g.Transformers, grid.Transformer{Name: "bank", KVA: kva, XPercent: []float64{5}, Windings: []grid.Winding{
		{Bus: from, Legs: legs, CoilKV: coilKV, RPercent: 0.5}, {Bus: low, Legs: grid.Wye(grid.Ground), CoilKV: kv / math.Sqrt(3), RPercent: 0.5},
	}})
	return low
}

func refusal(t *testing.T, g *grid.Grid) *planner.Refusal {
	t.Helper()
	require.NoError(t, g.Validate())
	_, err := planner.Plan(g, planner.Options{})
	var r *planner.Refusal
	require.ErrorAs(t, err, &r)
	return r
}

// account plans a grid, and returns all that it prints of the proof.
func account(t *testing.T, g *grid.Grid) string {
	t.Helper()
	require.NoError(t, g.Validate())
	collector := figures.NewCollector(g)
	p, err := planner.Plan(g, planner.Options{Inspect: collector.Add})
	require.NoError(t, err)
	var text strings.Builder
	collector.Summary(p).PrintProof(&text)
	return text.String()
}

// defaults plans a grid and returns its defaults.
func defaults(t *testing.T, g *grid.Grid) (all []protection.Settings) {
	require.NoError(t, g.Validate())
	for _, zone := range planned(t, g, planner.Fixed).Zones {
		for _, relay := range zone.Relays {
			all = append(all, relay.Ladder[0])
		}
	}
	return all
}

func verify(g *grid.Grid, settings []protection.Settings) error {
	_, err := verifyLadders(g, func(s *study.Study) (ladders []study.Ladder, _ error) {
		for _, index := range s.Part.Relays {
			ladders = append(ladders, study.Ladder{{Settings: *cmp.Or(g.Relays[index].Fixed, &settings[index]), Anchor: study.Unstated}})
		}
		return ladders, nil
	}, nil)

	return err
}

func TestALineThatNoRelayCoversIsRefusedOrNamed(t *testing.T) {
	g := chain(t)
	extend(g, "jumper", g.Sources[0].Bus, 0.005)
	require.Regexp(t, `9 of 10 live lines(.|\n)*part of a busbar: jumper`, account(t, g))

	extend(g, "stray", g.Sources[0].Bus, 2)
	require.ErrorContains(t, refusal(t, g), "line stray is live, and no relay covers it")
	changes, found := planner.Remedy(g, nil)
	require.True(t, found)
	require.Equal(t, []planner.Change{{Kind: planner.AddRelay, Line: "stray"}}, changes)

	g.Lines[len(g.Lines)-1].Unprotected = "it has a differential relay"
	require.Contains(t, account(t, g), "stray (it has a differential relay)")
}

func TestCoverageDoesNotTakeTheBoundsOnTrust(t *testing.T) {
	g := utility(t, substation())
	s, err := bounds.Study(g.Parts()[0])
	require.NoError(t, err)
	_, gaps := coverage.Of(s)
	require.Empty(t, gaps)

	s.Reached[study.Normal][5] &^= study.TypesOf(fault.CG)
	delete(s.Reached[0], g.Transfers[0].Close)
	s.Counted[1] = false
	_, gaps = coverage.Of(s)
	require.Len(t, gaps, 3)
	for i, name := range []string{g.Lines[5].Name, g.Lines[g.Transfers[0].Close].Name, g.Sites[1].Name} {
		require.Contains(t, gaps[i].Problem, name)
	}
}

func TestLinesBehindAStepDownBankAreProtected(t *testing.T) {
	g := chain(t)
	near := extend(g, "near", stepDown(g, g.Lines[8].To, grid.Delta(), 5000, 4.16), 0.1)
	g.Limits.PhaseFaultOhm, g.Limits.GroundFaultOhm = 0.2, 0.2
	require.Contains(t, account(t, g), "10 of 10 live lines")

	extend(g, "far", near, 8)
	r := refusal(t, g)
	require.Contains(t, r.Lines, planner.Reach{Line: "far", Relay: "F1.R2", AsBackup: true, Ground: true, Ohm: -1})
	require.NotContains(t, fmt.Sprint(r.Lines), "near")
	changes, found := planner.Remedy(g, nil)
	require.True(t, found)
	require.LessOrEqual(t, len(changes), 2)
	for _, change := range changes {
		change.Apply(g)
	}
	require.Contains(t, account(t, g), "11 of 11 live lines")
}

func TestARefusalGivesTheResistanceThatEachLineIsProtectedTo(t *testing.T) {
	g := chain(t)
	settings := defaults(t, g)
	g.Limits.GroundFaultOhm = 400
	require.NotEmpty(t, refusal(t, g).Lines)
	var r *planner.Refusal
	require.ErrorAs(t, verify(g, settings), &r)
	least := slices.MinFunc(r.Lines, func(a, b planner.Reach) int { return cmp.Compare(a.Ohm, b.Ohm) })
	require.ErrorContains(t, r, fmt.Sprintf("ground faults only up to %g ohm on", least.Ohm))
	g.Limits.GroundFaultOhm = least.Ohm
	require.NoError(t, verify(g, settings))
	g.Limits.GroundFaultOhm = least.Ohm + 40
	require.Error(t, verify(g, settings))
}

// Service transformers. Every relay trails the link, up to 1.2 times the largest fault on a secondary.
func TestAServiceTransformersFaultsAreLeftToItsLink(t *testing.T) {
	g := chain(t)
	before := defaults(t, g)
	extend(g, "street", stepDown(g, g.Lines[8].To, grid.Wye(grid.Ground), 500, 0.48), 0.1)
	require.ErrorContains(t, verify(g, before), "can trip on a fault behind bank")
	require.Regexp(t, `their links must clear: bank\n.*behind service transformers: street`, account(t, g))
}

// Inrush. No element trips within `inrush_s` on `inrush` times the rating of the transformers ahead of it. A load without a
// transformer stands for one of its own size. The ground element counts the imbalance with any one lateral open, and half of the
// rest.
func TestSettingsRideThroughColdLoadAndInrush(t *testing.T) {
	g := chain(t)
	before := defaults(t, g)
	require.Contains(t, account(t, g), "cold load, since")
	g.Limits.ColdLoad = 2
	require.ErrorContains(t, verify(g, before), "can trip on cold load")
	g.Limits.ColdLoad, g.Limits.Inrush = 1, 12
	require.ErrorContains(t, verify(g, before), "can trip on inrush")
	g.Limits.ColdLoad = 2
	require.NotContains(t, account(t, g), "since")
}

func TestAnUnknownFlatPointIsProvenOverItsWholeRange(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 1, Relays: 12, Seed: 4})
	atThirty, kind := defaults(t, g), *grid.WideRangeType()
	for i := range g.Relays {
		g.Relays[i].Type = &kind
	}
	kind.Name, kind.FlatAt = "unknown", 0
	require.ErrorContains(t, verify(g, atThirty), "go flat anywhere from 20 to 50")
	anywhere := defaults(t, g)
	for _, kind.FlatAt = range []float64{20, 27, 35, 50} {
		for i := range anywhere {
			anywhere[i] = anywhere[i].Map(func(e protection.Element) protection.Element { e.FlatAt, e.FlatUpTo = 0, 0; return e })
		}
		require.NoError(t, verify(g, anywhere))
	}
}

func TestSettingsKeepToTheirType(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 1, Relays: 12, Seed: 4})
	wide := defaults(t, g)
	for i := range g.Relays {
		g.Relays[i].Type = nil
	}
	require.ErrorContains(t, verify(g, wide), "has a setting outside its type")

	plain := *grid.DefaultType()
	plain.Name, plain.Stages, plain.LongestTime, plain.PickupA.Step = "plain", 1, false, 0.05
	plain.Curves = []grid.CurveRange{*plain.Offer(protection.U3), {Curve: "own", TMS: grid.Range{Min: 0.1, Max: 10, Step: 0.1}, Table: &protection.Table{
		Points: []protection.Point{{1, 0.5}, {3, 0.35}, {10, 0.3}, {40, 0.25}},
	}}}
	for i := range g.Relays {
		g.Relays[i].Type = &plain
	}
	g.Limits.PrimaryS, g.Limits.BackupS = 4, 6
	used := map[protection.Curve]bool{}
	for i, s := range defaults(t, g) {
		require.NoError(t, g.Relays[i].Takes(&s))
		used[s.Phase.Curve], used[s.Ground.Curve] = true, true
	}
	require.True(t, used["own"])
}

func link(t *testing.T, relay *grid.Relay, size protection.Link) {
	settings, err := size.Settings()
	require.NoError(t, err)
	*relay = grid.Relay{Name: relay.Name, Line: relay.Line, Fixed: settings}
}

func TestFusesAreGradedByTheirOwnRules(t *testing.T) {
	g := chain(t)
	for i := range g.Loads {
		g.Loads[i].KW, g.Loads[i].KVAr = 40, 10
	}
	g.Limits.PrimaryS, g.Limits.BackupS = 3, 4
	link(t, &g.Relays[1], "100T")
	link(t, &g.Relays[2], "15T")
	head := defaults(t, g)[0].Phase.Fastest()
	clearing := g.Relays[1].Fixed.Phase.Slowest()
	require.InDelta(t, 0.12, min(head.Time(3000), head.Time(2000))-clearing.Time(3000), 0.1, "not 0.3 s")

	link(t, &g.Relays[2], "80T")
	require.ErrorContains(t, refusal(t, g), "F1.R2, group 1, trails F1.R3")
}

// Shots. Each shot of the backup trails each shot of the primary. Only a fast shot that saves fuses need not wait for those. A fuse,
// or a curve that may reset like a disk, trails all of a recloser's shots added up, however many relays lie between.
func TestEveryShotIsGraded(t *testing.T) {
	g := chain(t)
	settings := defaults(t, g)
	quick := settings[1].Map(func(e protection.Element) protection.Element { e.BackstopS = 0.05; return e })
	settings[1].Reclosing = &protection.Reclosing{OpenS: []float64{2, 2}, Fast: []protection.Shot{{Phase: quick.Phase}}}
	require.ErrorContains(t, verify(g, settings), "fast shot 1")

	// A backup that is slow to reset adds up its primary's shots.
	g = chain(t)
	settings = defaults(t, g)
	g.Relays[2].OpenS = []float64{2, 2}
	require.NoError(t, verify(g, settings))
	disk := *grid.WideRangeType()
	disk.Name, disk.Reset = "disk", protection.Disk
	g.Relays[1].Type = &disk
	require.ErrorContains(t, verify(g, settings), "over the primary's 3 shots")
	account(t, g)
}

func TestSavingFusesIsAStatedChoice(t *testing.T) {
	g := chain(t)
	for i := range g.Loads {
		g.Loads[i].KW, g.Loads[i].KVAr = 40, 10
	}
	link(t, &g.Relays[2], "65T")
	recloser, melt := &g.Relays[1], g.Relays[2].Fixed.Phase.Fastest()
	recloser.OpenS, recloser.FastShots, recloser.Fuses = []float64{2, 10}, 1, grid.SaveFuses
	saving := defaults(t, g)
	require.Less(t, new(saving[1].Shot(0)).Phase.Time(1200), protection.FuseShare*melt.Time(1200))
	require.Greater(t, saving[1].Phase.Time(1200), melt.Time(1200)+protection.FuseMarginS)
	_, saved, _ := strings.Cut(account(t, g), "the saving of each fuse, but for these currents through it: F1.R3 by F1.R2 ")
	var from, to float64
	_, err := fmt.Sscanf(saved, "(%f to %f A)", &from, &to)
	require.NoError(t, err)
	openS := func(amps float64) float64 { return new(saving[1].Shot(0)).Phase.Time(amps) + 0.1 }
	for amps := from; amps < to; amps += 10 {
		require.Less(t, openS(amps), protection.FuseShare*melt.Time(amps))
	}
	require.Greater(t, openS(1.1*to), protection.FuseShare*melt.Time(1.1*to))
	require.Contains(t, account(t, g), "reclosers that save them: F1.R2")

	recloser.Fuses = grid.BlowFuses
	require.ErrorContains(t, verify(g, saving), `give it fuses = "save"`)
	require.Greater(t, new(defaults(t, g)[1].Shot(0)).Phase.Time(1200), melt.Time(1200)+protection.FuseMarginS)
}

// withMachine is two feeders, with a grounded machine at the end of the first.
func withMachine(t *testing.T, kva float64) *grid.Grid {
	g := utility(t, generate.Shape{Feeders: 2, Relays: 6, Seed: 4, NoTies: true})
	g.Limits.GroundFaultOhm = 2
	g.Sites = []grid.Site{{Name: "chp", Kind: grid.Machine, Bus: g.Lines[8].To, KVA: kva, KV: 12.47, Control: grid.Permit, XPU: 0.2, X0PU: 0.1}}
	return g
}

func TestARelayWithNoDirectionIsSecureAgainstItsNeighboursFaults(t *testing.T) {
	g := withMachine(t, 1500)
	directional := defaults(t, g)
	for i := range g.Relays {
		g.Relays[i].NonDirectional = true
	}
	require.ErrorContains(t, verify(g, directional), "neighbour's fault")
	v, err := trial.New(g.Parts()[0], planned(t, g, ""), 1).Search(4000)
	require.NoError(t, err)
	require.Empty(t, v.Findings)

	g = withMachine(t, 9000)
	g.Relays[0].NonDirectional = true
	require.NotEmpty(t, refusal(t, g).Lines)
	changes, _ := planner.Remedy(g, func(c planner.Change) bool { return c.Kind != planner.AddRelay })
	require.Equal(t, []planner.Change{{Kind: planner.MakeDirectional, Relay: "F1.R1"}}, changes)
}

func TestARelayOnATieIsPartOfTheTransfer(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 2, Relays: 6, Seed: 4})
	tie := g.Relays[0]
	tie.Name, tie.Line = "tie", g.Transfers[0].Close
	g.Relays = append(g.Relays, tie)
	require.NoError(t, g.Validate())
	p := planned(t, g, "")
	require.Empty(t, figures.Count(p).Refused)
	onTie := p.Zones[0].Relays[3].Ladder
	require.Len(t, onTie, 1)
	require.Positive(t, min(onTie[0].Phase.PickupA, onTie[0].ReversePhase.PickupA))
	v, err := trial.New(g.Parts()[0], p, 1).Search(4000)
	require.NoError(t, err)
	require.Empty(t, v.Findings)
}

func TestATransferMustNameTheZoneOfEveryRelayThatItAffects(t *testing.T) {
	g := utility(t, generate.Shape{Feeders: 4, Relays: 16, Seed: 4})
	g.Relays[3].Feeder = 3
	_, err := planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, `relay "F1.R4", whose feeder "F4" is neither`)
}

func TestAFaultThatLooksReverseIsNotCountedAsSeen(t *testing.T) {
	g := chain(t)
	for i := range g.Loads {
		g.Loads[i].KW, g.Loads[i].KVAr = 200, 50
	}
	g.Sources[0].X0Ohm = 1e6
	g.Shunts = []grid.Shunt{{Name: "cables", Bus: g.Sources[0].Bus, Legs: grid.Wye(grid.Ground), XOhm: -300}}
	require.ErrorContains(t, refusal(t, g), "does not see a fault")
	for i := range g.Relays {
		g.Relays[i].NonDirectional = true
	}
	account(t, g)
}
