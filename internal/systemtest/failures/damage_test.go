package failures_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/copier"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// requireLiveWith waits for the zone to settle, and requires that it has its holds.
func requireLiveWith(c *rig.Cluster, before describe.Zone) describe.Zone {
	c.T.Helper()
	time.Sleep(15 * time.Second)
	after := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
	require.Equal(c.T, []any{picture.Live, before.HoldList}, []any{after.State, after.HoldList})
	return after
}

func held(c *rig.Cluster) describe.Zone {
	c.Must("PUT", c.Zone+"/hold?by=crew", "")
	return rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
}

// No damage to its folder stops an agent's start, nor does a folder that cannot be written. A damaged `members.json`
// is kept as `state.damaged`, and written anew. While writes fail, the agent acknowledges nothing, and keeps trying.
func TestNoDamageToOneDataFolderKeepsAZoneDown(t *testing.T) {
	emptied := func(path string) error { return errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)) }
	madeAFolder := func(path string) error {
		return errors.Join(os.RemoveAll(path), os.MkdirAll(filepath.Join(path, "x"), 0o700))
	}
	flipped := func(path string) error {
		text, err := os.ReadFile(path)
		text[bytes.Index(text, []byte(`"r0.0":"`))+8] ^= 1
		return errors.Join(err, os.WriteFile(path, text, 0o600))
	}
	for name, damage := range map[string]struct {
		file  string
		spoil func(path string) error
	}{
		"members emptied":       {record.MembersFile, emptied},
		"members with a bit":    {record.MembersFile, flipped},
		"members made a folder": {record.MembersFile, madeAFolder},
		"a slot made a folder":  {disk.SlotFile(0), madeAFolder},
		"all made a file":       {"", emptied},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w).Alone()
				before := held(c)
				for _, id := range c.Agents() {
					c.Stops[id]()
				}
				require.NoError(t, damage.spoil(filepath.Join(c.Data, node.Agent(0, 0).String(), damage.file)))
				c.Restart(c.Agents()...)
				require.Equal(t, 1, requireLiveWith(c, before).StatesDamaged)
				c.Must("PUT", c.Relay+"/hold"+rig.LongWait, "")
			})
		})
	}
}

func TestAStrangersDiskThatCannotBeSetAsideIsKeptUntilItCan(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, spare := rig.Running(t, w), node.Agent(0, 0)
		before := held(c)
		rehearsal := rig.Running(t, w)
		for _, stop := range rehearsal.Stops {
			stop()
		}
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		folder := filepath.Join(c.Data, spare.String())
		obstacle := filepath.Join(folder, disk.ForeignFolder)
		require.NoError(t, errors.Join(os.RemoveAll(folder), os.Rename(filepath.Join(rehearsal.Data, spare.String()), folder), os.WriteFile(obstacle, nil, 0o600)))
		strangers, err := disk.Read(folder)
		require.NoError(t, err)
		c.Restart(c.Agents()...)
		require.Equal(t, 1, requireLiveWith(c, before).DisksFailing)
		found, err := disk.Read(folder)
		require.NoError(t, err)
		require.Equal(t, strangers.Blob, found.Blob)

		require.NoError(t, os.Remove(obstacle))
		require.Equal(t, len(c.Agents()), requireLiveWith(c, before).AgentsReady)
		aside, _ := filepath.Glob(filepath.Join(folder, "*", "*", disk.SlotFile(1)))
		require.Len(t, aside, 1)
	})
}

func TestAHoldOutlastsTheRemovalOfEveryRunningAgentsState(t *testing.T) {
	for name, holdFirst := range map[string]bool{"in a quiet zone": true, "just before it is placed": false} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w).Alone()
				var before describe.Zone
				if holdFirst {
					before = held(c)
					time.Sleep(15 * time.Second)
				}
				for _, id := range c.Agents() {
					require.NoError(t, errors.Join(os.Remove(c.Slot(id, 0)), os.Remove(c.Slot(id, 1))))
				}
				if holdFirst {
					time.Sleep(2 * copier.CopyEvery)
				} else {
					before = held(c)
				}
				require.FileExists(t, c.Slot(c.Leader(), 0), "a power cut would lose it")
				c.Restart(append(c.Agents(), rig.Operator)...)
				requireLiveWith(c, before)
			})
		})
	}
}
