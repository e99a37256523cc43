package equipment_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

const ms = time.Millisecond

// bench is a relay on group 1, which takes 1.5 s at 1,000 A. Group 2 takes 3 s.
type bench struct {
	*equipment.Relay
	log []string
}

func (b *bench) Signal(equipment.Signal) {}

func (b *bench) Add(r *history.Record) {
	b.log = append(b.log, fmt.Sprint(r.Kind, " ", r.At.Round(10*time.Microsecond)))
}

func newBench(grace time.Duration) *bench {
	group := func(tms float64) protection.Settings {
		return protection.Settings{Phase: protection.Element{Curve: protection.IECVery, PickupA: 100, TMS: tms}}
	}
	b := &bench{}
	b.Relay = equipment.NewRelay(0, equipment.RelaySpec{Ladder: []protection.Settings{group(1), group(2)}, SwitchTime: 4 * ms, Grace: grace}, b)
	b.Select(0, 1)
	b.run(100 * ms)
	return b
}

func (b *bench) amps(at time.Duration, amps float64) {
	b.Feed(equipment.Feed{At: at, Currents: protection.Currents{Phase: amps}})
}

func (b *bench) run(until time.Duration) {
	for b.Due() < until {
		b.Advance(b.Due())
	}
	b.Advance(until)
}

func TestRelayIntegratesAChangingCurrent(t *testing.T) {
	b := newBench(0)
	b.amps(1000*ms, 1000)
	b.amps(1750*ms, 550) // half way there, and the rest at half the speed
	b.amps(4000*ms, 0)
	b.run(999 * ms)
	require.False(t, b.State(0).Busy, "it must not look ahead")
	b.run(3500 * ms)
	require.True(t, b.State(0).Busy, "a pickup outlasts the trip")
	b.run(5000 * ms)
	require.Equal(t, []string{"pickup 1s", "trip 3.25s", "dropout 4s"}, b.log)
}

func TestBlindTimeDelaysTheTripAndEndsInAPickup(t *testing.T) {
	b := newBench(0)
	b.Select(0, 2)
	b.amps(101*ms, 1000)
	b.run(104 * ms)
	require.True(t, b.State(0).Busy, "it looks at the current before it can switch again")
	b.run(5000 * ms)
	require.Equal(t, []string{"pickup 104ms", "trip 3.104s"}, b.log)
}

func TestLateStepWithinGraceCostsNothing(t *testing.T) {
	b := newBench(100 * ms)
	b.amps(1000*ms, 1000)
	b.Advance(1030 * ms)
	b.Advance(2590 * ms)
	require.Equal(t, []string{"pickup 1s", "trip 2.5s"}, b.log)
}

func TestFrozenRelayTripsNothing(t *testing.T) {
	b := newBench(100 * ms)
	b.amps(1000*ms, 1000)
	b.run(1100 * ms)
	b.amps(3000*ms, 0)
	b.amps(4000*ms, 1000)
	b.Advance(9000 * ms)
	require.False(t, b.State(0).Busy, "its node gets to look at the lease before a new pickup")
	b.run(9100 * ms)
	require.Equal(t, []string{"pickup 1s", "dropout 9s", "pickup 9.001s"}, b.log)
}

func TestWokenRelayReadsItsCurrentsBeforeItTrips(t *testing.T) {
	b := newBench(100 * ms)
	b.amps(1000*ms, 1000)
	b.run(1100 * ms)
	b.Advance(9000 * ms)
	b.amps(3000*ms, 0)
	b.run(9100 * ms)
	require.Equal(t, []string{"pickup 1s", "dropout 9s"}, b.log)
}

func TestClockDriftsWithoutAJump(t *testing.T) {
	clock := equipment.NewClock(time.Second, time.Hour)
	clock.SetDrift(2*time.Second, -0.01)
	require.Equal(t, time.Hour+100*time.Second, clock.Read(102*time.Second))
	for _, reading := range []node.Time{time.Hour + 7*time.Second + 1, 1000*time.Hour + 13} {
		require.InDelta(t, 1, clock.Read(clock.When(reading))-reading, 1)
	}
	require.Equal(t, node.Never, clock.When(node.Never))
}

func TestImpairedPort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m := equipment.Impairment{Out: equipment.CutOutsiders, Network: scenario.Network{Delay: 2 * ms, Jitter: ms, Loss: 0.2, Duplicate: 0.5}}
	_, copies := m.Transit(node.Relay(0, 0), random)
	require.Zero(t, copies)
	require.True(t, m.Accepts(node.Relay(0, 0)))
	total := 0
	for range 10_000 {
		delays, copies := m.Transit(node.Agent(0, 1), random)
		for _, delay := range delays[:copies] {
			require.True(t, delay >= 2*ms && delay < 3*ms)
		}
		total += copies
	}
	require.InDelta(t, 10_000*0.8*1.5, total, 300)
}
