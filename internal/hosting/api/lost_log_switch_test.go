package api_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A request may be a repeat, so it does not tell a new log where a hand-operated switch stands. A withdrawal or `--already` does.
//
//reference:operations Beginning a zone
func TestARepeatedRequestTellsANewLogNothingOfAClosedSwitch(t *testing.T) {
	for kind, path := range map[plan.Kind]string{plan.Restoration: "/v1/transfers/", plan.Island: "/v1/islands/"} {
		t.Run(string(kind), func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				c.switchesAreHome()
				name := c.switchOf(kind)
				c.must("PUT", path+name+longWait, "")
				c.loseEveryLog(c.nodeOfSwitch(name))
				c.call("PUT", "/v1/begin", `{"all": true}`)
				require.NotEmpty(t, c.call("PUT", path+name, "").code)
				time.Sleep(10 * time.Second)
				require.Equal(t, c.inMode(name), c.groups())
				require.Contains(t, string(c.must("GET", c.zone, "")), "has not said where it stands")

				c.must("PUT", path+name+longWait+"&already=true", "")
				c.await("its mode", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").Mode != nil })
				require.Equal(t, c.inMode(name), c.groups())
				c.must("DELETE", path+name+longWait, "")
				c.await("normal", c.onLadders)
			})
		})
	}
}

// loseEveryLog starts all agents again on empty disks, and some other nodes while they are down.
func (c *cluster) loseEveryLog(others ...node.ID) {
	for _, zone := range c.plan.Zones {
		for i := range zone.Agents {
			others = append(others, node.Agent(zone.Index, i))
		}
	}
	for _, id := range others {
		if c.stops[id](); id.Role() == node.RoleAgent {
			require.NoError(c.t, os.RemoveAll(filepath.Join(c.data, id.String())))
		}
	}
	for _, id := range others {
		c.start(id)
	}
}

func TestFastTripHeadOutlastsALogThatIsLostInATie(t *testing.T) {
	for name, order := range map[string]struct{ path, body, end, endBody string }{
		"with no id": {"/v1/zones/F2/mode" + longWait, `{"mode": "fast-trip-head"}`, "PUT", normal},
		"standing":   {redFlag, `{"mode": "fast-trip-head", "zones": ["F2"]}`, "DELETE", ""},
	} {
		t.Run(name, func(t *testing.T) {
			onFireDay(t, func(t *testing.T, c *cluster) {
				c.switchesAreHome()
				c.must("PUT", order.path, order.body)
				c.must("PUT", dailyOrder, c.firstOnly())
				c.must("PUT", givenInFire+"&already=true", "")
				c.await("the tie's mode", func() bool { return c.isIn("F2", plan.FireDayName("F2-to-F1")) })
				c.loseEveryLog()
				c.must("PUT", "/v1/begin"+longWait, `{"all": true}`)
				c.must("DELETE", "/v1/zones/F2/hold?id=lost-log", "")
				c.must("DELETE", givenInFire, "")
				c.await("fast-trip-head", func() bool { return c.isIn("F2", plan.HeadAlone) })
				c.must(order.end, order.path, order.endBody)
				c.await("normal", func() bool { return c.isIn("F2", plan.Normal) })
			})
		})
	}
}
