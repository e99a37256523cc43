package upkeep_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/makers"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// Any difference between `--found` and the new plan refuses the step. The file must say that it was read after the last step,
// in a column `read_at` or a first line such as `read_at = 2030-06-01T14:30:00-07:00`. The result is not kept, and shows no
// later change in the relay.
func TestAFreshComparisonStandsForAStampThatNoGatewayReads(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		a := rig.Amending(t, w, rig.Utility)
		writeNewCTs(a)
		_, wave := upToAWave(a)
		require.NoError(t, os.Chtimes(filepath.Join(a.Dir, "deployment.json"), time.Now(), time.Now())) // the disk has the real clock
		p, err := a.Open().NextPlan()
		require.NoError(t, err)
		g, err := a.Open().NextGrid()
		require.NoError(t, err)
		var table strings.Builder
		_, _, err = makers.Templates{}.Export(&table, makers.Relays(p, g))
		require.NoError(t, err)
		found := filepath.Join(t.TempDir(), "found.csv")
		text := "read_at," + strings.ReplaceAll(strings.TrimSpace(table.String()), "\n", "\n"+time.Now().Format(time.RFC3339)+",")
		require.NoError(t, os.WriteFile(found, []byte(text), 0o600))

		require.Contains(t, a.Next(2, "--wait", "5s", "--found", found), "and not its new one", "no file outweighs the relay's own stamp")
		a.Stop(wave...)
		require.Contains(t, a.Next(2, "--unheard", "*"), "--found")
		a.Next(0, "--unheard", "*", "--found", found)
	})
}
