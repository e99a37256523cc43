package timeline_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// draw returns the timeline of some events on three substations. It needs no real plan.
func draw(t *testing.T, events ...string) *timeline.Timeline {
	text := "duration = \"100s\"\n[grid]\nfeeders = 12\nrelays = 120\nsites = 100\nties = false\n"
	for _, fields := range events {
		text += "[[event]]\n" + strings.ReplaceAll(fields, "; ", "\n") + "\n"
	}
	s, err := scenario.Parse("test.toml", text)
	require.NoError(t, err)
	g, err := s.BuildGrid()
	require.NoError(t, err)
	p := &plan.Plan{Sites: make([]plan.Site, len(g.Sites))}
	for i := range p.Sites {
		p.Sites[i].Index = i
	}
	for i := range g.Feeders {
		p.Zones = append(p.Zones, &plan.Zone{Index: i, Agents: 3, Relays: make([]plan.Relay, 10)})
	}
	return timeline.New(s, g, p)
}

func actions(t *testing.T, tl *timeline.Timeline) (all []timeline.Action) {
	for _, station := range tl.Stations {
		var last time.Duration
		for stream := tl.Stream(station); stream.Due() != node.Never; last = all[len(all)-1].At {
			all = append(all, stream.Take())
			require.GreaterOrEqual(t, all[len(all)-1].At, last)
		}
	}
	return all
}

func bySite(all []timeline.Action) map[int][]timeline.Action {
	sites := map[int][]timeline.Action{}
	for _, a := range all {
		if a.Site != nil {
			sites[a.Site.Site] = append(sites[a.Site.Site], a)
		}
	}
	return sites
}

// The load is open-loop: a change happens at its time, whatever the system is doing. Events may overlap, and their rates add
// up.
func TestChurnKeepsItsRateAndSkewAcrossStations(t *testing.T) {
	all := actions(t, draw(t, `kind = "churn"; rate = 150; skew = 1`, `kind = "churn"; rate = 0`))
	require.InEpsilon(t, 15_000, len(all), 0.03)
	var counts []int
	for _, changes := range bySite(all) {
		counts = append(counts, len(changes))
	}
	const harmonic100 = 5.187
	require.InEpsilon(t, 15_000/harmonic100, slices.Max(counts), 0.06)
	require.Len(t, counts, 100)
}

// Adding an event at the end of the file changes no other event's draws.
func TestOneEventDoesNotShiftAnother(t *testing.T) {
	churn := `kind = "churn"; rate = 5`
	require.Equal(t, bySite(actions(t, draw(t, churn))), bySite(actions(t, draw(t, churn, `kind = "short_circuit"; rate = 3`))))
}

func TestMassTripTakesItsShareAtOnceAndGivesItBack(t *testing.T) {
	sites := bySite(actions(t, draw(t, `kind = "mass_trip"; at = "1s"; for = "9s"; fraction = 0.45`)))
	require.Len(t, sites, 45)
	for _, changes := range sites {
		require.Len(t, changes, 2)
		require.True(t, changes[0].At == time.Second && !changes[0].Site.Status.Connected)
		require.True(t, changes[1].At <= 10*time.Second && changes[1].Site.Status.Connected)
	}
}

func TestCloudSweepsAndClears(t *testing.T) {
	sites := bySite(actions(t, draw(t, `kind = "cloud_front"; for = "20s"; sites = 30`)))
	require.Len(t, sites, 30)
	var reached []time.Duration
	for _, changes := range sites {
		reached = append(reached, changes[0].At)
		require.LessOrEqual(t, changes[len(changes)-1].At, 20*time.Second)
		require.GreaterOrEqual(t, changes[len(changes)-1].Site.Status.Output, int16(600))
		require.True(t, slices.ContainsFunc(changes, func(a timeline.Action) bool { return a.Site.Status.Output <= 150 }))
	}
	require.Equal(t, 10*time.Second, slices.Max(reached)-slices.Min(reached))
}

func TestSolarIsOffAtNightAndFullAtNoon(t *testing.T) {
	tl := draw(t, `kind = "day"; for = "96s"`)
	for site, changes := range bySite(actions(t, tl)) {
		if tl.Stations[0].Part.Grid.Sites[site].Kind == "solar" {
			require.InDelta(t, 24, changes[0].At.Seconds(), 4)
			require.False(t, changes[len(changes)-1].Site.Status.Connected)
			require.Greater(t, changes[len(changes)/2].Site.Status.Output, int16(800))
		}
	}
}

func TestTargets(t *testing.T) {
	for fields, want := range map[string][2]int{
		`kind = "kill"; target = "relay"; count = 1000`:                       {120, 12},
		`kind = "partition"; target = "relay"; count = 7; same_feeder = true`: {7, 1},
		`kind = "wipe"; target = "agent"; count = 12`:                         {12, 12},
		`kind = "pause"; target = "leader"; count = 5`:                        {5, 5},
	} {
		nodes, zones := map[node.ID]bool{}, map[int]bool{}
		for _, a := range actions(t, draw(t, fields)) {
			nodes[a.Failure.Node], zones[a.Failure.Node.Zone()] = true, true
		}
		require.Equal(t, want, [2]int{len(nodes), len(zones)}, fields)
	}
}

func TestDirector(t *testing.T) {
	d := world.NewDirector(draw(t).Stations[0], scenario.Network{})
	apply := func(number int, kind scenario.Kind, target scenario.Target, id node.ID) (said []string) {
		_, orders := d.Apply(timeline.Failure{Number: number, End: kind == "", Event: &scenario.Event{Kind: kind, Target: target}, Node: id})
		for _, o := range orders {
			said = append(said, string(o.Verb)+" "+o.Node.String())
		}
		return said
	}
	end := func(number int) []string { return apply(number, "", "", 0) }
	first, second := node.Agent(0, 0), node.Agent(0, 1)

	d.Observe(&history.Record{Node: second, Kind: history.Elected, Term: 2})
	require.Equal(t, []string{"pause a0.1"}, apply(1, scenario.Pause, scenario.Leader, first))
	require.Equal(t, []string{"kill a0.1", "wipe a0.1"}, apply(2, scenario.Wipe, scenario.Agent, second))
	d.Observe(&history.Record{Node: first, Kind: history.Elected, Term: 3})
	require.Equal(t, []string{"start a0.1", "pause a0.1"}, end(2))
	require.Equal(t, []string{"resume a0.1"}, end(1))

	require.Equal(t, []string{"kill a0.0"}, apply(3, scenario.Wipe, scenario.Agent, first), "a second lost disk is past the assumption")
	d.Observe(&history.Record{Node: second, Kind: history.Recovered})
	require.Equal(t, []string{"roll_back a0.0"}, apply(4, scenario.StaleDisk, scenario.Agent, first))
	require.Empty(t, end(3))

	require.Len(t, apply(5, scenario.Partition, scenario.Zone, first), 3)
	require.Equal(t, world.CutOutsiders, d.Conditions(second).In)
	end(5)
	require.Zero(t, d.Conditions(second))
}

func TestAgendaIsAStableSort(t *testing.T) {
	var agenda timeline.Agenda[int]
	random, want := rand.New(rand.NewPCG(1, 1)), make([][]int, 20)
	for i := range 500 {
		at := random.IntN(len(want))
		want[at] = append(want[at], i)
		agenda.Add(time.Duration(at), i)
	}
	for _, item := range slices.Concat(want...) {
		require.Equal(t, item, agenda.Take())
	}
	require.Equal(t, node.Never, agenda.Due())
}

// An order for fast trip takes no-reclose where a zone has that instead. With only such zones, the draw once never ended.
func TestAnOrderForFastTripReachesTheZonesThatOnlyStopReclosing(t *testing.T) {
	once := protection.Settings{Phase: protection.Element{Curve: "ieee-vi", PickupA: 200, TMS: 1, BackstopS: 0.03}}
	slow := once
	slow.Phase.BackstopS = 2
	for _, fastTrips := range []int{5, 0} {
		empty := draw(t, `kind = "mode"; for = "1s"`)
		for i, zone := range empty.Plan.Zones {
			zone.Relays = []plan.Relay{{Ladder: []protection.Settings{slow}, Others: []protection.Settings{once}}}
			zone.Modes = []plan.Mode{{Name: plan.NoReclose, Kind: plan.Ordered, Moves: []plan.Move{{To: 2}}}}
			if i < fastTrips {
				zone.Modes[0].Name = plan.FastTrip
			}
		}
		g, err := empty.Scenario.BuildGrid()
		require.NoError(t, err)
		require.Len(t, actions(t, timeline.New(empty.Scenario, g, empty.Plan)), 2*12, "each goes there and back")
	}
}
