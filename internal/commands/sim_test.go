package commands

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/scenarios"
)

func TestSimExitStatuses(t *testing.T) {
	dir := t.TempDir()
	bad := filepath.Join(dir, "bad.toml")
	require.NoError(t, os.WriteFile(bad, []byte("durration = \"1s\"\n"), 0o600))
	shipped, err := scenarios.Files.ReadFile("quick-start.toml")
	require.NoError(t, err)
	dead := filepath.Join(t.TempDir(), "dead-watchdogs.toml")
	require.NoError(t, os.WriteFile(dead, append(shipped, `
[[event]]
kind = "dead_watchdog"
at = "5s"
count = 72

[[event]]
kind = "kill"
at = "6s"
target = "relay"
count = 72
`...), 0o600))
	cases := []struct {
		args   []string
		status int
		says   string
	}{
		{[]string{"quick-start", "--control", "careless"}, exitBadInput, "not one of"},
		{[]string{bad}, exitBadInput, "bad.toml: durration: unknown key"},
		{[]string{"quick-start", "--out", filepath.Join(bad, "out")}, exitFailed, "not a directory"},
		{[]string{"quick-start", "--seeds", "2"}, 0, "2 seeds, 0 failed"},
		{[]string{"quick-start"}, 0, "Every promise held."},
		{[]string{dead}, exitBroken, "without contact"},
		{[]string{"quick-start", "--control", "unordered"}, exitBroken, "BROKEN"},
	}
	for _, c := range cases[:sweeptest.Size(len(cases), 2)] {
		var output strings.Builder
		require.Equal(t, c.status, Main(append([]string{"sim", "--out", dir}, c.args...), &output, &output), output.String())
		require.Contains(t, output.String(), c.says)
	}
}

func TestASimWithFaultsGivesTheGainOverTheFixedSettings(t *testing.T) {
	path := filepath.Join(t.TempDir(), "faults.toml")
	const text = "duration = \"10s\"\n[grid]\nfeeders = 1\nrelays = 8\nsites = 0\n[[event]]\nkind = \"short_circuit\"\nrate = 1\n"
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	require.Regexp(t, `Fixed: the best one setting +-\d`, exitsWith(t, 0, "sim", path, "--out", t.TempDir()))
	require.Contains(t, exitsWith(t, 0, "sim", path, "--out", t.TempDir(), "--compare=false"), "not known")
}
