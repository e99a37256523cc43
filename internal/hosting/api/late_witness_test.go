package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// putBackBehind confirms a hold, and then starts the agents from older disks while some nodes are out of reach. The others start afresh.
func putBackBehind(t *testing.T, late func(node.ID) bool, afterAnElection bool, meanwhile ...func(*cluster)) {
	inBubble(t, func(t *testing.T, w host.World) {
		links := newNetwork(w)
		c := running(t, links)
		c.awaitGroups(c.fastest())
		time.Sleep(5 * time.Second)
		restore := c.snapshot()
		if afterAnElection {
			c.depose()
		}
		c.must("PUT", c.zone+"/hold"+longWait, "")
		time.Sleep(time.Second)
		used := *decoded[control.Zone](c, "GET", c.zone, "").Epoch
		var cut, restarted []node.ID
		for id := range c.files {
			if late(id) {
				cut = append(cut, id)
			} else {
				restarted = append(restarted, id)
			}
		}
		slices.Sort(restarted)
		heal, start := links.cut(cut...), c.without(restarted...)
		restore()
		start()
		time.Sleep(10 * time.Second)
		for _, act := range meanwhile {
			act(c)
		}
		heal()
		c.waitsAndResumesHeld(used)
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
	putBackBehind(t, inField, false, func(c *cluster) {
		for _, agent := range c.agents() {
			c.without(agent)()
			time.Sleep(10 * time.Second)
		}
	})
}

func TestALateAPIStopsAZoneWhoseAgentsHaveRestartedAgain(t *testing.T) {
	putBackBehind(t, func(id node.ID) bool { return id == operator }, true, func(c *cluster) {
		c.restart(c.agents()...)
		time.Sleep(5 * time.Second)
	})
}
