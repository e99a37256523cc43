package switches_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A request may be a repeat, so it does not tell a new log where a hand-operated switch stands. A withdrawal or `--already` does.
func TestARepeatedRequestTellsANewLogNothingOfAClosedSwitch(t *testing.T) {
	for kind, path := range map[plan.Kind]string{plan.Restoration: "/v1/transfers/", plan.Island: "/v1/islands/"} {
		t.Run(string(kind), func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.SwitchesAreHome()
				name := c.SwitchOf(kind)
				c.Must("PUT", path+name+rig.LongWait, "")
				loseEveryLog(c, c.NodeOfSwitch(name))
				c.Call("PUT", "/v1/begin", `{"all": true}`)
				require.NotEmpty(t, c.Call("PUT", path+name, "").Code)
				time.Sleep(10 * time.Second)
				require.Equal(t, c.InMode(name), c.Groups())
				require.Contains(t, string(c.Must("GET", c.Zone, "")), "has not said where it stands")

				c.Must("PUT", path+name+rig.LongWait+"&already=true", "")
				c.Await("its mode", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode != nil })
				require.Equal(t, c.InMode(name), c.Groups())
				c.Must("DELETE", path+name+rig.LongWait, "")
				c.Await("normal", c.OnLadders)
			})
		})
	}
}

// loseEveryLog starts all agents again on empty disks, and some other nodes while they are down.
func loseEveryLog(c *rig.Cluster, others ...node.ID) {
	for _, zone := range c.Plan.Zones {
		for i := range zone.Agents {
			others = append(others, node.Agent(zone.Index, i))
		}
	}
	for _, id := range others {
		if c.Stops[id](); id.Role() == node.RoleAgent {
			require.NoError(c.T, os.RemoveAll(filepath.Join(c.Data, id.String())))
		}
	}
	for _, id := range others {
		c.Start(id)
	}
}

func TestFastTripHeadOutlastsALogThatIsLostInATie(t *testing.T) {
	for name, order := range map[string]struct{ path, body, end, endBody string }{
		"with no id": {"/v1/zones/F2/mode" + rig.LongWait, `{"mode": "fast-trip-head"}`, "PUT", rig.Normal},
		"standing":   {rig.RedFlag, `{"mode": "fast-trip-head", "zones": ["F2"]}`, "DELETE", ""},
	} {
		t.Run(name, func(t *testing.T) {
			rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
				c.SwitchesAreHome()
				c.Must("PUT", order.path, order.body)
				c.Must("PUT", rig.DailyOrder, c.FirstOnly())
				c.Must("PUT", givenInFire+"&already=true", "")
				c.Await("the tie's mode", func() bool { return c.IsIn("F2", plan.FireDayName("F2-to-F1")) })
				loseEveryLog(c)
				c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
				c.Must("DELETE", "/v1/zones/F2/hold?id=lost-log", "")
				c.Must("DELETE", givenInFire, "")
				c.Await("fast-trip-head", func() bool { return c.IsIn("F2", plan.HeadAlone) })
				c.Must(order.end, order.path, order.endBody)
				c.Await("normal", func() bool { return c.IsIn("F2", plan.Normal) })
			})
		})
	}
}
