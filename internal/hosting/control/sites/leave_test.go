package sites

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestALeaveLapsesByTheClockThatCountsASuspension(t *testing.T) {
	s := Standing{Permitted: true, inForce: true, heardAt: time.Second}
	s.expire(&plan.Site{Transfer: true}, &wire.Tell{Shows: true}, 2*time.Second)
	require.True(t, s.Permitted)
	s.expire(&plan.Site{Transfer: true}, &wire.Tell{Shows: true}, time.Hour)
	require.False(t, s.Permitted)
}
