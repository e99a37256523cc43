package commands

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyRefutesATableThatReclosesBetweenModesForFire(t *testing.T) {
	const grid = "../planning/planner/modes/testdata/canyon.toml"
	text, err := os.ReadFile(strings.Replace(grid, ".toml", ".csv", 1))
	require.NoError(t, err)
	table := filepath.Join(t.TempDir(), "groups.csv")
	require.NoError(t, os.WriteFile(table, append(text, "REC,3,no-reclose,phase,ieee-ei,0.27,4.86,250,2085,0.03,,\nREC,3,no-reclose,ground,ieee-vi,0.25,4.92,205,2055,0.03,,\n"...), 0o600))
	require.Contains(t, exitsWith(t, 1, "verify", grid, "--groups", table), "canyon would reclose on the way between fast-trip and no-reclose")
}
