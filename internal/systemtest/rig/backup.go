package rig

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/backup"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/daemon"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Archive backs the running cluster up. The result stops it, destroys every disk but those of the nodes that survive, and starts it from the backup.
func (c *Cluster) Archive() (restore func(survives func(node.ID) bool)) {
	return c.ArchiveWith(Example + "inventory.toml")
}

// ArchiveWith is archive for another inventory, and any further data folders.
func (c *Cluster) ArchiveWith(inventory string, data ...string) (restore func(survives func(node.ID) bool)) {
	key, err := age.GenerateX25519Identity()
	require.NoError(c.T, err)
	file := filepath.Join(c.T.TempDir(), "backup")
	sources, err := backup.Find(filepath.Dir(filepath.Dir(c.Folder)), inventory, append([]string{c.Data}, data...))
	require.NoError(c.T, err)
	require.Empty(c.T, sources.Lack())
	require.NoError(c.T, sources.Write(file, key.Recipient(), key))

	return func(survives func(node.ID) bool) {
		for _, stop := range c.Stops {
			stop()
		}
		time.Sleep(time.Minute)
		dir, before := c.T.TempDir(), c.Data
		_, err := backup.Restore(file, key, dir)
		require.NoError(c.T, err)
		c.Data = c.T.TempDir()
		c.Deployment, err = deploy.Open(filepath.Join(dir, backup.SiteFolder))
		require.NoError(c.T, err)
		clear(c.Files)
		for machine, nodes := range c.Deployment.Machines {
			for _, id := range nodes {
				c.Files[id] = c.Deployment.ConfigFile(machine, id)
				from := filepath.Join(dir, backup.DataFolder, machine)
				if survives(id) {
					from = before
				}
				if _, err := os.Stat(filepath.Join(from, id.String())); err == nil || id.Role() == node.RoleAgent {
					require.NoError(c.T, os.Rename(filepath.Join(from, id.String()), filepath.Join(c.Data, id.String())))
				}
			}
		}
		c.Folder = filepath.Dir(c.Files[Operator])
		c.ReadTokens()
		for id, file := range c.Files {
			if _, err := os.Stat(file); err == nil { // a rollout withholds some
				c.startUnlessOlder(id)
			}
		}
		time.Sleep(10 * time.Second)
	}
}

// startUnlessOlder leaves stopped a relay's or a site's node that a lost rollout has taken further.
func (c *Cluster) startUnlessOlder(id node.ID) {
	if id.Role() == node.RoleRelay || id.Role() == node.RoleSite {
		m := c.Member(id)
		config, err := m.Load()
		require.NoError(c.T, err)
		config.Listen = "127.0.0.1:0" // its machine's process may have the port
		m.Load = func() (*nodeconfig.Config, error) { return config, nil }
		m.Build = func(*service.Node, *slog.Logger) (service.Work, error) { return service.Work{}, errors.ErrUnsupported }
		if _, err := daemon.Open(c.worldOf(id), m); !errors.Is(err, errors.ErrUnsupported) {
			require.ErrorContains(c.T, err, "its folder is an older one")
			return
		}
	}
	c.Start(id)
}

func (c *Cluster) ReadTokens() {
	for level := range c.Tokens {
		token, err := api.ReadToken(filepath.Join(c.Folder, level.TokenFile()))
		require.NoError(c.T, err)
		c.Tokens[level] = token
	}
}

// BeginRestored begins every zone, and tells each switch where it stands, since none has switchgear to read.
func (c *Cluster) BeginRestored() control.BegunZone {
	begun := Decoded[control.Begun](c, "PUT", "/v1/begin"+LongWait, `{"all": true}`)
	for _, site := range c.Plan.Sites {
		if site.Control == plan.Switched {
			c.Call("DELETE", "/v1/"+site.Kind()+"s/"+site.Name+"?wait=100ms", "")
		}
	}
	return begun.Zones[0]
}

func Nobody(node.ID) bool { return false }

// AwaitSeries waits for the first feeder's value of a series that an alert is on.
func (c *Cluster) AwaitSeries(name string, value int) {
	c.T.Helper()
	require.Contains(c.T, string(c.Must("GET", "/alerts.yaml", "")), "expr: epochrelay_"+name+" > 0")
	line := fmt.Appendf(nil, "epochrelay_%s{zone=%q} %d\n", name, c.Plan.Zones[0].Name, value)
	c.Await(string(line), func() bool { return bytes.Contains(c.Must("GET", "/metrics", ""), line) || Idle() })
}

// Idle is false after a pause, since a scrape is dear.
func Idle() bool {
	time.Sleep(250 * time.Millisecond)
	return false
}

func (c *Cluster) Notices() string {
	return fmt.Sprint(Decoded[describe.Zone](c, "GET", c.Zone, "").Attention)
}

func (c *Cluster) Slot(id node.ID, slot int) string {
	return filepath.Join(c.Data, id.String(), disk.SlotFile(slot))
}

// Snapshot is a backup of the agents' disks that leaves no trace in their files, as one of whole machines does.
func (c *Cluster) Snapshot() (restore func()) {
	slots := map[string][]byte{}
	for _, id := range c.Agents() {
		copied := c.T.TempDir()
		for slot := range 2 {
			text, err := os.ReadFile(c.Slot(id, slot))
			require.NoError(c.T, err)
			require.NoError(c.T, os.WriteFile(filepath.Join(copied, disk.SlotFile(slot)), text, 0o600))
		}
		store, blob, err := disk.Open(copied)
		require.NoError(c.T, err)
		require.NoError(c.T, store.Close())
		for number := uint64(1); number <= 2; number++ {
			slots[c.Slot(id, disk.SlotOf(number))] = disk.Encode(number, blob) // with no seal
		}
	}
	return func() {
		for path, text := range slots {
			require.NoError(c.T, os.WriteFile(path, text, 0o600))
			require.NoError(c.T, os.RemoveAll(filepath.Join(filepath.Dir(path), disk.ProgressFile)))
		}
	}
}

// StopAndForget stops some nodes. The relays' lose their memories, and so are no witnesses.
func (c *Cluster) StopAndForget(ids []node.ID) {
	for _, id := range ids {
		if c.Stops[id](); id.Role() == node.RoleRelay {
			folder := filepath.Dir(c.Slot(id, 0))
			require.DirExists(c.T, folder)
			require.NoError(c.T, os.RemoveAll(folder))
		}
	}
}

// PutBackUnseen restores the agents' disks while the API is cut off, and lets the zone pass the API's numbers.
func (c *Cluster) PutBackUnseen(n *Network, restore func()) {
	defer n.Cut(Operator)()
	// The agents stop last. A site that heard of the leader's successor would remember it, and tell on the old disks at once.
	field := slices.DeleteFunc(slices.Collect(maps.Keys(c.Files)), func(id node.ID) bool { return id == Operator || id.Role() == node.RoleAgent })
	agents := slices.DeleteFunc(slices.Collect(maps.Keys(c.Files)), func(id node.ID) bool { return id.Role() != node.RoleAgent })
	others := slices.Concat(field, agents)
	c.StopAndForget(others)
	restore()
	c.Restart(others...)
	const moreThanALogRemembers = 33
	for range moreThanALogRemembers {
		time.Sleep(1400 * time.Millisecond)
		c.Restart(c.Agents()...)
	}
	time.Sleep(5 * time.Second)
}
