package commands

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// exitsWith runs a command line and returns all that it printed.
func exitsWith(t *testing.T, status int, args ...string) string {
	t.Helper()
	var output strings.Builder
	require.Equal(t, status, Main(args, &output, &output), output.String())
	return output.String()
}

func savedAs(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestImportedNamesStayText(t *testing.T) {
	const hostile = "=cmd|<script>alert(1)</script>"
	relays := savedAs(t, "relays.csv", "relay,line\n"+hostile+",north1\nsecond,north2\nsouth,south1\n")
	out := filepath.Join(t.TempDir(), "grid.toml")
	exitsWith(t, 0, "import", "../physics/importer/testdata/Village/master.dss", "--relays", relays, "--ground-fault-ohm", "3", "--out", out)
	g, err := grid.ReadFile(out)
	require.NoError(t, err)
	require.Equal(t, []any{hostile, 3.0}, []any{g.Relays[0].Name, g.Limits.GroundFaultOhm})

	dir := t.TempDir()
	exitsWith(t, 0, "plan", out, "--out", dir)
	exitsWith(t, 0, "verify", out, "--groups", filepath.Join(dir, "groups.csv"))
	groups, err := os.ReadFile(filepath.Join(dir, "groups.csv"))
	require.NoError(t, err)
	require.Contains(t, string(groups), "'"+hostile)
	require.NotRegexp(t, "(?m)(^|,)=", string(groups))
	pages, err := filepath.Glob(filepath.Join(dir, "*.html"))
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	page, err := os.ReadFile(pages[0])
	require.NoError(t, err)
	require.NotContains(t, string(page), "<script>alert")
}

func TestImportNeverOverwritesItsInput(t *testing.T) {
	model := savedAs(t, "m.dss", "new circuit.c")
	require.Contains(t, exitsWith(t, exitBadInput, "import", model, "--out", model), "would overwrite")
}

func TestOptimise(t *testing.T) {
	command := []string{
		"optimise", "--curve", "iec-vi", "--plugs", "1:2:1", "--json",
		"--relays", savedAs(t, "r.csv", "relay,ct_ratio,own_fault_a\nfar,100,1000\nnear,500/5,2800\n"),
		"--pairs", savedAs(t, "p.csv", "primary,backup,primary_fault_a,backup_fault_a\nfar,near,1000,1000\n"),
	}
	var result struct {
		TotalS  float64 `json:"total_s"`
		Optimal bool
	}
	require.NoError(t, json.Unmarshal([]byte(exitsWith(t, 0, command...)), &result))
	// Far takes 0.1 x 13.5/9 s. Near must take 0.3 s more at five times its higher plug, and clears its own fault at 14 times.
	require.InDelta(t, 0.15+0.45*4/13, result.TotalS, 1e-6)
	require.True(t, result.Optimal)
	require.Contains(t, exitsWith(t, exitBroken, append(command, "--margin", "9")...), "relay near would need a multiplier above 1.1")
	require.Contains(t, exitsWith(t, exitBadInput, append(command, "--tms", "0,1:1")...), "write MIN:MAX")
}
