package record_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAReloadTakesANewNumberOfDaysToKeep(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		keep := func(days int) {
			for _, id := range c.Agents() {
				config, err := nodeconfig.Load(c.Files[id])
				require.NoError(t, err)
				config.RecordDays = days
				require.NoError(t, config.Save(c.Files[id]))
			}
		}
		keep(1)
		first := c.Run().Leader()
		keep(3)
		c.Reload(c.Agents()...)
		for _, id := range c.Agents() {
			folder := filepath.Join(c.Data, id.String(), record.Folder)
			require.NoError(t, os.MkdirAll(folder, 0o700))
			for _, day := range []string{"01", "02", "03", "04"} {
				require.NoError(t, os.WriteFile(filepath.Join(folder, "1999-12-"+day+".jsonl"), nil, 0o600))
			}
		}
		c.Stops[first]()
		time.Sleep(20 * time.Second)
		left, err := filepath.Glob(filepath.Join(c.Data, c.Leader().String(), record.Folder, "1999-*"))
		require.NoError(t, err)
		require.Len(t, left, 3, "it keeps the days that it was started with")
	})
}
