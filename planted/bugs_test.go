package planted_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// bug is a mistake that the search must find. breaks matches the verdict that must show it.
type bug struct {
	name, breaks string
	changes      []change
	// operation is the procedure that the search must carry out to find it, if any.
	operation string
}

func planting(name, breaks string, changes ...change) bug { return bug{name, breaks, changes, ""} }

func (b bug) during(operation string) bug {
	b.operation = operation
	return b
}

var bugs = slices.Concat(apiBugs, agentBugs, quietBugs, pathBugs, reachBugs, relayBugs, siteBugs, replicaBugs, absenceBugs, beatBugs, asideBugs, armedBugs, standbyBugs, crossingBugs, fireDayBugs, waitingBugs, switchingBugs, stampBugs, standingBugs, waiverBugs, waveBugs, otherBugs)

// The allowances that a real process gets must not hide a late fallback.
//
// A bug in a timer must also be found by `run`, on real processes.
func TestTimerBugsAreFoundInRealTime(t *testing.T) {
	slow(t)
	dir := t.TempDir()
	scenario := filepath.Join(dir, "cut.toml")
	require.NoError(t, os.WriteFile(scenario, []byte(`seed = 3
duration = "11s"
grid = {feeders = 2, relays = 12, sites = 6, seed = 7}
event = [{kind = "churn", rate = 10, for = "9s"}, {kind = "partition", at = "1500ms", for = "8s", target = "relay", count = 100}]
`), 0o600))
	output, _ := exec.CommandContext(t.Context(), build(t, "./cmd/epochrelay", pulseToTheEnd, neverHurry), "run", scenario, "--out", filepath.Join(dir, "run")).Output()
	require.Regexp(t, "P4 at .* without contact", string(output))
}
