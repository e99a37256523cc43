package failures_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// identify rewrites the identity in the agents' files.
func identify(c *rig.Cluster, change func(*nodeconfig.Identity)) {
	for _, id := range c.Agents() {
		config, err := nodeconfig.Load(c.Files[id])
		require.NoError(c.T, err)
		change(&config.Identity)
		require.NoError(c.T, config.Save(c.Files[id]))
	}
}

func TestASpareMachinesDiskFromARehearsalIsSetAside(t *testing.T) {
	for name, own := range map[string]func(*nodeconfig.Identity){
		"labelled":                 nil,
		"of an earlier release":    func(i *nodeconfig.Identity) { i.Upgraded = true },
		"and never deployed again": func(i *nodeconfig.Identity) { *i = nodeconfig.Identity{} },
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, spare := rig.Deployed(t, w, nil), node.Agent(0, 0)
				if own != nil {
					identify(c, own)
				}
				c.Run().Must("PUT", c.Zone+"/hold?by=crew", "")
				before := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")

				rehearsal := rig.Deployed(t, w, nil)
				if own != nil {
					identify(rehearsal, func(i *nodeconfig.Identity) { *i = nodeconfig.Identity{} })
				}
				for _, stop := range rehearsal.Run().Stops {
					stop()
				}
				c.Stops[spare]()
				folder := filepath.Join(c.Data, spare.String())
				require.NoError(t, os.RemoveAll(folder))
				require.NoError(t, os.MkdirAll(filepath.Join(rehearsal.Data, spare.String(), record.Folder), 0o700))
				require.NoError(t, os.Rename(filepath.Join(rehearsal.Data, spare.String()), folder))
				c.Start(spare)
				time.Sleep(15 * time.Second)

				after := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
				require.Equal(t, []any{picture.Live, before.HoldList, 1}, []any{after.State, after.HoldList, after.StatesDamaged})
				for _, kept := range []string{disk.SlotFile(1), record.Folder} {
					aside, _ := filepath.Glob(filepath.Join(folder, record.EarlierFolder, "*", kept))
					require.Len(t, aside, 1, kept)
				}
				require.NoError(t, os.RemoveAll(filepath.Join(folder, disk.ForeignFolder)))
				c.Restart(c.Agents()...)
				time.Sleep(15 * time.Second)
				after = rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
				require.Equal(t, []any{picture.Live, before.HoldList, 0}, []any{after.State, after.HoldList, after.StatesDamaged})
			})
		})
	}
}

// An agent's state names its deployment and its feeder. `members.json` does that for the record, so keep it with any copy. An
// agent sets another's state and record aside, makes `foreign`, and recovers as an empty one. A zone that is begun meanwhile
// begins held.
func TestADeploymentThatIsInstalledOnAnothersDisksBeginsHeld(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		old := rig.Running(t, w)
		old.Must("PUT", old.Zone+"/hold?by=crew", "")
		for _, stop := range old.Stops {
			stop()
		}
		c := rig.Deployed(t, w, nil)
		for id := range c.Files {
			if id.Role() == node.RoleAgent {
				require.NoError(t, os.Rename(filepath.Join(old.Data, id.String()), filepath.Join(c.Data, id.String())))
			}
			c.Start(id)
		}
		time.Sleep(10 * time.Second)
		require.EqualValues(t, "unbegun", rig.Decoded[describe.Zone](c, "GET", c.Zone, "").State)
		c.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
		holds := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").HoldList
		require.Len(t, holds, 1)
		require.Equal(t, "lost-log", holds[0].ID)
	})
}

// A state of 253d071 or af57824 names no deployment. Only a deployment made by those versions takes it, and not once another
// agent's log shows it to be a stranger's. Until `deploy` is run again, each agent knows its own state by its key.
func TestAnIdentityThatComesWithAReloadGoesOnTheDisk(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		identify(c, func(i *nodeconfig.Identity) { *i = nodeconfig.Identity{} })
		identify(c.Run(), func(i *nodeconfig.Identity) { *i = nodeconfig.Identity{Deployment: "ours", Upgraded: true} })
		c.Reload(c.Agents()...)
		time.Sleep(5 * time.Second)
		for _, id := range c.Agents() {
			c.Stops[id]()
			store, stored, err := disk.Open(filepath.Join(c.Data, id.String()))
			require.NoError(t, err)
			require.NoError(t, store.Close())
			label, err := durable.LabelOf(stored)
			require.NoError(t, err)
			require.Equal(t, "ours", label.Deployment)
		}
	})
}
