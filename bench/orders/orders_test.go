package main

import (
	"io"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// It has enough feeders for them to take their orders in turns.
func TestEveryRelayIsOnItsGroupWhenAnOrderForManyFeedersIsAnswered(t *testing.T) {
	d := &deployment{options: options{programs: t.TempDir(), feeders: 70, relays: 4, yards: 2, seed: 7, rounds: 1, season: 3, unthinned: time.Minute}}
	output, err := exec.Command("go", "build", "-o", d.programs, "../../cmd/...").CombinedOutput()
	require.NoError(t, err, "%s", output)
	defer d.close()
	require.NoError(t, d.play(t.Context(), io.Discard))
	require.Greater(t, len(d.ordered()), 60)
	require.ErrorContains(t, d.checkRelays(plan.FastTrip), "the answer is wrong")
}
