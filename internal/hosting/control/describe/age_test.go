package describe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// A busy API may read a view seconds after it has reached its socket.
func TestTheAgeOfAnAnswerIncludesItsTimeOnTheWay(t *testing.T) {
	now := time.Now()
	z := picture.NewZone(&plan.Zone{Agents: 3}, picture.NewLog(1), now)
	z.Heard, z.Delay = now.Add(-time.Second), 6*time.Second
	shown := SummaryOf(z, now, 1, Surroundings{})
	require.InDelta(t, 7, shown.AgeS, 0.001)
	require.InDelta(t, 1, shown.AgeS-shown.DelayS, 0.001, "a rollout waits from when it was heard")
}
