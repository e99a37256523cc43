package modes_test

import (
	"os"
	"path/filepath"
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
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
)

func utility(t *testing.T, shape generate.Shape) *grid.Grid {
	t.Helper()
	g, err := generate.Utility(shape)
	require.NoError(t, err)
	return g
}

func twoFeeders(t *testing.T) *grid.Grid {
	return utility(t, generate.Shape{Mixed: true, Feeders: 2, Relays: 40, Sites: 8, Seed: 1, FireRisk: new(1.0), Islands: new(1.0)})
}

// planned returns a plan and its groups.csv.
func planned(t *testing.T, g *grid.Grid, scheme planner.Scheme) (*plan.Plan, string) {
	t.Helper()
	p, text, err := tryPlan(g, scheme)
	require.NoError(t, err)
	return p, text
}

func tryPlan(g *grid.Grid, scheme planner.Scheme) (*plan.Plan, string, error) {
	table := groups.New(g)
	p, err := planner.Plan(g, planner.Options{Scheme: scheme, Inspect: table.Add})
	if err != nil {
		return nil, "", err
	}
	var text strings.Builder
	err = table.Write(&text, p)
	return p, text.String(), err
}

func verified(t *testing.T, g *grid.Grid, text string) (*plan.Plan, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), groups.FileName)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	table, err := groups.Read(path, g)
	if err != nil {
		return nil, err
	}
	p, err := planner.Verify(g, table, nil, nil)
	if err != nil {
		return nil, err
	}
	return p, table.Runnable()
}

func named(t *testing.T, z *plan.Zone, name string) *plan.Mode {
	t.Helper()
	number, found := z.ModeNamed(name)
	require.True(t, found, "%s has no %s: %v", z.Name, name, z.Lacks)
	return &z.Modes[number-1]
}

func TestInAFastTripTheHeadTrailsTheFirstLateralsAndTheLastRecloser(t *testing.T) {
	p, _ := planned(t, twoFeeders(t), planner.Leases)
	z := p.Zones[0]
	mode := named(t, z, plan.FastTrip)
	require.Contains(t, mode.GivesUp, "inrush")
	require.InDelta(t, 40, mode.GroundOhm, 0)
	paths := z.Paths(mode)
	end := func(r int) *modes.Group {
		return &modes.Group{Settings: *z.Relays[r].Settings(paths[r][len(paths[r])-1])}
	}
	require.InDelta(t, 0.34, end(0).Ground.BackstopS, 0)
	require.Equal(t, 1, end(0).Shots())
	require.Less(t, end(0).Ground.PickupA, z.Relays[0].Settings(z.Relays[0].Default()).Ground.PickupA)
	require.False(t, end(1).Trips(), "the first recloser")
	require.InDelta(t, 0.03, end(2).Ground.BackstopS, 0, "the last recloser")
	require.InDelta(t, 0.03, end(3).Phase.BackstopS, 0, "the first lateral")
	require.Zero(t, mode.Moves[slices.Index(mode.Waves(), slices.Max(mode.Waves()))].Relay, "the head moves last")
}

func TestAFastTripBehindAFuseSeesAllThatNormalDoes(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Seed: 1, FireRisk: new(1.0)})
	g.Limits.GroundFaultOhm = 2
	fuse, err := protection.Link("65T").Settings()
	require.NoError(t, err)
	last := &g.Relays[len(g.Relays)-1]
	*last = grid.Relay{Name: last.Name, Line: last.Line, Fixed: fuse}
	p, _ := planned(t, g, planner.Leases)
	z := p.Zones[0]
	for r, path := range z.Paths(named(t, z, plan.FastTrip)) {
		normal, fast := z.Relays[r].Settings(path[0]), z.Relays[r].Settings(path[len(path)-1])
		require.LessOrEqual(t, fast.Ground.PickupA, normal.Ground.PickupA, z.Relays[r].Name)
		require.LessOrEqual(t, fast.Phase.PickupA, normal.Phase.PickupA, z.Relays[r].Name)
	}
}

func TestASwitchHasAModeInEachOfItsZones(t *testing.T) {
	g := twoFeeders(t)
	p, _ := planned(t, g, planner.Leases)
	require.True(t, named(t, p.Zones[0], "F1-to-F2").Isolated)
	require.False(t, named(t, p.Zones[1], "F1-to-F2").Isolated)
	island := named(t, p.Zones[0], "F1.island")
	require.True(t, p.Sites[island.Switch].Island)
	for _, site := range p.Sites[len(g.Sites):] {
		require.Equal(t, plan.Switched, site.Control)
	}

	fixed, _ := planned(t, g, planner.Fixed)
	require.False(t, slices.ContainsFunc(fixed.Zones[0].Relays, func(r plan.Relay) bool { return r.Groups() > 1 }))
}

// A mode that cannot be proven, or that finds no free group, is named with its reason. Its switch is then refused, or its feeder
// goes without a fast trip.
func TestAModeThatCannotBeHadIsNamed(t *testing.T) {
	g := twoFeeders(t)
	g.Islands[0].Trips.PhasePU, g.Islands[0].Trips.UndervoltagePU = 3, 0.01
	for i := range g.Relays {
		g.Relays[i].Groups = 2
	}
	p, _ := planned(t, g, planner.Leases)
	require.Contains(t, p.Sites[len(g.Sites)+len(g.Transfers)].Refused, "the battery's own trips do not clear")
	require.Contains(t, p.Sites[len(g.Sites)].Refused, "would need 3 groups, and has 2")
	named(t, p.Zones[0], plan.FastTrip)
}

// The battery must carry peak load, with the other sites at their worst and any one breaker or switch open. If it cannot also carry
// a cold start, the mode names the share of peak from which it would trip or limit.
func TestABatteryIsProvenOnlyForTheLoadThatItCarries(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 30, Seed: 1, Islands: new(1.0)})
	g.Islands[0].KVA *= 0.75
	p, _ := planned(t, g, planner.Leases)
	require.Empty(t, p.Sites[0].Refused)
	require.Regexp(t, `^load above 1[67]\d% of peak$`, named(t, p.Zones[0], "F1.island").GivesUp[0], "1.5 times peak load, with trips at 1.1 pu")
	require.Contains(t, strings.Join(modes.Summary(p), " "), "F1 to F1.island also gives up load above")
	g.Islands[0].KVA *= 0.5
	p, _ = planned(t, g, planner.Leases)
	require.Regexp(t, `carries only [78]\d% of peak load`, p.Sites[0].Refused)
}

// An island is not effectively grounded if a ground fault at the battery raises the other phases above 1.39 pu. Unbalanced load
// would then move its neutral.
func TestAnUngroundedIslandIsRefused(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Seed: 1, Islands: new(1.0)})
	g.Islands[0].X0PU = 1e6
	p, _ := planned(t, g, planner.Leases)
	require.Contains(t, p.Sites[0].Refused, "not effectively grounded: a ground fault raises the other phases to 1.73 pu")
}

func TestAnIslandWhoseInvertersOutweighItsBatteryIsRefused(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Sites: 3, Seed: 1, Islands: new(1.0), Machines: new(0.0)})
	site := &g.Sites[slices.IndexFunc(g.Sites, func(s grid.Site) bool { return s.Name != g.Islands[0].Site })]
	site.Support, g.Islands[0].KVA = true, 0.99*site.KVA
	p, _ := planned(t, g, planner.Leases)
	require.Contains(t, p.Sites[len(g.Sites)].Refused, "support the voltage in a fault")
}

func TestAnIslandThatCouldResonateIsRefused(t *testing.T) {
	g := utility(t, generate.Shape{Mixed: true, Feeders: 1, Relays: 12, Seed: 1, Islands: new(1.0)})
	g.Shunts = []grid.Shunt{{Name: "bank", Bus: g.Islands[0].Bus, Legs: grid.Delta(), XOhm: -200}}
	p, _ := planned(t, g, planner.Leases)
	require.Contains(t, p.Sites[0].Refused, "they can resonate")
}

func TestATransferThatNormalCannotCoverBecomesARestoration(t *testing.T) {
	sweeptest.Long(t)
	g := twoFeeders(t)
	g.Transfers[0].Restoration, g.Transfers[1].Restoration = false, false
	p, text := planned(t, g, planner.Leases)
	named(t, p.Zones[1], "F1-to-F2")
	_, err := verified(t, g, text)
	require.NoError(t, err)
}

func TestAPlansOwnGroupsVerifyToTheSameModes(t *testing.T) {
	g := twoFeeders(t)
	g.Transfers[0].Name = "all of F1"
	p, text := planned(t, g, planner.Leases)
	again, err := verified(t, g, text)
	require.NoError(t, err)
	for i, z := range p.Zones {
		require.Len(t, again.Zones[i].Modes, len(z.Modes))
		for _, mode := range z.Modes {
			paths, others := z.Paths(&mode), again.Zones[i].Paths(named(t, again.Zones[i], mode.Name))
			for r, path := range paths {
				require.Equal(t, path[len(path)-1], others[r][len(others[r])-1])
				require.Equal(t, z.Relays[r].Others, again.Zones[i].Relays[r].Others)
			}
		}
	}
}

// threeInARow has the relays F1.R1 to F1.R3 in series, and these definite times in normal.
const threeInARow = `relay,group,mode,element,curve,tms,pickup_a
F1.R1,1,normal,phase,definite,0.9,700
F1.R1,1,normal,ground,definite,0.9,150
F1.R2,1,normal,phase,definite,0.5,500
F1.R2,1,normal,ground,definite,0.5,120
F1.R3,1,normal,phase,definite,0.1,300
F1.R3,1,normal,ground,definite,0.1,90
`

func own(t *testing.T, rows ...string) (*plan.Plan, error) {
	t.Helper()
	return verified(t, utility(t, generate.Shape{Feeders: 1, Relays: 3, Seed: 4}), threeInARow+strings.Join(rows, "\n"))
}

// both gives a group's rows, from "relay,group,mode".
func both(group, seconds, phaseA, groundA string) string {
	return group + ",phase,definite," + seconds + "," + phaseA + "\n" + group + ",ground,definite," + seconds + "," + groundA
}

func TestAUtilitysOwnModeGetsItsOrder(t *testing.T) {
	p, err := own(t, both("F1.R1,2,storm", "1.3", "700", "150"), both("F1.R2,2,storm", "0.9", "500", "120"), both("F1.R3,2,storm", "0.5", "300", "90"))
	require.NoError(t, err)
	var steps []string
	for _, step := range modes.Steps(p) {
		steps = append(steps, step.String())
	}
	require.Equal(t, []string{
		"F1 to storm, wave 1: F1.R1 to group 2",
		"F1 to storm, wave 2: F1.R2 to group 2 after F1.R1",
		"F1 to storm, wave 3: F1.R3 to group 2 after F1.R2",
	}, steps)

	p, err = own(t, both("F1.R1,2,thin", "0.5", "700", "150"), "F1.R2,2,thin,none,,,")
	require.NoError(t, err)
	require.Equal(t, []plan.Move{{Relay: 1, To: 2}, {Relay: 0, To: 2, After: []int{0}}}, p.Zones[0].Modes[0].Moves)
}

// `verify` chooses up to two bridges for each relay. If there is still no safe order, it prints steps for making the change by hand
// with the feeder dead. The agents do not run those.
func TestGroupsThatCrossNeedABridge(t *testing.T) {
	// Both become slower and more sensitive, so neither can go first.
	crossing := []string{both("F1.R1,2,dry", "1.3", "700", "115"), both("F1.R2,2,dry", "0.9", "500", "100")}
	_, err := own(t, crossing...)
	require.ErrorContains(t, err, "leaves no safe order of moves")
	require.ErrorContains(t, err, "with the feeder dead: open F1.R1 and keep the feeder's sites off; take F1.R1 to group 2, F1.R2 to group 2, in any order")

	p, err := own(t, append(crossing, both("F1.R1,3,bridge", "1.3", "700", "150"))...)
	require.NoError(t, err)
	require.Equal(t, []plan.Move{{Relay: 0, To: 3}, {Relay: 1, To: 2, After: []int{0}}, {Relay: 0, To: 2, After: []int{1}}}, p.Zones[0].Modes[0].Moves)
}

func TestNoChangeByHandIsAdvisedFromANormalThatFailsItsProof(t *testing.T) {
	unsafe := strings.ReplaceAll(threeInARow, "definite,0.9", "definite,0.6")
	_, err := verified(t, utility(t, generate.Shape{Feeders: 1, Relays: 3, Seed: 4}), unsafe+both("F1.R1,2,dry", "1.3", "700", "115")+"\n"+both("F1.R2,2,dry", "0.9", "500", "100"))
	require.ErrorContains(t, err, "leaves no safe order of moves")
	require.NotContains(t, err.Error(), "by hand")
	require.ErrorContains(t, err, "mend the failures in normal first")
}

func TestAnUnsafeOrUnclearModeIsRefused(t *testing.T) {
	for want, rows := range map[string][]string{
		"trails F1.R2, group 1, by 0.299 s":  {both("F1.R1,2,x", "0.799", "700", "150")},
		"trails F1.R3, group 1, by 0.200 s":  {both("F1.R1,2,x", "0.3", "700", "150"), "F1.R2,2,x,none,,,"},
		"nothing else covers its lines":      {"F1.R1,2,x,none,,,"},
		"does not see a fault":               {both("F1.R2,2,x", "0.5", "500", "120"), both("F1.R1,2,x", "0.9", "700", "900")},
		"of load or infeed":                  {both("F1.R3,2,x", "0.1", "20", "90")},
		"has two groups for the mode x":      {both("F1.R3,2,x", "0.1", "300", "90"), both("F1.R3,3,x", "0.1", "310", "90")},
		"has one row, with the element none": {both("F1.R3,2,x", "0.1", "300", "90"), "F1.R3,2,x,none,,,"},
		"does not trip, which only":          {"F1.R3,2,normal,none,,,"},
		"another row of this group says":     {"F1.R3,1,x,reverse_phase,definite,1,300"},
	} {
		_, err := own(t, rows...)
		require.ErrorContains(t, err, want)
	}
}

// For `--out`, each relay's groups for `normal` must have its lowest numbers.
func TestNormalMustHaveTheLowestNumbersToBeRun(t *testing.T) {
	text := strings.ReplaceAll(threeInARow, "F1.R3,1,", "F1.R3,2,") + both("F1.R3,1,x", "0.05", "300", "90")
	p, err := verified(t, utility(t, generate.Shape{Feeders: 1, Relays: 3, Seed: 4}), text)
	require.NotNil(t, p, "it is proven all the same")
	require.ErrorContains(t, err, "its groups for normal must have the lowest numbers")
}

func TestAnIslandWithNoGroupToSpareKeepsDefaultsThatSuitIt(t *testing.T) {
	g, err := grid.ReadFile("testdata/islands/no-group-to-spare.toml")
	require.NoError(t, err)
	p, err := planner.Plan(g, planner.Options{Scheme: planner.Modes})
	require.NoError(t, err)
	require.Empty(t, p.Sites[len(p.Sites)-1].Refused)
}

func TestAnIslandNamesAMotorWhoseStartTripsItsBattery(t *testing.T) {
	g, err := grid.ReadFile("testdata/islands/pump.toml")
	require.NoError(t, err)
	for kva, named := range map[float64]bool{3000: true, 700: false} {
		g.Loads[2].StartKVA = kva
		p, err := planner.Plan(g, planner.Options{})
		require.NoError(t, err)
		require.Equal(t, named, slices.Contains(p.Zones[0].Modes[0].GivesUp, "the start of motor pump"))
	}
}
