package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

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
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, 3, strings.Count(string(output), "Every promise held."), "sim, run and check:\n%s", output)
	for _, pattern := range []string{"plan/groups.csv", "plan/*.html", "real/report.json"} {
		files, _ := filepath.Glob(filepath.Join(shell.Dir, pattern))
		require.NotEmpty(t, files, pattern)
	}
}
