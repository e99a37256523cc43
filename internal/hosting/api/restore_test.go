package api_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// awaitSeries waits for the first feeder's value of a series that an alert is on.
func (c *cluster) awaitSeries(name string, value int) {
	c.t.Helper()
	require.Contains(c.t, string(c.must("GET", "/alerts.yaml", "")), "expr: epochrelay_"+name+" > 0")
	line := fmt.Appendf(nil, "epochrelay_%s{zone=%q} %d\n", name, c.plan.Zones[0].Name, value)
	c.await(string(line), func() bool { return bytes.Contains(c.must("GET", "/metrics", ""), line) || idle() })
}

// idle is false after a pause, since a scrape is dear.
func idle() bool {
	time.Sleep(250 * time.Millisecond)
	return false
}

func (c *cluster) notices() string {
	return fmt.Sprint(decoded[control.Zone](c, "GET", c.zone, "").Attention)
}

func (c *cluster) slot(id node.ID, slot int) string {
	return filepath.Join(c.data, id.String(), disk.SlotFile(slot))
}

// snapshot is a backup of the agents' disks that leaves no trace in their files, as one of whole machines does.
func (c *cluster) snapshot() (restore func()) {
	slots := map[string][]byte{}
	for _, id := range c.agents() {
		copied := c.t.TempDir()
		for slot := range 2 {
			text, err := os.ReadFile(c.slot(id, slot))
			require.NoError(c.t, err)
			require.NoError(c.t, os.WriteFile(filepath.Join(copied, disk.SlotFile(slot)), text, 0o600))
		}
		store, blob, err := disk.Open(copied)
		require.NoError(c.t, err)
		require.NoError(c.t, store.Close())
		for number := uint64(1); number <= 2; number++ {
			slots[c.slot(id, disk.SlotOf(number))] = disk.Encode(number, blob) // with no seal
		}
	}
	return func() {
		for path, text := range slots {
			require.NoError(c.t, os.WriteFile(path, text, 0o600))
		}
	}
}

func (c *cluster) waitsAndResumesHeld(used uint64) {
	c.t.Helper()
	c.awaitSeries("zone_unbegun", 1)
	time.Sleep(10 * time.Second)
	require.Contains(c.t, c.notices(), "{alarm it has no log, or only an old one")
	require.Equal(c.t, c.defaults(), c.groups())
	require.Contains(c.t, c.call("PUT", c.zone+"/hold?wait=1s", "").refusal().Message, "takes no order until it is begun")
	name, _ := json.Marshal(c.plan.Zones[0].Name)
	require.True(c.t, decoded[control.Begun](c, "PUT", "/v1/begin"+longWait, `{"zones": [`+string(name)+`]}`).Zones[0].Held)
	c.restart(c.agents()...)
	c.leader()
	z := decoded[control.Zone](c, "GET", c.zone, "")
	require.True(c.t, *z.Held)
	require.Greater(c.t, *z.Epoch, used)
}

// If most of a zone's states may be old, it waits to be begun. Leave the folders as they are. It resumes held, above every
// epoch, with the holds that the folders and the API have.
//
//reference:deployment Data folders
func TestOlderCopiesOfEveryDiskMakeAZoneWait(t *testing.T) {
	for _, left := range []string{"the files' seals", "the API", "the relays"} {
		t.Run("told by "+left, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := running(t, w)
				restore, everyone := c.snapshot(), slices.Collect(maps.Keys(c.files))
				if left == "the files' seals" {
					copied := t.TempDir()
					require.NoError(t, copyFolder(copied, c.data))
					restore = func() { c.data = copied }
				}
				c.must("PUT", c.relay+"/hold"+longWait, "")
				used := *decoded[control.Zone](c, "GET", c.zone, "").Epoch
				stopped := slices.DeleteFunc(slices.Clone(everyone), func(id node.ID) bool {
					return left == "the API" && id == operator || left == "the relays" && id.Role() == node.RoleRelay
				})
				c.stopAndForget(stopped)
				restore()
				c.restart(stopped...)
				c.awaitSeries("zone_unbegun", 1)
				c.restart(everyone...) // no witness is left, but the agents have noted what they were told
				c.waitsAndResumesHeld(used)
			})
		})
	}
}

// stopAndForget stops some nodes. The relays' lose their memories, and so are no witnesses.
func (c *cluster) stopAndForget(ids []node.ID) {
	for _, id := range ids {
		if c.stops[id](); id.Role() == node.RoleRelay {
			folder := filepath.Dir(c.slot(id, 0))
			require.DirExists(c.t, folder)
			require.NoError(c.t, os.RemoveAll(folder))
		}
	}
}

// putBackUnseen restores the agents' disks while the API is cut off, and lets the zone pass the API's numbers.
func (c *cluster) putBackUnseen(n *network, restore func()) {
	defer n.cut(operator)()
	others := slices.DeleteFunc(slices.Collect(maps.Keys(c.files)), func(id node.ID) bool { return id == operator })
	c.stopAndForget(others)
	restore()
	c.restart(others...)
	const moreThanALogRemembers = 33
	for range moreThanALogRemembers {
		time.Sleep(1400 * time.Millisecond)
		c.restart(c.agents()...)
	}
	time.Sleep(5 * time.Second)
}

// An API removes any commissioning pass that an old log has brought back.
//
//reference:deployment Data folders
func TestAnAPIThatWasOutOfReachRemovesAPassThatCameBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		restore := c.snapshot()
		c.must("DELETE", c.relay+"/pass"+longWait, "")
		c.restart(operator) // so it has never seen the pass
		c.leader()
		c.putBackUnseen(n, restore)
		c.await("a hold", func() bool {
			return len(c.events("begun")) > 0 && *decoded[control.Zone](c, "GET", c.zone, "").Held || idle()
		})
		require.Empty(t, decoded[control.Relay](c, "GET", c.relay, "").Pass)
	})
}

// Agents that start with no running majority ask the relays, sites and APIs for newer certificates. They wait for the first
// answer, and 1 s more. A late answer still stops the zone, through up to 32 more such starts. An API that then finds orders
// missing holds the zone, and names the lost holds.
//
//reference:deployment Data folders
func TestAnAPIThatWasOutOfReachHoldsAZoneThatWentBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		restore := c.snapshot()
		c.must("PUT", c.relay+"/hold"+longWait+"&by=Ada", "")
		c.putBackUnseen(n, restore)
		c.await("a hold", func() bool { return len(c.events("lost")) == 1 && *decoded[control.Zone](c, "GET", c.zone, "").Held })
		require.Equal(t, "Ada", c.events("lost")[0].By)
		require.Empty(t, c.events("released"))
	})
}

func (c *cluster) corrupt(id node.ID, slot int) {
	c.stops[id]()
	text, err := os.ReadFile(c.slot(id, slot))
	require.NoError(c.t, err)
	text[30] ^= 1
	require.NoError(c.t, os.WriteFile(c.slot(id, slot), text, 0o600))
}

// If a slot is corrupt, unreadable or missing, the state counts as lost. The slots are kept as `state.damaged`, and an alarm
// stands until you remove that. `state.outdated` keeps the finding through a restart.
//
//reference:deployment Data folders
func TestACorruptStateRaisesAnAlarmUntilAPersonHasSeenIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c, id := running(t, w).alone(), node.Agent(0, 1)
		c.corrupt(id, 0)
		c.start(id)
		c.awaitSeries("agents_state_damaged", 1)
		require.Contains(t, c.notices(), "{alarm agent a0.1 found its state corrupt")
		c.awaitGroups(c.fastest())
		c.restart(id)
		time.Sleep(12 * time.Second)
		c.awaitSeries("agents_state_damaged", 1)
		require.NoError(t, os.Remove(filepath.Join(c.data, id.String(), disk.DamagedFile)))
		c.awaitSeries("agents_state_damaged", 0)

		used := *decoded[control.Zone](c, "GET", c.zone, "").Epoch
		c.corrupt(id, 1)
		c.corrupt(node.Agent(0, 2), 0)
		c.restart(id, node.Agent(0, 2))
		c.awaitSeries("agents_state_damaged", 2)
		c.waitsAndResumesHeld(used)
	})
}
