package modes_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/testbed/trial"
)

// The canyon's devices.
const cb, rec, fuse = 0, 1, 2

// canyon returns a feeder with one fused tap, and a table in which its fast trip beats the fuse.
func canyon(t *testing.T) (*grid.Grid, string) {
	g, err := grid.ReadFile("testdata/canyon.toml")
	require.NoError(t, err)
	table, err := os.ReadFile("testdata/canyon.csv")
	require.NoError(t, err)
	return g, string(table)
}

func holdsOnTheTrueGrid(t *testing.T, g *grid.Grid, p *plan.Plan) {
	t.Helper()
	v, err := trial.Search(g, p, 1, 3000)
	require.NoError(t, err)
	require.Empty(t, v.Findings)
}

func said(p *plan.Plan) string { return strings.Join(modes.Summary(p), "\n") }

func inFire(z *plan.Zone, relay int) *protection.Settings {
	return z.Relays[relay].Settings(z.Ends(z.ForFastTrip())[relay])
}

func asFuse(t *testing.T, relay *grid.Relay, link protection.Link) {
	fixed, err := link.Settings()
	require.NoError(t, err)
	*relay = grid.Relay{Name: relay.Name, Feeder: relay.Feeder, Line: relay.Line, Fixed: fixed}
}

func TestAFastTripBeatsALineFuseAndSaysSo(t *testing.T) {
	g, _ := canyon(t)
	p, text := planned(t, g, planner.Independent)
	z := p.Zones[0]
	require.InDelta(t, 0.03, inFire(z, rec).Ground.Time(40), 0)
	require.Equal(t, plan.TripsFast, z.Guard(z.ForFastTrip()))
	require.Contains(t, said(p), "Its longest clearing time is 0.34 s, on canyon, and the breaker's time comes on top. It gives up line fuses,")
	require.Greater(t, z.LongestS, 0.8, "normal waits for the fuse")
	holdsOnTheTrueGrid(t, g, p)
	again, err := verified(t, g, text)
	require.NoError(t, err)
	require.Equal(t, z.Modes[0], again.Zones[0].Modes[0])
}

func TestVerifyProvesATrueFastTripAndKeepsTheMarginsOnTheWay(t *testing.T) {
	g, table := canyon(t)
	p, err := verified(t, g, table)
	require.NoError(t, err)
	mode := named(t, p.Zones[0], plan.FastTrip)
	require.True(t, mode.BeatsFuses())
	require.InDelta(t, 0.4, mode.LongestS, 0)
	holdsOnTheTrueGrid(t, g, p)

	// Normal's high stage takes 0.34 s, so neither relay can go first.
	_, err = verified(t, g, strings.ReplaceAll(table, "definite,0.03", "definite,0.05"))
	require.ErrorContains(t, err, "The other way round, CB, group 1, trails REC, group 2, by 0.286 s")

	for _, name := range []string{"storm", plan.NoReclose} {
		_, err = verified(t, g, strings.ReplaceAll(table, plan.FastTrip, name))
		require.ErrorContains(t, err, "FU", "only a fast trip may beat a fuse, and %s is none", name)
	}
}

// copyingNormal gives the canyon's relays a group for a mode that has normal's curves.
func copyingNormal(table, mode string, relays ...string) (text string) {
	for row := range strings.Lines(table) {
		if !strings.Contains(row, plan.FastTrip) {
			text += row
		}
		if name, _, _ := strings.Cut(row, ","); slices.Contains(relays, name) && strings.Contains(row, plan.Normal) {
			text += strings.Replace(row, "1,normal", "2,"+mode, 1)
		}
	}
	return text
}

// If the groups for `fast-trip` are not fast, `verify` renames the mode `no-reclose`, provided that it stops a device reclosing and
// keeps the line fuses. Otherwise the table is not proven.
func TestVerifyRenamesOrRefusesAFastTripThatIsNotFast(t *testing.T) {
	g, table := canyon(t)
	p, err := verified(t, g, copyingNormal(table, plan.FastTrip, "CB", "REC"))
	require.NoError(t, err)
	z := p.Zones[0]
	require.Len(t, z.Modes, 1)
	require.Equal(t, []string{"reclosing"}, named(t, z, plan.NoReclose).GivesUp)
	require.Contains(t, z.NoFastTrip().Cause, "no faster than normal's")

	_, err = verified(t, g, copyingNormal(table, plan.FastTrip, "CB"))
	require.ErrorContains(t, err, "the mode is no fast trip", "the recloser still recloses")
	_, err = verified(t, g, copyingNormal(table, plan.HeadAlone, "CB", "REC"))
	require.ErrorContains(t, err, "the mode is no fast trip")
	_, err = verified(t, g, copyingNormal(table, plan.NoReclose, "CB"))
	require.ErrorContains(t, err, "stops no device from reclosing")

	// This one is slow, and still beats the fuse.
	_, err = verified(t, g, strings.NewReplacer("definite,0.4", "definite,1.5", "definite,0.03", "definite,0.02").Replace(table))
	require.ErrorContains(t, err, "the mode is no fast trip")

	p, err = verified(t, g, strings.ReplaceAll(copyingNormal(table, ""), "1,normal", "1,normal fast-trip"))
	require.NoError(t, err)
	require.Empty(t, p.Zones[0].Modes)
	require.Contains(t, said(p), "canyon has no fast-trip: the table has no groups for it")
}

func TestAFeederWithNoFastTripIsNamedWithItsCauseAndRemedy(t *testing.T) {
	blind := func(r *grid.Relay) { r.SwitchTime = time.Second }
	single := func(r *grid.Relay) { r.Groups = 1 }
	for name, c := range map[string]struct {
		change    func(*grid.Relay)
		relays    []int
		scheme    planner.Scheme
		takes     string
		remedy    string
		reclosers []int
	}{
		"nothing can move":       {blind, []int{cb, rec}, "", plan.Normal, "give CB, REC accept_blind", []int{cb, rec}},
		"the recloser is blind":  {blind, []int{rec}, "", plan.NoReclose, "give REC accept_blind", []int{rec}},
		"the recloser is single": {single, []int{rec}, "", plan.NoReclose, "give REC a second setting group", []int{rec}},
		"the scheme has no mode": {nil, nil, planner.Fixed, plan.Normal, "a scheme other than fixed", []int{cb, rec}},
	} {
		t.Run(name, func(t *testing.T) {
			g, _ := canyon(t)
			g.Relays[cb].OpenS = []float64{5}
			for _, r := range c.relays {
				c.change(&g.Relays[r])
			}
			p, text := planned(t, g, c.scheme)
			z := p.Zones[0]
			require.Equal(t, c.takes, z.ModeName(z.ForFastTrip()))
			require.False(t, slices.ContainsFunc(z.Modes, func(m plan.Mode) bool { return m.Name != plan.NoReclose || m.BeatsFuses() }))
			require.Contains(t, z.NoFastTrip().Remedy, c.remedy)
			require.Contains(t, said(p), "canyon has no fast-trip: "+z.NoFastTrip().String())
			require.Equal(t, c.reclosers, z.Reclosers(z.ForFastTrip()))
			require.Regexp(t, "REC still recloses after an order for fast trip: .*Remedy: ", said(p))
			holdsOnTheTrueGrid(t, g, p)
			again, err := verified(t, g, text)
			require.NoError(t, err)
			require.Equal(t, z.Modes, again.Zones[0].Modes)
		})
	}
}

func TestTheRemedyOfAcceptingBlindnessGivesAFastTrip(t *testing.T) {
	g, _ := canyon(t)
	for _, r := range []int{cb, rec} {
		g.Relays[r].SwitchTime, g.Relays[r].AcceptBlind = time.Second, true
	}
	p, _ := planned(t, g, planner.Independent)
	require.Nil(t, p.Zones[0].NoFastTrip())
	require.Empty(t, p.Zones[0].Reclosers(p.Zones[0].ForFastTrip()))
}

// A fast trip's own groups and its bridges may beat a line fuse, on the way there and back. A relay on its normal default still
// waits. One that beats a fuse still trails every relay beyond that fuse.
func TestARelayThatBeatsAFuseStillTrailsTheRelayBeyondIt(t *testing.T) {
	g, _ := canyon(t)
	g.Relays[fuse] = grid.Relay{Name: "TAP", Line: g.Relays[fuse].Line, CTRatio: 20, Type: g.Relays[rec].Type, Groups: 6, SwitchTime: g.Relays[rec].SwitchTime}
	asFuse(t, &g.Relays[rec], "100T")
	g.Limits.GroundFaultOhm, g.Limits.PhaseFaultOhm, g.Limits.BackupS = 1, 1, 10
	g.Sources[0].X1Ohm, g.Sources[0].X0Ohm = 3, 3
	const table = `relay,group,mode,element,curve,tms,pickup_a
CB,1,normal,phase,ieee-vi,0.25,510
CB,1,normal,ground,ieee-vi,0.25,516
CB,2,fast-trip,phase,definite,%[1]g,150
CB,2,fast-trip,ground,definite,%[1]g,60
TAP,1,normal,phase,definite,0.11,20
TAP,1,normal,ground,definite,0.11,20
`
	p, err := verified(t, g, fmt.Sprintf(table, 0.45))
	require.NoError(t, err)
	require.True(t, named(t, p.Zones[0], plan.FastTrip).BeatsFuses())
	holdsOnTheTrueGrid(t, g, p)
	_, err = verified(t, g, fmt.Sprintf(table, 0.3))
	require.ErrorContains(t, err, "CB, group 2, trails TAP")
}

// The fuse protects this thin tap from one shot, and not from three that it never melts in.
func TestAGroupThatBeatsAFuseAndReclosesMustSpareTheWire(t *testing.T) {
	g, table := canyon(t)
	g.Conductors[1].WithstandKA = 0.8
	_, err := verified(t, g, table)
	require.NoError(t, err)
	// A group that is a bridge too recloses.
	_, err = verified(t, g, strings.ReplaceAll(table, "REC,2,fast-trip", "REC,2,fast-trip bridge"))
	require.ErrorContains(t, err, "ranch-tap")
}

// With its last recloser tripping, this feeder takes six waves.
func TestAFastTripTakesThreeWavesWhereThatLosesNoSensitivity(t *testing.T) {
	l := planLone(t, 2901, "F92")
	require.LessOrEqual(t, slices.Max(l.mode.Waves()), 3)
	require.InDelta(t, 40, l.mode.GroundOhm, 0)
}

// In normal this trunk outwaits a machine for over 2 s. With one bridge on its first recloser, the fast trip keeps three levels and takes 0.65 s.
//
// Two levels of tripping relays matter more than few waves, so a trunk that outwaits a large machine can take up to nine waves. Only
// as a last resort do reclosers stay between the head and the laterals. Each then adds 0.31 s.
func TestATrunkThatOutwaitsAMachineStillGetsTwoLevels(t *testing.T) {
	g := aroundIn(t, generate.Shape{Seed: 7402, Fused: true}, "F99")
	g.Transfers = nil
	l := planLoneIn(t, g, "F99")
	require.InDelta(t, 0.34, l.mode.LongestS, 0)
	holdsOnTheTrueGrid(t, g, l.plan)
	_, err := verified(t, g, l.text)
	require.NoError(t, err)
}
