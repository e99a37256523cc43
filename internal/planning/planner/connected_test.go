package planner_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

func TestRelaysRideTheInrushOfALoadsConnectedKVA(t *testing.T) {
	p := plannedWith(t, poleGridWith(t, "kw=700", "kw=300, connected_kva=2000"), planner.Options{}).Plan
	for _, group := range p.Zones[0].Relays[1].Ladder {
		require.Greater(t, group.Phase.Time(12*2000/math.Sqrt(3)/12.47), 0.1)
	}
}
