package rival

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const hop = 2 * time.Millisecond

var onePlan = sync.OnceValues(func() (*plan.Plan, error) {
	s := scenario.Scenario{Grid: scenario.Grid{Feeders: 1, Relays: 16, Sites: 3, Seed: 7, Mixed: true, FireRisk: new(1.0), Islands: new(0.0)}}
	_, p, err := s.Build()
	return p, err
})

// feeder is one zone in virtual time, with a stand-in for etcd that commits in a round trip.
type feeder struct {
	*testing.T
	zone     *plan.Zone
	mode     *plan.Mode
	now      time.Duration
	agenda   timeline.Agenda[func()]
	random   *rand.Rand
	loss     float64
	machines map[node.ID]node.Machine
	wake     map[node.ID]time.Duration

	controllers [3]*Controller
	stored      [Lanes][]byte
	writes      int
	term        uint64
	groups      []plan.Group
	reporter    *Reporter
	saved       uint64
	operator    *link.Link
}

type seat struct {
	*feeder
	node.Keys
}

func (seat) Shared(node.ID) ([32]byte, bool) { return [32]byte{1}, true }

func (s seat) Emit(e node.Event) {
	if saved, ok := e.(node.Saved); ok {
		s.saved = saved.Seq
	}
}

func (s seat) Send(to node.ID, datagram []byte) {
	if datagram = bytes.Clone(datagram); s.random.Float64() >= s.loss {
		s.after(hop, to, func() { s.machines[to].Receive(s.now, datagram) })
	}
}

// after gives a node an input, and steps it, unless it is dead by then.
func (f *feeder) after(wait time.Duration, id node.ID, input func()) {
	f.agenda.Add(f.now+wait, func() {
		if f.machines[id] == nil {
			return
		}
		input()
		if next := f.machines[id].Step(f.now); next != node.Never && next != f.wake[id] {
			f.wake[id] = next
			f.after(next-f.now, id, func() {})
		}
	})
}

func (f *feeder) pass(time time.Duration) {
	end := f.now + time
	for f.agenda.Due() <= end {
		f.now = f.agenda.Due()
		f.agenda.Take()()
	}
	f.now = end
}

type machine struct {
	receive func(node.Time, []byte)
	step    func(node.Time) node.Time
}

func (m machine) Receive(now node.Time, datagram []byte) { m.receive(now, datagram) }
func (m machine) Step(now node.Time) node.Time           { return m.step(now) }

type term struct {
	*feeder
	leader node.ID
}

func (t *term) Write(lane int, value []byte, done func(node.Time)) {
	t.after(2*hop, t.leader, func() {
		t.stored[lane], t.writes = value, t.writes+1
		done(t.now)
	})
}

func (f *feeder) elect(agent int) {
	id := node.Agent(0, agent)
	f.term++
	f.after(0, id, func() { f.controllers[agent].Lead(f.now, f.term, f.stored[:], &term{f, id}) })
}

type fake struct {
	*feeder
	id node.ID
}

func (d fake) Do(c device.Command) {
	d.after(model.WriteTime+model.ReportTime, d.id, func() {
		if c.Op == device.Select {
			d.groups[d.id.Index()] = c.Group
			d.requireProven()
		}
		d.machines[d.id].(*Relay).Answered(d.now, device.Answer{Outcome: device.Done, Reading: &device.Reading{Group: d.groups[d.id.Index()]}})
	})
}

func (f *feeder) made(m plan.Move) bool {
	path := f.zone.Paths(f.mode)[m.Relay]
	return slices.Index(path, f.groups[m.Relay]) >= slices.Index(path, m.To)
}

func (f *feeder) requireProven() {
	for _, m := range f.mode.Moves {
		for _, earlier := range m.After {
			require.False(f, f.made(m) && !f.made(f.mode.Moves[earlier]), "at %v, relay %d is out of order", f.now, m.Relay)
		}
	}
}

func (f *feeder) movesMade() int {
	return len(slices.DeleteFunc(slices.Clone(f.mode.Moves), func(m plan.Move) bool { return !f.made(m) }))
}

// order is given to every agent, and lost by none.
func (f *feeder) order(number uint64, mode string) {
	loss := f.loss
	wanted, _ := f.zone.ModeNamed(mode)
	for _, agent := range node.Agents(f.zone) {
		f.loss = 0
		f.operator.Send(f.now, agent, &wire.Ask{Number: number, Mode: &wanted})
	}
	f.loss = loss
}

func newFeeder(t *testing.T, seed uint64) *feeder {
	p, err := onePlan()
	require.NoError(t, err)
	f := &feeder{T: t, zone: p.Zones[0], now: time.Second, random: rand.New(rand.NewPCG(seed, 0)), machines: map[node.ID]node.Machine{}, wake: map[node.ID]time.Duration{}}
	number, _ := f.zone.ModeNamed(plan.FastTrip)
	f.mode = &f.zone.Modes[number-1]
	config := func(id node.ID) node.Config {
		return node.Config{ID: id, Boot: uint64(id), Keys: seat{feeder: f}, Outside: seat{feeder: f}}
	}
	start := func(id node.ID, m node.Machine) {
		f.machines[id] = m
		f.after(0, id, func() {})
	}
	for i, id := range node.Agents(f.zone) {
		c := NewController(p.Zones, []node.Config{config(id)}, 0)
		f.controllers[i] = c
		start(id, machine{func(now node.Time, datagram []byte) { c.Receive(now, 0, datagram) }, c.Step})
	}
	for i, id := range node.Relays(f.zone) {
		f.groups = append(f.groups, f.zone.Relays[i].Default())
		start(id, NewRelay(f.now, config(id), relay.SpecOf(f.zone, i), fake{f, id}))
	}
	for _, s := range f.zone.Sites {
		f.reporter = NewReporter(f.now, config(node.Site(s.Index)), site.SpecOf(p, s.Index))
		f.reporter.set(plan.Status{Connected: true, Output: plan.FullOutput})
		start(node.Site(s.Index), f.reporter)
	}
	f.operator = link.New(config(node.Operator(1)))
	start(node.Operator(1), machine{func(now node.Time, datagram []byte) { f.operator.Open(now, datagram) }, func(node.Time) node.Time { return node.Never }})
	f.order(0, plan.Normal)
	f.pass(100 * time.Millisecond)
	f.elect(0)
	f.pass(time.Second)
	return f
}

func TestAFeederWaitsForOneCommitAndItsWavesAlone(t *testing.T) {
	f := newFeeder(t, 1)
	require.Equal(t, NewFeeder(f.zone).Defaults, f.groups, "no lease has to end first")
	waves, writes := slices.Max(f.mode.Waves()), f.writes
	require.Greater(t, waves, 1)
	f.order(1, plan.FastTrip)
	f.pass(2*hop + time.Duration(waves)*(2*hop+model.WriteTime+model.ReportTime))
	require.Equal(t, len(f.mode.Moves), f.movesMade())
	require.Equal(t, writes+1, f.writes, "no wave goes through the log")
}

func TestAChangeOutlivesLossesAndItsLeaderAndKeepsItsOrder(t *testing.T) {
	for seed := range uint64(30) {
		f := newFeeder(t, seed)
		f.loss = 0.1
		f.order(1, plan.FastTrip)
		f.pass(time.Duration(seed) * time.Millisecond)
		require.Less(t, f.movesMade(), len(f.mode.Moves))
		delete(f.machines, node.Agent(0, 0))
		f.reporter.set(plan.Status{Connected: true, Output: 500})
		f.after(0, f.reporter.config.ID, func() {})
		f.pass(50 * time.Millisecond)
		require.EqualValues(t, 1, f.reporter.granted.Saved, "nothing is saved without a leader")
		f.elect(1)
		f.pass(2 * time.Second)
		require.Equal(t, len(f.mode.Moves), f.movesMade(), seed)
		require.EqualValues(t, 2, f.saved)
		f.order(2, plan.Normal)
		f.pass(2 * time.Second)
		require.Zero(t, f.movesMade(), seed)
	}
}

func TestAFloodIsMergedAndItsLastStatusIsSaved(t *testing.T) {
	f := newFeeder(t, 1)
	writes := f.writes
	for i := range 1000 {
		f.after(0, f.reporter.config.ID, func() { f.reporter.set(plan.Status{Connected: true, Output: int16(i)}) })
		f.pass(time.Millisecond)
	}
	f.pass(20 * time.Millisecond)
	require.EqualValues(t, 1001, f.saved)
	require.InDelta(t, node.Burst+100, f.writes-writes, 2)
	require.True(t, slices.ContainsFunc(f.stored[:], func(value []byte) bool {
		var s state
		return codec.Decode(value, &s) == nil && s.sites[len(s.sites)-1].Status.Output == 999
	}))
}
