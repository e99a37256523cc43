package upkeep_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// lack is what a backup of some data folders would go without.
func lack(a *rig.Amender, data ...string) string {
	sources, err := backup.Find(a.Dir, rig.Example+"inventory.toml", data)
	require.NoError(a.T, err)
	return sources.Lack()
}

func TestABackupCountsNoFolderThatAnAgentHasLeft(t *testing.T) {
	for name, change := range map[string]func(*rig.Amender){
		"other machines": func(a *rig.Amender) {
			subnet := hosttest.Subnet(a.T)
			for i := 1; i <= 2; i++ {
				a.Inv.Machines[i].Host = fmt.Sprint(subnet, 70+i)
			}
			g, _ := rig.Utility()
			layout, err := deploy.LayIn(a.Dir, a.Plan, a.Inv, g)
			require.NoError(a.T, err)
			require.NoError(a.T, layout.Draw(g))
			_, err = layout.Write(a.Dir)
			require.NoError(a.T, err)
		},
		"other keys": func(a *rig.Amender) { require.NoError(a.T, a.Open().Revoke(a.Agents())) },
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				a, left := rig.Amending(t, w, rig.Utility), filepath.Join(t.TempDir(), "left")
				for _, stop := range a.Stops {
					stop()
				}
				require.NoError(t, os.CopyFS(left, os.DirFS(a.Data)))
				require.Empty(t, lack(a, left))
				change(a)
				for id := range a.Files {
					a.Start(id)
				}
				time.Sleep(5 * time.Second)
				require.Contains(t, lack(a, left), "depot, substation")
				require.Empty(t, lack(a, left, a.Data))
				require.Empty(t, lack(a, a.Data, left))
			})
		})
	}
}
