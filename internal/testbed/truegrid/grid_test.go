package truegrid

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// rig is two feeders with no nodes behind them: each test plays the relays and sites.
type rig struct {
	*Grid
	records map[history.Kind][]history.Record
	feeds   map[node.ID]Feed
}

func (r *rig) Add(record *history.Record) {
	r.records[record.Kind] = append(r.records[record.Kind], *record)
}

func (r *rig) Feed(f Feed) { r.feeds[f.Node] = f }

// newRig gives every relay one group, which picks up at pickupA.
func newRig(t *testing.T, pickupA float64) *rig {
	s, err := scenario.Parse("rig.toml", "duration = \"1h\"\n[grid]\nfeeders = 2\nrelays = 16\nsites = 4")
	require.NoError(t, err)
	g, err := s.BuildGrid()
	require.NoError(t, err)
	p := &plan.Plan{Zones: []*plan.Zone{{}, {Index: 1}}}
	element := protection.Element{PickupA: pickupA}
	for _, r := range g.Relays {
		zone := p.Zones[r.Feeder]
		zone.Relays = append(zone.Relays, plan.Relay{Ladder: []protection.Settings{{Phase: element, Ground: element}}})
	}
	for i := range len(g.Sites) + len(g.Transfers) {
		p.Sites = append(p.Sites, plan.Site{Index: i, Transfer: i >= len(g.Sites), Control: plan.Permit, Bands: []uint16{500, 1000}})
	}
	tl := timeline.New(s, g, p)
	r := &rig{records: map[history.Kind][]history.Record{}, feeds: map[node.ID]Feed{}}
	r.Grid, err = New(0, tl.Stations[0], tl.Stream(tl.Stations[0]), r)
	require.NoError(t, err)
	for id := range r.sites {
		r.Signal(0, &history.Record{Node: id, Kind: history.Start})
	}
	r.Step(0)
	return r
}

func (r *rig) do(a timeline.Action) {
	r.act(a, r.now)
	r.Step(r.now)
}

func (r *rig) wait(d time.Duration) {
	until := r.now + d
	for next := r.Step(r.now); next < until; {
		next = r.Step(next)
	}
	r.Step(until)
}

func (r *rig) say(id node.ID, kind history.Kind, seq uint64, level plan.Level) {
	r.Signal(r.now, &history.Record{Node: id, At: r.now, Kind: kind, Seq: seq, Level: level})
	r.Step(r.now)
}

func TestOutputNeverRisesOnAStaleLimit(t *testing.T) {
	r, id := newRig(t, 300), node.Site(0)
	set := func(output int16) uint64 {
		r.do(timeline.Action{Site: &timeline.SiteChange{Status: plan.Status{Connected: true, Output: output}}})
		return r.feeds[id].Seq
	}
	giving := func() float64 { return r.state.Sites[0].Output }

	seq := set(900)
	require.Zero(t, giving())
	r.say(id, history.Limited, seq, 2)
	require.InDelta(t, 0.9, giving(), 1e-9)

	set(200)
	require.InDelta(t, 0.2, giving(), 1e-9, "a fall is instant")
	latest := set(800)
	r.say(id, history.Limited, seq, 2)
	require.InDelta(t, 0.2, giving(), 1e-9, "the fall may have lowered its cap")
	r.say(id, history.Limited, latest, 1)
	require.InDelta(t, 0.5, giving(), 1e-9)
	r.say(id, history.Down, 0, 0)
	require.Zero(t, r.state.Sites[0])
}

// A breaker opens 60 ms after its relay trips, and closes 100 ms after the fault is gone. A fault that no breaker clears ends
// after 6 s.
func TestFaultBurnsUntilABreakerOnItsPathOpens(t *testing.T) {
	r := newRig(t, 300)
	r.do(timeline.Action{Fault: &timeline.Fault{Place: 0.3}})
	r.do(timeline.Action{Fault: &timeline.Fault{Place: 0.9}})
	require.Len(t, r.records[history.Fault], 1, "one at a time")
	first := r.records[history.Fault][0]
	primary, head := first.ShortCircuit.Path[0], first.ShortCircuit.Path[len(first.ShortCircuit.Path)-1]
	require.Greater(t, r.feeds[head].Currents.Phase, 1000.0)

	r.say(node.Relay(1-first.Zone, 0), history.Trip, 0, 0)
	r.wait(time.Second)
	require.Empty(t, r.records[history.Cleared], "the other feeder's breaker clears nothing")

	r.say(primary, history.Trip, 0, 0)
	r.wait(Breaker)
	require.Equal(t, time.Second+Breaker, r.records[history.Cleared][0].At)
	require.Zero(t, r.feeds[primary].Currents)

	r.wait(time.Minute)
	require.Equal(t, time.Second+Breaker+deadTime, r.records[history.Fault][1].At)
	require.Equal(t, "no breaker opened", r.records[history.Cleared][1].Text)
}

// An aimed fault waits up to 8 s for a relay of its substation to change group, and strikes behind that relay. If none does, it
// strikes anyway.
func TestAimedFaultStrikesBehindTheRelayThatSwitches(t *testing.T) {
	r := newRig(t, 300)
	r.do(timeline.Action{Fault: &timeline.Fault{Patience: time.Minute, Lag: 0.5}})
	r.wait(time.Second)
	r.say(node.Relay(1, 3), history.Active, 0, 0)
	r.wait(time.Second)
	require.Equal(t, time.Second+aimWindow/4, r.records[history.Fault][0].At)
	require.Contains(t, r.records[history.Fault][0].ShortCircuit.Path, node.Relay(1, 3))
}

// Faults lie evenly along the protected lines. On a three-phase line, 60% are from one phase to ground, 10% from two, 20%
// between two phases and 10% between three. Their resistance is even from 0 to the grid's stated reach.
func TestSevenFaultsInTenAreToGround(t *testing.T) {
	r, grounded := newRig(t, 300), 0
	for i := range 1000 {
		if strings.HasSuffix(strings.ToUpper(r.place(&waitingFault{Fault: &timeline.Fault{Type: float64(i) / 1000}}).Type.String()), "G") {
			grounded++
		}
	}
	require.InDelta(t, 700, grounded, 3)
}

func TestLoadReachesARelayThatWouldPickUpOnIt(t *testing.T) {
	require.Greater(t, newRig(t, 1).feeds[node.Relay(0, 0)].Currents.Phase, 1.0)
}

// Switches move, either way, only under a permit and while no fault is being cleared. A fault that has held up a switch is
// followed by 0.3 s with none. The history gives each transfer's end as `finished` or `withdrawn`, with the reason.
func TestTransferMovesOnlyUnderItsLimit(t *testing.T) {
	r := newRig(t, 300)
	id, ask := node.Site(r.switches[0].site.Index), timeline.Action{Transfer: &timeline.Transfer{For: time.Second}}
	r.do(ask)
	r.do(ask)
	r.wait(2 * time.Second)
	require.Len(t, r.records[history.Moved], 1, "its feeders take one transfer at a time")
	require.Contains(t, r.records[history.Moved][0].Text, "withdrawn")

	r.do(ask)
	r.say(id, history.Limited, r.feeds[id].Seq, 1)
	require.Len(t, r.state.Transfers, 1)
	r.say(id, history.Down, 0, 0)
	r.wait(2 * time.Second)
	r.say(id, history.Start, 0, 0)
	require.Len(t, r.state.Transfers, 1, "it stays where it is while its node is away")
	require.True(t, r.feeds[id].Status.Connected)

	r.say(id, history.Limited, r.feeds[id].Seq, 1)
	require.Empty(t, r.state.Transfers)
	require.False(t, r.feeds[id].Status.Connected)
	require.Equal(t, "finished", r.records[history.Moved][2].Text)
}

// A machine that is cut off with a fault feeds it until a breaker between them opens, or its own protection stops it. It then
// stays off for 5 s or more.
func TestAMachineFeedsAFaultUntilItStopsAndThenStaysOff(t *testing.T) {
	r := newRig(t, 300)
	machine := r.sources[0]
	r.part.Grid.Sites[machine.inGrid].Kind, r.part.Grid.Sites[machine.inGrid].XPU = grid.Machine, 0.2
	r.machines, r.solver = []*site{machine}, fault.NewNetwork(r.part).NewSolver()
	r.say(node.Site(machine.Index), history.Limited, machine.seq, 2)
	feeder := r.relay(r.tree.Sections[r.tree.OfBus(r.part.Grid.Sites[machine.inGrid].Bus)].Relay).id.Zone()
	r.Strike(feeder, &timeline.Fault{}, nil)
	r.Step(r.now)
	path := r.records[history.Fault][0].ShortCircuit.Path

	r.say(path[len(path)-1], history.Trip, 0, 0)
	r.wait(time.Second)
	require.Empty(t, r.records[history.Cleared], "the head's breaker leaves the machine with the fault")
	r.wait(3 * time.Second)
	require.Equal(t, Breaker+2*time.Second, r.records[history.Cleared][0].At)
	require.Equal(t, "its last source stopped", r.records[history.Cleared][0].Text)
	require.True(t, r.solver.OnGrid(machine.inGrid))
	require.False(t, machine.status.Connected, "the voltage's return does not bring it back")
	r.wait(restartTime)
	require.True(t, machine.status.Connected)
}

func TestAnAcceptedGapIsPromisedNoLimit(t *testing.T) {
	strike := func(accept func(*grid.Grid)) *history.ShortCircuit {
		r := newRig(t, 300)
		accept(r.part.Grid)
		r.do(timeline.Action{Fault: &timeline.Fault{Place: 0.3}})
		return r.records[history.Fault][0].ShortCircuit
	}
	sound := strike(func(*grid.Grid) {})
	require.Positive(t, min(sound.LimitS, sound.BackupLimitS))
	alone := strike(func(g *grid.Grid) {
		for i := range g.Relays {
			g.Relays[i].NoBackup = "accepted"
		}
	})
	require.Equal(t, []float64{sound.LimitS, 0}, []float64{alone.LimitS, alone.BackupLimitS})
	bare := strike(func(g *grid.Grid) {
		for i := range g.Lines {
			g.Lines[i].Unprotected = "accepted"
		}
	})
	require.Zero(t, bare.LimitS+bare.BackupLimitS)
}
