package failures_test

import (
	"slices"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// putBackBehind confirms a hold, and then starts the agents from older disks while some nodes are out of reach. The others start afresh.
func putBackBehind(t *testing.T, late func(node.ID) bool, afterAnElection bool, meanwhile ...func(*rig.Cluster)) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		links := rig.NewNetwork(w)
		c := rig.Running(t, links)
		c.AwaitGroups(c.Fastest())
		time.Sleep(5 * time.Second)
		restore := c.Snapshot()
		if afterAnElection {
			c.Depose()
		}
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		time.Sleep(time.Second)
		used := *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Epoch
		var cut, restarted []node.ID
		for id := range c.Files {
			if late(id) {
				cut = append(cut, id)
			} else {
				restarted = append(restarted, id)
			}
		}
		slices.Sort(restarted)
		heal, start := links.Cut(cut...), c.Without(restarted...)
		restore()
		start()
		time.Sleep(10 * time.Second)
		for _, act := range meanwhile {
			act(c)
		}
		heal()
		waitsAndResumesHeld(c, used)
	})
}

func inField(id node.ID) bool { return id.Role() == node.RoleRelay || id.Role() == node.RoleSite }

func TestALateFieldStopsAZoneThatHasPassedItsNumbers(t *testing.T) {
	putBackBehind(t, inField, false)
}

func TestOneLateWitnessStopsAZoneThatHasPassedItsNumbers(t *testing.T) {
	putBackBehind(t, func(id node.ID) bool { return id == node.Relay(0, 1) }, false)
}

func TestALateFieldStopsAZoneThatHasUsedItsTermAgain(t *testing.T) { putBackBehind(t, inField, true) }

func TestALateFieldStopsAZoneWhoseAgentsHaveRestartedAgain(t *testing.T) {
	putBackBehind(t, inField, false, func(c *rig.Cluster) {
		for _, agent := range c.Agents() {
			c.Without(agent)()
			time.Sleep(10 * time.Second)
		}
	})
}

func TestALateAPIStopsAZoneWhoseAgentsHaveRestartedAgain(t *testing.T) {
	putBackBehind(t, func(id node.ID) bool { return id == rig.Operator }, true, func(c *rig.Cluster) {
		c.Restart(c.Agents()...)
		time.Sleep(5 * time.Second)
	})
}
