package api_test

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
)

// lack is what a backup of some data folders would go without.
func (a *amender) lack(data ...string) string {
	sources, err := backup.Find(a.dir, example+"inventory.toml", data)
	require.NoError(a.t, err)
	return sources.Lack()
}

func TestABackupCountsNoFolderThatAnAgentHasLeft(t *testing.T) {
	for name, change := range map[string]func(*amender){
		"other machines": func(a *amender) {
			subnet := hosttest.Subnet(a.t)
			for i := 1; i <= 2; i++ {
				a.inv.Machines[i].Host = fmt.Sprint(subnet, 70+i)
			}
			g, _ := utility()
			layout, err := deploy.LayIn(a.dir, a.plan, a.inv, g)
			require.NoError(a.t, err)
			require.NoError(a.t, layout.Draw(g))
			_, err = layout.Write(a.dir)
			require.NoError(a.t, err)
		},
		"other keys": func(a *amender) { require.NoError(a.t, a.open().Revoke(a.agents())) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				a, left := amending(t, w, utility), filepath.Join(t.TempDir(), "left")
				for _, stop := range a.stops {
					stop()
				}
				require.NoError(t, os.CopyFS(left, os.DirFS(a.data)))
				require.Empty(t, a.lack(left))
				change(a)
				for id := range a.files {
					a.start(id)
				}
				time.Sleep(5 * time.Second)
				require.Contains(t, a.lack(left), "depot, substation")
				require.Empty(t, a.lack(left, a.data))
				require.Empty(t, a.lack(a.data, left))
			})
		})
	}
}
