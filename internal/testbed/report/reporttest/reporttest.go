// Package reporttest judges runs on the real clock, for tests.
package reporttest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// Held requires that the run in dir broke no promise, and that its exit status agrees with its report.
// P4's 500 ms counts only under hosttest.RealClock, so the caller must also judge it in virtual time.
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
	}
	require.NoError(t, judged.Broken(), said)
	return &whole
}
