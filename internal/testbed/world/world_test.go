package world_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const ms = time.Millisecond

func TestClockDriftsWithoutAJump(t *testing.T) {
	clock := world.NewClock(time.Second, time.Hour)
	clock.SetDrift(2*time.Second, -0.01)
	require.Equal(t, time.Hour+100*time.Second, clock.Read(102*time.Second))
	for _, reading := range []node.Time{time.Hour + 7*time.Second + 1, 1000*time.Hour + 13} {
		require.InDelta(t, 1, clock.Read(clock.When(reading))-reading, 1)
	}
	require.Equal(t, node.Never, clock.When(node.Never))
}

func TestConditionsOfAPort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	m := world.Conditions{Out: world.CutOutsiders, Network: scenario.Network{Delay: 2 * ms, Jitter: ms, Loss: 0.2, Duplicate: 0.5}}
	_, copies := m.Transit(node.Relay(0, 0), random)
	require.Zero(t, copies)
	require.True(t, m.Accepts(node.Relay(0, 0), random))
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
