package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestTutorial runs the tutorial's shell blocks as they are printed.
func TestTutorial(t *testing.T) {
	feeders, err := filepath.Abs("../../../shared/data/opendss")
	require.NoError(t, err)
	if _, err := os.Stat(feeders); err != nil {
		t.Skip("needs ../shared/data")
	}
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	self, err := os.Executable()
	require.NoError(t, err)
	bin := t.TempDir()
	require.NoError(t, os.Symlink(self, filepath.Join(bin, "epochrelay")))

	shell := exec.CommandContext(t.Context(), "sh", "-exc", script)
	shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "FEEDERS="+feeders, "PATH="+bin+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	if err != nil && shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) // the cluster that it left running
	}
	require.NoError(t, err, "%s", output)
	require.Equal(t, 3, strings.Count(string(output), "No promise was broken."), "sim, run and check:\n%s", output)
	require.NotContains(t, string(output), "P1's margin in a fault", "the storm's faults were not tried")
	require.Regexp(t, `(?s)"outcome": "finished".*l115 is on group \d+, for fast-trip"[^\n]*\n[^\n]*the feeder is in fast-trip.*"outcome": "finished"`, string(output))
	for _, pattern := range []string{"plan/groups.csv", "plan/*.html", "real/report.json"} {
		files, _ := filepath.Glob(filepath.Join(shell.Dir, pattern))
		require.NotEmpty(t, files, pattern)
	}
}
