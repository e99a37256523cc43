package api_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// requireLiveWith waits for the zone to settle, and requires that it has its holds.
func (c *cluster) requireLiveWith(before control.Zone) control.Zone {
	c.t.Helper()
	time.Sleep(15 * time.Second)
	after := decoded[control.Zone](c, "GET", c.zone, "")
	require.Equal(c.t, []any{control.Live, before.HoldList}, []any{after.State, after.HoldList})
	return after
}

func (c *cluster) held() control.Zone {
	c.must("PUT", c.zone+"/hold?by=crew", "")
	return decoded[control.Zone](c, "GET", c.zone, "")
}

// No damage to its folder stops an agent's start, nor does a folder that cannot be opened or written. A damaged `members.json`
// is kept as `state.damaged`, and written anew. While writes fail, the agent acknowledges nothing, and keeps trying.
//
//reference:deployment Data folders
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
			inBubble(t, func(t *testing.T, w host.World) {
				c := running(t, w).alone()
				before := c.held()
				for _, id := range c.agents() {
					c.stops[id]()
				}
				require.NoError(t, damage.spoil(filepath.Join(c.data, node.Agent(0, 0).String(), damage.file)))
				c.restart(c.agents()...)
				require.Equal(t, 1, c.requireLiveWith(before).StatesDamaged)
				c.must("PUT", c.relay+"/hold"+longWait, "")
			})
		})
	}
}

func TestAStrangersDiskThatCannotBeSetAsideIsKeptUntilItCan(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, spare := running(t, w), node.Agent(0, 0)
		before := c.held()
		rehearsal := running(t, w)
		for _, stop := range rehearsal.stops {
			stop()
		}
		for _, id := range c.agents() {
			c.stops[id]()
		}
		folder := filepath.Join(c.data, spare.String())
		obstacle := filepath.Join(folder, disk.ForeignFolder)
		require.NoError(t, errors.Join(os.RemoveAll(folder), os.Rename(filepath.Join(rehearsal.data, spare.String()), folder), os.WriteFile(obstacle, nil, 0o600)))
		strangers, err := disk.Read(folder)
		require.NoError(t, err)
		c.restart(c.agents()...)
		require.Equal(t, 1, c.requireLiveWith(before).DisksFailing)
		found, err := disk.Read(folder)
		require.NoError(t, err)
		require.Equal(t, strangers.Blob, found.Blob)

		require.NoError(t, os.Remove(obstacle))
		require.Equal(t, len(c.agents()), c.requireLiveWith(before).AgentsReady)
		aside, _ := filepath.Glob(filepath.Join(folder, "*", "*", disk.SlotFile(1)))
		require.Len(t, aside, 1)
	})
}

func TestAHoldOutlastsTheRemovalOfEveryRunningAgentsState(t *testing.T) {
	for name, holdFirst := range map[string]bool{"in a quiet zone": true, "just before it is placed": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := running(t, w).alone()
				var before control.Zone
				if holdFirst {
					before = c.held()
					time.Sleep(15 * time.Second)
				}
				for _, id := range c.agents() {
					require.NoError(t, errors.Join(os.Remove(c.slot(id, 0)), os.Remove(c.slot(id, 1))))
				}
				if holdFirst {
					time.Sleep(2 * record.CopyEvery)
				} else {
					before = c.held()
				}
				require.FileExists(t, c.slot(c.leader(), 0), "a power cut would lose it")
				c.restart(append(c.agents(), operator)...)
				c.requireLiveWith(before)
			})
		})
	}
}
