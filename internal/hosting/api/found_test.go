package api_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/makers"
)

// Any difference between `--found` and the new plan refuses the step. The file must say that it was read after the last step,
// in a column `read_at` or a first line such as `read_at = 2030-06-01T14:30:00-07:00`. The result is not kept, and shows no
// later change in the relay.
//
//reference:rollout Giving your word
func TestAFreshComparisonStandsForAStampThatNoGatewayReads(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		a.writeNewCTs()
		_, wave := a.upToAWave()
		require.NoError(t, os.Chtimes(filepath.Join(a.dir, "deployment.json"), time.Now(), time.Now())) // the disk has the real clock
		p, err := a.open().NextPlan()
		require.NoError(t, err)
		g, err := a.open().NextGrid()
		require.NoError(t, err)
		var table strings.Builder
		_, _, err = makers.Templates{}.Export(&table, makers.Relays(p, g))
		require.NoError(t, err)
		found := filepath.Join(t.TempDir(), "found.csv")
		text := "read_at," + strings.ReplaceAll(strings.TrimSpace(table.String()), "\n", "\n"+time.Now().Format(time.RFC3339)+",")
		require.NoError(t, os.WriteFile(found, []byte(text), 0o600))

		require.Contains(t, a.next(2, "--wait", "5s", "--found", found), "and not its new one", "no file outweighs the relay's own stamp")
		a.stop(wave...)
		require.Contains(t, a.next(2, "--unheard", "*"), "--found")
		a.next(0, "--unheard", "*", "--found", found)
	})
}
