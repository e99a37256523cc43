package failures_test

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func waitsAndResumesHeld(c *rig.Cluster, used uint64) {
	c.T.Helper()
	c.AwaitSeries("zone_unbegun", 1)
	time.Sleep(10 * time.Second)
	require.Contains(c.T, c.Notices(), "{alarm it has no log, or only an old one")
	require.Equal(c.T, c.Defaults(), c.Groups())
	require.Contains(c.T, c.Call("PUT", c.Zone+"/hold?wait=1s", "").Refusal().Message, "takes no order until it is begun")
	name, _ := json.Marshal(c.Plan.Zones[0].Name)
	require.True(c.T, rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"zones": [`+string(name)+`]}`).Zones[0].Held)
	c.Restart(c.Agents()...)
	c.Leader()
	z := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
	require.True(c.T, *z.Held)
	require.Greater(c.T, *z.Epoch, used)
}

// If most of a zone's states may be old, it waits to be begun. Leave the folders as they are. It resumes held, above every
// epoch, with the holds that the folders and the API have.
func TestOlderCopiesOfEveryDiskMakeAZoneWait(t *testing.T) {
	for _, left := range []string{"the files' seals", "the API", "the relays"} {
		t.Run("told by "+left, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w)
				restore, everyone := c.Snapshot(), slices.Collect(maps.Keys(c.Files))
				if left == "the files' seals" {
					copied := t.TempDir()
					require.NoError(t, rig.CopyFolder(copied, c.Data))
					restore = func() { c.Data = copied }
				}
				c.Must("PUT", c.Relay+"/hold"+rig.LongWait, "")
				used := *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Epoch
				stopped := slices.DeleteFunc(slices.Clone(everyone), func(id node.ID) bool {
					return left == "the API" && id == rig.Operator || left == "the relays" && id.Role() == node.RoleRelay
				})
				c.StopAndForget(stopped)
				restore()
				c.Restart(stopped...)
				c.AwaitSeries("zone_unbegun", 1)
				c.Restart(everyone...) // no witness is left, but the agents have noted what they were told
				waitsAndResumesHeld(c, used)
			})
		})
	}
}

// An API removes any commissioning pass that an old log has brought back.
func TestAnAPIThatWasOutOfReachRemovesAPassThatCameBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		restore := c.Snapshot()
		c.Must("DELETE", c.Relay+"/pass"+rig.LongWait, "")
		c.Restart(rig.Operator) // so it has never seen the pass
		c.Leader()
		c.PutBackUnseen(n, restore)
		c.Await("a hold", func() bool {
			return len(c.Events("begun")) > 0 && *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held || rig.Idle()
		})
		require.Empty(t, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Pass)
	})
}

// Agents that start with no running majority ask the relays, sites and APIs for newer certificates. They wait for the first
// answer, and 1 s more. A late answer still stops the zone, through up to 32 more such starts. An API that then finds orders
// missing holds the zone, and names the lost holds.
func TestAnAPIThatWasOutOfReachHoldsAZoneThatWentBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		restore := c.Snapshot()
		c.Must("PUT", c.Relay+"/hold"+rig.LongWait+"&by=Ada", "")
		c.PutBackUnseen(n, restore)
		c.Await("a hold", func() bool {
			return len(c.Events("lost")) == 1 && *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held
		})
		require.Equal(t, "Ada", c.Events("lost")[0].By)
		require.Empty(t, c.Events("released"))
	})
}

func corrupt(c *rig.Cluster, id node.ID, slot int) {
	c.Stops[id]()
	text, err := os.ReadFile(c.Slot(id, slot))
	require.NoError(c.T, err)
	text[30] ^= 1
	require.NoError(c.T, os.WriteFile(c.Slot(id, slot), text, 0o600))
}

// If a slot is corrupt, unreadable or missing, the state counts as lost. The slots are kept as `state.damaged`, and an alarm
// stands until you remove that. `state.outdated` keeps the finding through a restart.
func TestACorruptStateRaisesAnAlarmUntilAPersonHasSeenIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c, id := rig.Running(t, w).Alone(), node.Agent(0, 1)
		corrupt(c, id, 0)
		c.Start(id)
		c.AwaitSeries("agents_state_damaged", 1)
		require.Contains(t, c.Notices(), "{alarm agent a0.1 found its state corrupt")
		c.AwaitGroups(c.Fastest())
		c.Restart(id)
		time.Sleep(12 * time.Second)
		c.AwaitSeries("agents_state_damaged", 1)
		require.NoError(t, os.Remove(filepath.Join(c.Data, id.String(), disk.DamagedFile)))
		c.AwaitSeries("agents_state_damaged", 0)

		used := *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Epoch
		corrupt(c, id, 1)
		corrupt(c, node.Agent(0, 2), 0)
		c.Restart(id, node.Agent(0, 2))
		c.AwaitSeries("agents_state_damaged", 2)
		waitsAndResumesHeld(c, used)
	})
}
