package trial_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
)

func small(t *testing.T, name string) *grid.Grid {
	g, err := grid.ReadFile(filepath.Join("testdata", "states", name+".toml"))
	require.NoError(t, err)
	return g
}

func verified(t *testing.T, g *grid.Grid, rows string) (*plan.Plan, error) {
	return verifiedTable(t, g, "relay,group,element,curve,tms,pickup_a,mode\n"+rows)
}

func verifiedTable(t *testing.T, g *grid.Grid, text string) (*plan.Plan, error) {
	path := filepath.Join(t.TempDir(), "groups.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	table, err := groups.Read(path, g)
	require.NoError(t, err)
	return planner.Verify(g, table, nil, nil)
}

// definite gives the rows of a relay's default.
func definite(relay string, seconds float64, phaseA, groundA int) string {
	return fmt.Sprintf("%s,1,phase,definite,%g,%d,\n%[1]s,1,ground,definite,%[2]g,%[4]d,\n", relay, seconds, phaseA, groundA)
}

func refusesNothing(t *testing.T, p *plan.Plan) {
	for _, site := range p.Sites {
		require.Empty(t, site.Refused, site.Name)
	}
}

// Each of these was once proven, and failed in a state that its proof lacked.
func TestEveryStateOfASmallGridIsProven(t *testing.T) {
	for _, name := range []string{
		"transfer-brings-ground", "transfer-bus-section", "island-leaves-imbalance", "restoration-leaves-imbalance",
		"outage-neighbour", "outage-stronger", "reactor-load", "isolation-inrush", "rolled-inrush", "disk-two-levels",
		"lost-bank-with-neutral",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := small(t, name)
			p := planned(t, g, planner.Leases)
			refusesNothing(t, p)
			require.Empty(t, search(t, g, p, 20_000).Findings)
		})
	}
}

func TestAFeederThatIsBlindWithoutItsSwitchedCablesHasNoPlan(t *testing.T) {
	g := small(t, "lost-neighbours-cable")
	for i, cable := range g.Lines {
		if strings.HasPrefix(cable.Name, "c") {
			g.Lines[i].From = len(g.Buses)
			g.Lines = append(g.Lines, grid.Line{Name: "switch-" + cable.Name, From: cable.From, To: len(g.Buses), LengthKm: 0.001, Nodes: cable.Nodes})
			g.Buses = append(g.Buses, grid.Bus{Name: "before-" + cable.Name, KV: 12.47})
		}
	}
	_, err := planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, "A1, group 1, does not see a fault")
}

func TestTheHighestPickupThatIsProvenSeesEveryFault(t *testing.T) {
	// These are the currents of faults within reach, in the transfer, with the switch open, and with one capacitor out.
	leastA := map[string]int{"transfer-sags-busbar": 544, "ring-switch-open": 865, "mixed-capacitors": 451}
	for name, rows := range map[string]func(amps int) string{
		"transfer-sags-busbar": func(amps int) string {
			return definite("A1", 0.2, 420, 100) + definite("B1", 0.2, 420, 100) + definite("C1", 0.2, amps, 100)
		},
		"ring-switch-open": func(amps int) string { return definite("A1", 0.2, amps, 150) },
		"mixed-capacitors": func(amps int) string { return definite("A1", 0.2, amps, 100) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := small(t, name)
			for amps := 1000; amps > 300; amps -= 10 {
				if p, err := verified(t, g, rows(amps)); err == nil {
					require.Less(t, amps, leastA[name])
					refusesNothing(t, p)
					require.Empty(t, search(t, g, p, 20_000).Findings)
					return
				}
			}
			t.Fatal("no pickup is proven")
		})
	}
}

func TestATransferThatLeavesAThirdFeederNoPlanIsRefused(t *testing.T) {
	g := small(t, "transfer-sags-busbar")
	g.Relays[2].Fixed = &protection.Settings{
		Phase:  protection.Element{Curve: protection.Definite, PickupA: 560, TMS: 0.2},
		Ground: protection.Element{Curve: protection.Definite, PickupA: 100, TMS: 0.2},
	}
	p := planned(t, g, planner.Leases)
	require.Contains(t, p.Sites[0].Refused, "C1, group 1, does not see a fault")
	require.Empty(t, search(t, g, p, 5000).Findings)

	again, err := verified(t, g, definite("A1", 0.2, 420, 100)+definite("B1", 0.2, 420, 100))
	require.NoError(t, err)
	require.NotEmpty(t, again.Sites[0].Refused)
	_, err = planner.Changeover(g, p, again)
	require.NoError(t, err)
}

func TestAnIslandsModeIsProvenOnWhatTheGridStillFeeds(t *testing.T) {
	g := small(t, "island-grid-side")
	rows := definite("A1", 0.8, 300, 300) + definite("A2", 0.45, 200, 200) + definite("A3", 0.11, 120, 120) + "A2,2,none,,,,village\nA3,2,none,,,,village\n"
	_, err := verified(t, g, rows)
	require.NoError(t, err)
	_, err = verified(t, g, rows+"A1,2,none,,,,village\n")
	require.ErrorContains(t, err, "A1 does not trip, and nothing else covers its lines")
	_, err = verified(t, g, rows+"A1,2,phase,definite,0.8,20,village\nA1,2,ground,definite,0.8,300,village\n")
	require.ErrorContains(t, err, "outside island village")
	p, err := verified(t, g, rows+"A1,2,phase,definite,0.2,300,village\nA1,2,ground,definite,0.2,300,village\n")
	require.NoError(t, err)
	require.Empty(t, search(t, g, p, 5000).Findings)
}

func TestAGridWithNoTruePlanGetsNone(t *testing.T) {
	for name, cause := range map[string]string{
		"lost-tertiary":      "B1, group 1, does not see a fault",
		"series-capacitor":   "line bank is a series capacitor that cancels all the reactance before it",
		"fixed-default-type": "B1, group 1, can trip on a neighbour's fault",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := planner.Plan(small(t, name), planner.Options{})
			require.ErrorContains(t, err, cause)
		})
	}
}

func TestAMarginHoldsWithOneOfTwoTertiariesCutOff(t *testing.T) {
	g := small(t, "two-tertiaries")
	require.Empty(t, search(t, g, planned(t, g, planner.Leases), 100_000).Findings)
}

func TestManyTiesAreAllPermitted(t *testing.T) {
	sweeptest.Long(t)
	refusesNothing(t, planned(t, small(t, "many-ties-refused"), planner.Leases))
}

func TestASmallSeriesCapacitorIsProven(t *testing.T) {
	g := small(t, "series-capacitor")
	wire := &g.Conductors[slices.IndexFunc(g.Conductors, func(c grid.Conductor) bool { return c.Name == "capacitor" })]
	wire.XOhmPerKm = grid.Balanced(-250, -250)
	require.Empty(t, search(t, g, planned(t, g, planner.Leases), 20_000).Findings)
}

func TestALargeTransformerHasTheLinkForTwiceItsCurrent(t *testing.T) {
	g := small(t, "default-link")
	require.EqualValues(t, "694K", g.LinkOf(&g.Transformers[0]))
}

func TestAnIslandIsProvenWithItsRingOpen(t *testing.T) {
	g := small(t, "island-grid-side")
	g.Limits.ColdLoad, g.Limits.Inrush = 1, 0
	g.Loads[1].KW, g.Loads[1].KVAr = 50, 10
	start, near, far := g.Lines[2].To, len(g.Buses), len(g.Buses)+1
	g.Buses = append(g.Buses, grid.Bus{Name: "near", KV: 12.47}, grid.Bus{Name: "far", KV: 12.47})
	for _, line := range []grid.Line{{Name: "switch", From: start, To: near, LengthKm: 0.001}, {Name: "out", From: near, To: far, LengthKm: 50}, {Name: "back", From: start, To: far, LengthKm: 50}} {
		line.Nodes = grid.ThreePhase()
		g.Lines = append(g.Lines, line)
	}
	for i := range g.Relays {
		g.Relays[i].NoBackup = "the ring is too long"
	}
	rows := definite("A1", 0.8, 300, 300) + definite("A2", 0.45, 200, 200) + definite("A3", 0.11, 20, 20) + "A2,2,none,,,,village\n"
	for amps := 200; amps > 20; amps -= 5 {
		if p, err := verified(t, g, rows+fmt.Sprintf("A3,2,phase,definite,0.11,%d,village\nA3,2,ground,definite,0.11,20,village\n", amps)); err == nil {
			refusesNothing(t, p)
			require.Empty(t, search(t, g, p, 20_000).Findings)
			return
		}
	}
	t.Fatal("no pickup is proven")
}

func TestATransferThatNormalCoversIsNoRestoration(t *testing.T) {
	rows := definite("A1", 0.2, 420, 100) + definite("B1", 0.2, 420, 100) + definite("C1", 0.2, 420, 100)
	p, err := verified(t, small(t, "transfer-sags-busbar"), strings.ReplaceAll(rows, ",\n", ",normal\n"))
	require.NoError(t, err)
	refusesNothing(t, p)
	for _, zone := range p.Zones {
		require.Empty(t, zone.Modes, zone.Name)
	}
}

func TestAWireMustStandTheShotsOfARecloserBeyondIt(t *testing.T) {
	g := small(t, "cable-before-recloser")
	_, err := planner.Plan(g, planner.Options{})
	require.ErrorContains(t, err, "R2, group 1, lets a fault damage conductor cable")
	g.Relays[1].OpenS = nil
	planned(t, g, planner.Leases)
}

func TestTheLowestGroundPickupThatIsProvenRidesANeighboursFaultInPartSun(t *testing.T) {
	g := small(t, "solar-on-each-phase")
	for amps := 60; amps < 300; amps += 4 {
		if p, err := verified(t, g, definite("A1", 0.8, 450, 400)+definite("A2", 0.2, 300, amps)); err == nil {
			require.Empty(t, search(t, g, p, 20_000).Findings)
			return
		}
	}
	t.Fatal("no pickup is proven")
}
