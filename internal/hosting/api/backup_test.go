package api_test

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// archive backs the running cluster up. The result stops it, destroys every disk but those of the nodes that survive, and starts it from the backup.
func (c *cluster) archive() (restore func(survives func(node.ID) bool)) {
	return c.archiveWith(example + "inventory.toml")
}

// archiveWith is archive for another inventory, and any further data folders.
func (c *cluster) archiveWith(inventory string, data ...string) (restore func(survives func(node.ID) bool)) {
	key, err := age.GenerateX25519Identity()
	require.NoError(c.t, err)
	file := filepath.Join(c.t.TempDir(), "backup")
	sources, err := backup.Find(filepath.Dir(filepath.Dir(c.folder)), inventory, append([]string{c.data}, data...))
	require.NoError(c.t, err)
	require.Empty(c.t, sources.Lack())
	require.NoError(c.t, sources.Write(file, key.Recipient(), key))

	return func(survives func(node.ID) bool) {
		for _, stop := range c.stops {
			stop()
		}
		time.Sleep(time.Minute)
		dir, before := c.t.TempDir(), c.data
		_, err := backup.Restore(file, key, dir)
		require.NoError(c.t, err)
		c.data = c.t.TempDir()
		c.deployment, err = deploy.Open(filepath.Join(dir, backup.SiteFolder))
		require.NoError(c.t, err)
		clear(c.files)
		for machine, nodes := range c.deployment.Machines {
			for _, id := range nodes {
				c.files[id] = c.deployment.ConfigFile(machine, id)
				from := filepath.Join(dir, backup.DataFolder, machine)
				if survives(id) {
					from = before
				}
				if _, err := os.Stat(filepath.Join(from, id.String())); err == nil || id.Role() == node.RoleAgent {
					require.NoError(c.t, os.Rename(filepath.Join(from, id.String()), filepath.Join(c.data, id.String())))
				}
			}
		}
		c.folder = filepath.Dir(c.files[operator])
		c.readTokens()
		for id, file := range c.files {
			if _, err := os.Stat(file); err == nil { // a rollout withholds some
				c.startUnlessOlder(id)
			}
		}
		time.Sleep(10 * time.Second)
	}
}

// startUnlessOlder leaves stopped a relay's or a site's node that a lost rollout has taken further.
func (c *cluster) startUnlessOlder(id node.ID) {
	if id.Role() == node.RoleRelay || id.Role() == node.RoleSite {
		m := c.member(id)
		config, err := m.Load()
		require.NoError(c.t, err)
		config.Listen = "127.0.0.1:0" // its machine's process may have the port
		m.Load = func() (*service.Config, error) { return config, nil }
		m.Build = func(*service.Node, *slog.Logger) (service.Work, error) { return service.Work{}, errors.ErrUnsupported }
		if _, err := daemon.Open(c.worldOf(id), m); !errors.Is(err, errors.ErrUnsupported) {
			require.ErrorContains(c.t, err, "its folder is an older one")
			return
		}
	}
	c.start(id)
}

func (c *cluster) readTokens() {
	for level := range c.tokens {
		token, err := api.ReadToken(filepath.Join(c.folder, level.TokenFile()))
		require.NoError(c.t, err)
		c.tokens[level] = token
	}
}

// beginRestored begins every zone, and tells each switch where it stands, since none has switchgear to read.
func (c *cluster) beginRestored() control.BegunZone {
	begun := decoded[control.Begun](c, "PUT", "/v1/begin"+longWait, `{"all": true}`)
	for _, site := range c.plan.Sites {
		if site.Control == plan.Switched {
			c.call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?wait=100ms", "")
		}
	}
	return begun.Zones[0]
}

func nobody(node.ID) bool { return false }

// reasons has that of each hold of the first feeder, by its name.
func (c *cluster) reasons() map[string]string {
	reasons := map[string]string{}
	for _, hold := range decoded[struct {
		Holds []struct{ ID, Reason string } `json:"hold_list"`
	}](c, "GET", c.zone, "").Holds {
		reasons[hold.ID] = hold.Reason
	}
	return reasons
}

// A restored zone begins above every epoch that it has used. No relay is taken for a person's because it has changed mode since
// the backup. The hold `lost-log` gives the backup's time.
//
//reference:deployment Backups
func TestARestoreOnAFireDayMovesNoRelayAndSaysWhatIsLost(t *testing.T) {
	sweeptest.Long(t)
	for lost, survives := range map[string]func(node.ID) bool{"everything": nobody, "all but the gateways": func(id node.ID) bool { return id.Role() == node.RoleRelay }} {
		t.Run(lost, func(t *testing.T) {
			inEachLayout(t, func(t *testing.T, w host.World) {
				c := runningModes(t, w)
				c.must("PUT", c.zone+"/hold?id=early&by=Ada&reason=trees", "")
				early := amid()
				recorded := c.recorded(early)
				require.Empty(t, recorded.Doubt)
				restore, taken := c.archive(), time.Now().UTC().Format(time.RFC3339)
				c.must("PUT", c.zone+"/hold?id=late", "")
				c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
				late, used := amid(), *decoded[control.Zone](c, "GET", c.zone, "").Epoch
				acts := c.acts[0].Load()

				restore(survives)
				begun := c.beginRestored()
				require.True(t, begun.Begun && begun.Held)
				require.Greater(t, begun.Epoch.Epoch, used)
				now := amid()
				zone := decoded[control.Zone](c, "GET", c.zone, "")
				require.Equal(t, new(plan.FastTrip), zone.Mode)
				require.Zero(t, zone.Local+zone.StatesDamaged)
				require.Equal(t, acts, c.acts[0].Load(), "no relay has moved")
				require.Equal(t, map[string]string{
					"early": "trees", "lost-log": "it was restored from the backup of " + taken + ", and its later holds, orders and record are lost",
				}, c.reasons())

				require.Equal(t, recorded, c.recorded(early))
				require.Contains(t, c.recorded(late).Doubt, "is lost, since it was restored from a backup")
				require.Equal(t, "unknown", c.recorded(late).Mode)
				require.Empty(t, c.recorded(now).Doubt)
				c.must("PUT", c.zone+"/mode"+longWait, normal)
				require.Equal(t, c.defaults(), c.groups())

				c.archive()(nobody)
				require.Equal(t, recorded, c.recorded(early))
				require.Contains(t, c.recorded(late).Doubt, "is lost", "after a second restore")
			})
		})
	}
}

func TestABackupHasTheHoldsThatALaggingAgentLacks(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		for i, lagging := range c.agents() {
			c.stops[lagging]()
			c.must("PUT", fmt.Sprint(c.zone, "/hold", longWait, "&id=", i), "")
			c.archive()(func(id node.ID) bool { return id == lagging })
			c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
			require.Contains(t, c.reasons(), fmt.Sprint(i))
			time.Sleep(time.Second)
		}
	})
}

func TestALogThatSurvivesWinsOverTheBackup(t *testing.T) {
	for _, survivors := range []int{1, 2} {
		t.Run(fmt.Sprint(survivors, " of three"), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := running(t, w)
				restore := c.archive()
				c.must("PUT", c.zone+"/hold?id=late", "")
				restore(func(id node.ID) bool { return id.Role() == node.RoleAgent && id.Index() < survivors })
				for _, zone := range decoded[control.Begun](c, "PUT", "/v1/begin"+longWait, `{"all": true}`).Zones {
					require.Equal(t, survivors == 1, zone.Begun)
				}
				require.Contains(t, c.reasons(), "late")
			})
		})
	}
}

func TestARestoredOrderStandsAndItsEndMovesNoRelay(t *testing.T) {
	for name, lasts := range map[string]time.Duration{"in force": time.Hour, "run out meanwhile": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := runningModes(t, w)
				c.must("PUT", redFlag, fmt.Sprintf(`{"mode": "fast-trip", "until": %q}`, time.Now().Add(lasts).Format(time.RFC3339)))
				restore := c.archive()
				c.must("PUT", "/v1/orders/later?wait=30s", fastTrip)
				time.Sleep(time.Second)
				acts := c.acts[0].Load()

				restore(nobody)
				c.beginRestored()
				time.Sleep(time.Minute)
				require.Equal(t, new(plan.FastTrip), decoded[control.Zone](c, "GET", c.zone, "").Mode)
				require.Equal(t, acts, c.acts[0].Load(), "no relay has moved")
				orders := string(c.must("GET", "/v1/orders", ""))
				require.Contains(t, orders, `"red-flag"`)
				require.NotContains(t, orders, `"later"`)
			})
		})
	}
}
