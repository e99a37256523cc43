// Package planted_test shows that the tests and the search can fail. It changes the protocol's source
// in a build of its own, and requires that the change is noticed.
package planted_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var plant = flag.Bool("plant", false, "build the program once for each planted change")

// change replaces text that a file under internal/protocol has exactly once.
type change struct{ file, right, wrong string }

// noAssertions keeps the code's own assertions from noticing a change before the test does.
var noAssertions = change{"node/assert.go", "if !holds {", "if false {"}

// overlay returns the flag that makes go build with some changes.
func overlay(t *testing.T, changes ...change) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, c := range append(changes, noAssertions) {
		path, err := filepath.Abs(filepath.Join("..", "internal", "protocol", c.file))
		require.NoError(t, err)
		from, changed := replace[path]
		if !changed {
			from, replace[path] = path, filepath.Join(dir, strings.ReplaceAll(c.file, "/", "_"))
		}
		source, err := os.ReadFile(from)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), c.right), "%s must have %q once", c.file, c.right)
		require.NoError(t, os.WriteFile(replace[path], []byte(strings.Replace(string(source), c.right, c.wrong, 1)), 0o600))
	}
	return overlayOf(t, dir, replace)
}

// overlayOf returns the flag that makes go read some files in place of others.
func overlayOf(t *testing.T, dir string, replace map[string]string) string {
	text, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "overlay.json"), text, 0o600))
	return "-overlay=" + filepath.Join(dir, "overlay.json")
}

// goCommand runs go at the root of the module, and returns all that it printed.
func goCommand(t *testing.T, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir = ".."
	output, err := command.CombinedOutput()
	return string(output), err
}

// build returns the path of a program, with some changes.
func build(t *testing.T, source string, changes ...change) string {
	return buildWith(t, source, overlay(t, changes...))
}

func buildWith(t *testing.T, source, overlay string) string {
	program := filepath.Join(t.TempDir(), filepath.Base(source))
	output, err := goCommand(t, "build", "-buildvcs=false", overlay, "-ldflags=-s -w", "-o", program, source)
	require.NoError(t, err, output)
	return program
}

// slow ends a test that has only had to show that its change still fits the source.
func slow(t *testing.T) {
	if !*plant {
		t.SkipNow()
	}
	t.Parallel()
}
