package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/testbed/report/reporttest"
)

// keepStatus stands in for the program. It leaves to the test the status of the commands that judge the real clock.
const keepStatus = `#!/bin/sh
case $1 in
run | check) "$PROGRAM" "$@"; printf $? >"$1.status" ;;
*) exec "$PROGRAM" "$@" ;;
esac
`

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
	require.NoError(t, os.WriteFile(filepath.Join(bin, "epochrelay"), []byte(keepStatus), 0o700))

	shell := exec.CommandContext(t.Context(), "sh", "-exc", script)
	shell.Dir, shell.Env = reporttest.Dir(t), append(os.Environ(), "TMPDIR="+reporttest.Dir(t), "FEEDERS="+feeders, "PROGRAM="+self, "PATH="+bin+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	if err != nil && shell.Process != nil {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) // the cluster that it left running
	}
	require.NoError(t, err, "%s", output)
	unbroken := 1 // sim, which judges the 500 ms on any machine
	for _, command := range []string{"run", "check"} {
		text, err := os.ReadFile(filepath.Join(shell.Dir, command+".status"))
		require.NoError(t, err)
		status, err := strconv.Atoi(string(text))
		require.NoError(t, err)
		r := reporttest.Held(t, filepath.Join(shell.Dir, "real"), status, string(output))
		require.True(t, r.P4Parts.Settle.Checked > 0 || !hosttest.RealClock(), "the 500 ms was not tried")
		if status == 0 {
			unbroken++
		}
	}
	require.Equal(t, unbroken, strings.Count(string(output), "No promise was broken."), "sim, run and check:\n%s", output)
	require.NotContains(t, string(output), "P1's margin in a fault", "the storm's faults were not tried")
	const election = `([^\n]*,(stale|live|elected),[^\n]*\n)*` // which may come at any time
	require.Regexp(t, `(?s)"outcome": "finished".*l115 is on group \d+, for fast-trip"[^\n]*\n`+election+`[^\n]*the feeder is in fast-trip.*"outcome": "finished"`, string(output))
	for _, pattern := range []string{"plan/groups.csv", "plan/*.html", "real/report.json"} {
		files, _ := filepath.Glob(filepath.Join(shell.Dir, pattern))
		require.NotEmpty(t, files, pattern)
	}
}
