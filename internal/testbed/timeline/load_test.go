package timeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func TestALoadComesAndGoesInSpells(t *testing.T) {
	line, one, other := &Timeline{Scenario: &scenario.Scenario{Load: 0.5}}, node.Agent(0, 0), node.Agent(0, 1)
	require.InDelta(t, 0.5, line.Load(one, time.Minute), 0, "with no spell it is steady")

	line.Scenario.LoadSpell = time.Second
	var loads []float64
	for at := time.Duration(0); at < time.Minute; at += time.Second {
		load := line.Load(one, at)
		require.InDelta(t, load, line.Load(one, at+time.Second-1), 0)
		require.NotEqual(t, load, line.Load(other, at))
		loads = append(loads, load)
	}
	require.InDelta(t, 0.05, slices.Min(loads), 0.05)
	require.InDelta(t, 0.45, slices.Max(loads), 0.05)
}
