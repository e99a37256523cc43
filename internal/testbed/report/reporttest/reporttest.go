// Package reporttest judges runs on the real clock and in virtual time, for tests.
package reporttest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

const memory = "/dev/shm"

func memoryHas(room uint64) bool {
	var use unix.Statfs_t
	return unix.Access(memory, unix.W_OK) == nil && unix.Statfs(memory, &use) == nil && use.Bavail*uint64(use.Bsize) >= room
}

// TempDirsInMemory moves every t.TempDir of this process to memory, if there is ample room. A sync is free there.
func TempDirsInMemory() {
	if memoryHas(1 << 30) {
		_ = os.Setenv("TMPDIR", memory)
	}
}

// Dir is t.TempDir for agents' disks, in memory if there is room. A disk that others keep busy can take
// seconds to sync, and a run does not wait. Under hosttest.RealClock it is on the disk.
func Dir(t *testing.T) string {
	t.Helper()
	if hosttest.RealClock() || !memoryHas(48<<20) {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memory, "epochrelay-test")
	if err != nil {
		return t.TempDir()
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

// Held requires that the run in dir broke no promise, and that its exit status agrees with its report.
// P4's 500 ms and the time to stop reclosing count only under hosttest.RealClock, so the caller must also Simulate the scenario.
func Held(t *testing.T, dir string, status int, said string) *report.Report {
	t.Helper()
	require.Contains(t, []int{0, 1}, status, said)
	text, err := os.ReadFile(filepath.Join(dir, history.ReportFile))
	require.NoError(t, err, said)
	var whole report.Report
	require.NoError(t, json.Unmarshal(text, &whole))
	require.Equal(t, whole.Broken() == nil, status == 0, said)
	judged := whole
	if !hosttest.RealClock() {
		judged.Promises.P4 = whole.P4Parts.Fallback
		judged.Invariants = untimed(whole.Invariants)
	}
	require.NoError(t, judged.Broken(), said)
	return &whole
}

// untimed leaves out the reclosing that stopped late.
func untimed(v report.Verdict) report.Verdict {
	rest := slices.DeleteFunc(slices.Clone(v.Examples), func(e report.Violation) bool { return strings.HasPrefix(e.What, "Reclosing:") })
	v.Violations -= len(v.Examples) - len(rest)
	v.Examples, v.Held = rest, v.Violations == 0
	return v
}

// Simulate plays a scenario in virtual time, with any changes, and requires every promise. It returns the run's folder too.
func Simulate(t *testing.T, path string, changes ...func(*scenario.Scenario) error) (r *report.Report, dir string) {
	t.Helper()
	s, err := scenario.Load(path)
	require.NoError(t, err)
	for _, change := range changes {
		require.NoError(t, change(s))
	}
	g, p, err := s.BuildToPlay()
	require.NoError(t, err)
	dir = t.TempDir()
	r, err = sim.Play(t.Context(), timeline.New(s, g, p), sim.Options{Dir: dir})
	require.NoError(t, err)
	require.NoError(t, r.Broken())
	return r, dir
}

// Mishaps adds the failures that emulate feeder does by default.
func Mishaps(gap time.Duration) func(*scenario.Scenario) error {
	return func(s *scenario.Scenario) error { return s.AddFailures(scenario.FailureNames()[1:], gap) }
}
