package main

import (
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// It has enough feeders for them to take their orders in turns.
func TestEveryRelayIsOnItsGroupWhenAnOrderForManyFeedersIsAnswered(t *testing.T) {
	sweeptest.Long(t)
	d := &deployment{options: options{programs: t.TempDir(), feeders: 70, relays: 4, yards: 2, seed: 7, rounds: 1, season: 3, unthinned: time.Minute}}
	build(t, "-o", d.programs, "../../cmd/...")
	defer d.close()
	require.NoError(t, d.play(t.Context(), io.Discard))
	require.Greater(t, len(d.ordered()), 60)
	require.ErrorContains(t, d.checkRelays(plan.FastTrip), "the answer is wrong")
}

func build(t *testing.T, args ...string) {
	output, err := exec.Command("go", append([]string{"build"}, args...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAMasterThatIsNotOursOrdersFeedersAndSeesFailuresAsBadQuality(t *testing.T) {
	sweeptest.Long(t)
	d := &deployment{options: options{programs: t.TempDir(), masterProgram: filepath.Join(t.TempDir(), "master"), feeders: 8, relays: 4, yards: 2, seed: 7}}
	build(t, "-o", d.programs, "../../cmd/...")
	build(t, "-C", "../master", "-o", d.masterProgram)
	defer d.close()
	require.NoError(t, d.play(t.Context(), t.Output()))
}
