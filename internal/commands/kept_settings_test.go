package commands

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/groups"
)

const threeLines = `new circuit.town basekv=12.47 bus1=sub r1=0.1 x1=0.9 r0=0.1 x0=0.9
new linecode.w nphases=3 r1=0.2 x1=0.4 r0=0.5 x0=1.2 c1=0 c0=0 units=km
new line.l1 bus1=sub bus2=a linecode=w length=2 units=km
new line.l2 bus1=a bus2=b linecode=w length=2 units=km
new line.l3 bus1=b bus2=c linecode=w length=2 units=km
new load.a bus1=a kv=12.47 kw=1000 pf=0.95
new load.c bus1=c kv=12.47 kw=2000 pf=0.95
`

// chain returns a grid with an adaptive relay on each of the first lines.
func chain(t *testing.T, relays int) *grid.Grid {
	list := "relay,line,ct_ratio\n"
	for r := 1; r <= relays; r++ {
		list += fmt.Sprintf("R%d,l%[1]d,600/5\n", r)
	}
	out := filepath.Join(t.TempDir(), "grid.toml")
	exitsWith(t, 0, "import", savedAs(t, "m.dss", threeLines), "--relays", savedAs(t, "r.csv", list), "--ground-fault-ohm", "2", "--out", out)
	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	return g
}

func planGrid(t *testing.T, g *grid.Grid) served {
	t.Helper()
	s := served{g: g, gridFile: filepath.Join(t.TempDir(), "grid.toml"), dir: t.TempDir()}
	require.NoError(t, g.WriteFile(s.gridFile))
	s.printed = exitsWith(t, 0, "plan", s.gridFile, "--out", s.dir)
	s.p = planIn(t, s.dir)
	return s
}

func planIn(t *testing.T, dir string) *plan.Plan {
	p, err := plan.Load(filepath.Join(dir, plan.FileName))
	require.NoError(t, err)
	return p
}

func (s served) defaultOf(relay string) *protection.Settings {
	planned := s.p.Zones[0].RelayNamed(relay)
	return planned.Settings(planned.Default())
}

// requireRoundTrip checks that the table and the plan each give back the very settings that were proven.
func (s served) requireRoundTrip(t *testing.T) {
	t.Helper()
	exported := func(dir string) string {
		out := filepath.Join(t.TempDir(), "export.csv")
		exitsWith(t, 0, "settings", "export", dir, "--out", out)
		return textOf(t, out)
	}
	verified, kept, want := t.TempDir(), t.TempDir(), exported(s.dir)
	exitsWith(t, 0, "verify", s.gridFile, "--groups", filepath.Join(s.dir, groups.FileName), "--out", verified)
	require.Equal(t, want, exported(verified))
	exitsWith(t, 0, "plan", s.gridFile, "--keep", filepath.Join(s.dir, plan.FileName), "--out", kept)
	require.Equal(t, want, exported(kept))
}

func element(curve protection.Curve, pickupA, tms float64) protection.Element {
	return protection.Element{Curve: curve, PickupA: pickupA, TMS: tms}
}

func TestTheTableHasAllOfASettingThatIsKept(t *testing.T) {
	staged := element(protection.IECVery, 360, 0.2)
	staged.Stages = []protection.Stage{{PickupA: 1200, DelayS: 0.3}, {PickupA: 1800, DelayS: 0.2}, {PickupA: 2400, DelayS: 0.1}}
	delayed := element(protection.IECVery, 360, 0.05)
	delayed.AdderS = 0.2
	quick, quicker := element(protection.IECVery, 360, 0.1), element(protection.IECVery, 360, 0.05)
	for name, change := range map[string]func(*grid.Relay){
		"an adder":     func(r *grid.Relay) { r.InService.Phase = delayed },
		"three stages": func(r *grid.Relay) { r.Type, r.InService.Phase = grid.WideRangeType(), staged },
		"fast shots that differ": func(r *grid.Relay) {
			r.OpenS, r.FastShots, r.Fuses = []float64{2, 5, 5}, 3, grid.BlowFuses
			r.InService.Reclosing = &protection.Reclosing{OpenS: r.OpenS, Fast: []protection.Shot{{Phase: quicker, Ground: quicker}, {Phase: quick}, {Phase: quicker, Ground: quicker}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := chain(t, 2)
			g.Relays[1].InService = &protection.Settings{Phase: element(protection.IECVery, 360, 0.2), Ground: element(protection.IECVery, 180, 0.2)}
			change(&g.Relays[1])
			s := planGrid(t, g)
			require.Equal(t, []string{"R2: "}, s.changes())
			s.requireRoundTrip(t)
		})
	}
}

func TestAFixedFirstRelayLeavesTheOthersTheirReset(t *testing.T) {
	g := chain(t, 3)
	head := &g.Relays[0]
	head.Groups, head.SwitchTime = 0, 0
	head.Fixed = &protection.Settings{Fuse: true, Phase: element(protection.Definite, 480, 1.9), Ground: element(protection.Definite, 300, 1.9)}
	g.Relays[1].OpenS, g.Relays[2].OpenS = []float64{2}, []float64{2, 5}
	s := planGrid(t, g)
	require.Empty(t, s.defaultOf("R2").Phase.Reset)
	s.requireRoundTrip(t)
}

func TestAFlatPointInServiceCountsInEveryGroup(t *testing.T) {
	g := chain(t, 2)
	flat := element(protection.IECExtreme, 240, 0.3)
	flat.FlatAt = 10
	g.Relays[0].InService = &protection.Settings{Phase: element(protection.IECVery, 600, 0.2), Ground: element(protection.IECVery, 300, 0.4)}
	g.Relays[1].InService = &protection.Settings{Phase: flat, Ground: element(protection.IECExtreme, 180, 0.2)}
	g.Feeders[0].FireRisk = true
	s := planGrid(t, g)

	planned := s.p.Zones[0].RelayNamed("R2")
	for group := plan.Group(1); group <= planned.Groups(); group++ {
		if e := planned.Settings(group).Phase; e.PickupA > 0 && e.Curve != protection.Definite {
			require.Equal(t, 10.0, e.FlatAt, "group %d", group)
		}
	}
	closeIn := protection.Currents{Phase: 4063}
	require.GreaterOrEqual(t, s.defaultOf("R1").Time(closeIn)-s.defaultOf("R2").Time(closeIn), 0.3)
	s.requireRoundTrip(t)
}

func TestARelayWithOnlyAPhaseElementKeepsIt(t *testing.T) {
	g := chain(t, 2)
	g.Relays[1].InService = &protection.Settings{Phase: element(protection.IECVery, 360, 0.2)}
	require.Equal(t, []string{"R2: ground"}, planGrid(t, g).changes())
}

// drawService gives a relay settings in service, with any of the things that a planned one never has.
func drawService(random *rand.Rand, relay *grid.Relay, depth int) {
	oneIn := func(n int) bool { return random.IntN(n) == 0 }
	table := &protection.Table{Points: []protection.Point{{1.5, 2}, {3, 0.7}, {20, 0.25}}}
	draw := func(pickupA, tms float64) protection.Element {
		e := element(protection.IECVery, pickupA, tms)
		if oneIn(3) {
			e.Curve, e.Table = "own", table
		}
		if oneIn(3) {
			e.AdderS = 0.05 * float64(1+random.IntN(8))
		}
		for s := range random.IntN(5) {
			e.Stages = append(e.Stages, protection.Stage{PickupA: pickupA * float64(4+s), DelayS: 4 * tms / float64(2+s)})
		}
		return e
	}
	pickupA, tms := float64(600-120*depth), []float64{0.9, 0.5, 0.2}[depth]
	relay.InService = &protection.Settings{Phase: draw(pickupA, tms)}
	if !oneIn(5) {
		relay.InService.Ground = draw(pickupA/2, tms)
	}
	if oneIn(2) {
		relay.Type = grid.WideRangeType()
	}
	if depth == 2 && oneIn(2) {
		relay.OpenS, relay.FastShots, relay.Fuses = []float64{2, 5}, 2, grid.BlowFuses
		relay.InService.Reclosing = &protection.Reclosing{OpenS: relay.OpenS, Fast: []protection.Shot{{Phase: element(protection.IECVery, pickupA, 0.05)}, {Phase: draw(pickupA, 0.1)}}}
	}
}

func TestEveryPlansTableAndExportGiveBackItsSettings(t *testing.T) {
	sweeptest.Long(t)
	var tables strings.Builder
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, g := rand.New(rand.NewPCG(seed, 1)), chain(t, 3)
			for depth := range g.Relays {
				drawService(random, &g.Relays[depth], depth)
			}
			g.Feeders[0].FireRisk = random.IntN(2) == 0
			s := planGrid(t, g)
			s.requireRoundTrip(t)
			tables.WriteString(textOf(t, filepath.Join(s.dir, groups.FileName)))
		})
	}
	for _, kept := range []string{"adder_s", "stage3_a", "fast2_phase", ",own,"} {
		require.True(t, strings.Contains(tables.String(), kept), "no plan keeps %s", kept)
	}
}

func TestAGridFromAnEarlierImportRaisesProofOutdated(t *testing.T) {
	g := chain(t, 2)
	require.False(t, planGrid(t, g).p.Zones[0].Outdated)
	g.ImportVersion = 0
	s := planGrid(t, g)
	require.True(t, s.p.Zones[0].Outdated)
	require.Contains(t, s.printed, "import the model again")

	verified := t.TempDir()
	exitsWith(t, 0, "verify", s.gridFile, "--groups", filepath.Join(s.dir, groups.FileName), "--out", verified)
	require.True(t, planIn(t, verified).Zones[0].Outdated)
}
