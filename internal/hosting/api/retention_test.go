package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
)

func TestAReloadTakesANewNumberOfDaysToKeep(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		keep := func(days int) {
			for _, id := range c.agents() {
				config, err := service.Load(c.files[id])
				require.NoError(t, err)
				config.RecordDays = days
				require.NoError(t, config.Save(c.files[id]))
			}
		}
		keep(1)
		first := c.run().leader()
		keep(3)
		c.reload(c.agents()...)
		for _, id := range c.agents() {
			folder := filepath.Join(c.data, id.String(), record.Folder)
			require.NoError(t, os.MkdirAll(folder, 0o700))
			for _, day := range []string{"01", "02", "03", "04"} {
				require.NoError(t, os.WriteFile(filepath.Join(folder, "1999-12-"+day+".jsonl"), nil, 0o600))
			}
		}
		c.stops[first]()
		time.Sleep(20 * time.Second)
		left, err := filepath.Glob(filepath.Join(c.data, c.leader().String(), record.Folder, "1999-*"))
		require.NoError(t, err)
		require.Len(t, left, 3, "it keeps the days that it was started with")
	})
}
