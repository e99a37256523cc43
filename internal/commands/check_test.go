package commands_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

func TestCheckARecordedRun(t *testing.T) {
	sweeptest.Long(t)
	dir := t.TempDir()
	call := func(status int, args ...string) string {
		t.Helper()
		var out, complaints strings.Builder
		require.Equal(t, status, commands.Main(args, &out, &complaints), complaints.String())
		if status == 2 {
			return complaints.String()
		}
		return out.String()
	}
	call(0, "sim", "quick-start", "--out", dir)
	stored, err := os.ReadFile(filepath.Join(dir, history.ReportFile))
	require.NoError(t, err)
	assert.JSONEq(t, string(stored), call(0, "check", dir, "--json"))

	var whole, window report.Report
	require.NoError(t, json.Unmarshal(stored, &whole))
	require.NoError(t, json.Unmarshal([]byte(call(0, "check", dir, "--json", "--from", "5s", "--to", "10s", "--zone", "F2")), &window))
	assert.Equal(t, whole.Promises, window.Promises)
	assert.Positive(t, window.SettleMs.All.Count)
	assert.Less(t, window.SettleMs.All.Count, whole.SettleMs.All.Count/10)

	assert.Contains(t, call(2, "check", dir, "--from", "9s", "--to", "3s"), "no window")
	assert.Contains(t, call(2, "check", dir, "--from", "1h"), "after the end")
	assert.Contains(t, call(2, "check", dir, "--zone", "F99"), `"F99"`)
	assert.Contains(t, call(2, "check", t.TempDir()), "no recorded run")

	// The verdict comes from the history, and not from the stored report.
	stream, err := os.ReadFile(history.StreamFile(dir, 0))
	require.NoError(t, err)
	rewrite := func(text string) { require.NoError(t, os.WriteFile(history.StreamFile(dir, 0), []byte(text), 0o600)) }
	rewrite(strings.ReplaceAll(string(stream), `"k":"stored"`, `"k":"deposed"`))
	assert.Contains(t, call(1, "check", dir), "before a majority had it on disk")
	rewrite(string(stream[:len(stream)/2]))
	assert.Contains(t, call(2, "check", dir), "no end record")
}
