package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
)

// identify rewrites the identity in the agents' files.
func (c *cluster) identify(change func(*service.Identity)) {
	for _, id := range c.agents() {
		config, err := service.Load(c.files[id])
		require.NoError(c.t, err)
		change(&config.Identity)
		require.NoError(c.t, config.Save(c.files[id]))
	}
}

func TestASpareMachinesDiskFromARehearsalIsSetAside(t *testing.T) {
	for name, own := range map[string]func(*service.Identity){
		"labelled":                 nil,
		"of an earlier release":    func(i *service.Identity) { i.Upgraded = true },
		"and never deployed again": func(i *service.Identity) { *i = service.Identity{} },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c, spare := deployed(t, w, nil), node.Agent(0, 0)
				if own != nil {
					c.identify(own)
				}
				c.run().must("PUT", c.zone+"/hold?by=crew", "")
				before := decoded[control.Zone](c, "GET", c.zone, "")

				rehearsal := deployed(t, w, nil)
				if own != nil {
					rehearsal.identify(func(i *service.Identity) { *i = service.Identity{} })
				}
				for _, stop := range rehearsal.run().stops {
					stop()
				}
				c.stops[spare]()
				folder := filepath.Join(c.data, spare.String())
				require.NoError(t, os.RemoveAll(folder))
				require.NoError(t, os.MkdirAll(filepath.Join(rehearsal.data, spare.String(), record.Folder), 0o700))
				require.NoError(t, os.Rename(filepath.Join(rehearsal.data, spare.String()), folder))
				c.start(spare)
				time.Sleep(15 * time.Second)

				after := decoded[control.Zone](c, "GET", c.zone, "")
				require.Equal(t, []any{control.Live, before.HoldList, 1}, []any{after.State, after.HoldList, after.StatesDamaged})
				for _, kept := range []string{disk.SlotFile(1), record.Folder} {
					aside, _ := filepath.Glob(filepath.Join(folder, record.EarlierFolder, "*", kept))
					require.Len(t, aside, 1, kept)
				}
				require.NoError(t, os.RemoveAll(filepath.Join(folder, disk.ForeignFolder)))
				c.restart(c.agents()...)
				time.Sleep(15 * time.Second)
				after = decoded[control.Zone](c, "GET", c.zone, "")
				require.Equal(t, []any{control.Live, before.HoldList, 0}, []any{after.State, after.HoldList, after.StatesDamaged})
			})
		})
	}
}

// An agent's state names its deployment and its feeder. `members.json` does that for the record, so keep it with any copy. An
// agent sets another's state and record aside, makes `foreign`, and recovers as an empty one. A zone that is begun meanwhile
// begins held.
//
//reference:deployment Data folders
func TestADeploymentThatIsInstalledOnAnothersDisksBeginsHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		old := running(t, w)
		old.must("PUT", old.zone+"/hold?by=crew", "")
		for _, stop := range old.stops {
			stop()
		}
		c := deployed(t, w, nil)
		for id := range c.files {
			if id.Role() == node.RoleAgent {
				require.NoError(t, os.Rename(filepath.Join(old.data, id.String()), filepath.Join(c.data, id.String())))
			}
			c.start(id)
		}
		time.Sleep(10 * time.Second)
		require.EqualValues(t, "unbegun", decoded[control.Zone](c, "GET", c.zone, "").State)
		c.must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
		holds := decoded[control.Zone](c, "GET", c.zone, "").HoldList
		require.Len(t, holds, 1)
		require.Equal(t, "lost-log", holds[0].ID)
	})
}

// A state of 253d071 or af57824 names no deployment. Only a deployment made by those versions takes it, and not once another
// agent's log shows it to be a stranger's. Until `deploy` is run again, each agent knows its own state by its key.
//
//reference:deployment Data folders
func TestAnIdentityThatComesWithAReloadGoesOnTheDisk(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		c.identify(func(i *service.Identity) { *i = service.Identity{} })
		c.run().identify(func(i *service.Identity) { *i = service.Identity{Deployment: "ours", Upgraded: true} })
		c.reload(c.agents()...)
		time.Sleep(5 * time.Second)
		for _, id := range c.agents() {
			c.stops[id]()
			store, stored, err := disk.Open(filepath.Join(c.data, id.String()))
			require.NoError(t, err)
			require.NoError(t, store.Close())
			label, err := replica.LabelOf(stored)
			require.NoError(t, err)
			require.Equal(t, "ours", label.Deployment)
		}
	})
}
