package upkeep_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// reasons has that of each hold of the first feeder, by its name.
func reasons(c *rig.Cluster) map[string]string {
	reasons := map[string]string{}
	for _, hold := range rig.Decoded[struct {
		Holds []struct{ ID, Reason string } `json:"hold_list"`
	}](c, "GET", c.Zone, "").Holds {
		reasons[hold.ID] = hold.Reason
	}
	return reasons
}

// A restored zone begins above every epoch that it has used. No relay is taken for a person's because it has changed mode since
// the backup. The hold `lost-log` gives the backup's time.
func TestARestoreOnAFireDayMovesNoRelayAndSaysWhatIsLost(t *testing.T) {
	sweeptest.Long(t)
	for lost, survives := range map[string]func(node.ID) bool{"everything": rig.Nobody, "all but the gateways": func(id node.ID) bool { return id.Role() == node.RoleRelay }} {
		t.Run(lost, func(t *testing.T) {
			rig.InEachLayout(t, func(t *testing.T, w host.World) {
				c := rig.RunningModes(t, w)
				c.Must("PUT", c.Zone+"/hold?id=early&by=Ada&reason=trees", "")
				early := rig.Amid()
				recorded := c.Recorded(early)
				require.Empty(t, recorded.Doubt)
				restore, taken := c.Archive(), time.Now().UTC().Format(time.RFC3339)
				c.Must("PUT", c.Zone+"/hold?id=late", "")
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				late, used := rig.Amid(), *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Epoch
				acts := c.Acts[0].Load()

				restore(survives)
				begun := c.BeginRestored()
				require.True(t, begun.Begun && begun.Held)
				require.Greater(t, begun.Epoch.Epoch, used)
				now := rig.Amid()
				zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
				require.Equal(t, new(plan.FastTrip), zone.Mode)
				require.Zero(t, zone.Local+zone.StatesDamaged)
				require.Equal(t, acts, c.Acts[0].Load(), "no relay has moved")
				require.Equal(t, map[string]string{
					"early": "trees", "lost-log": "it was restored from the backup of " + taken + ", and its later holds, orders and record are lost",
				}, reasons(c))

				require.Equal(t, recorded, c.Recorded(early))
				require.Contains(t, c.Recorded(late).Doubt, "is lost, since it was restored from a backup")
				require.Equal(t, "unknown", c.Recorded(late).Mode)
				require.Empty(t, c.Recorded(now).Doubt)
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait+despiteHolds, rig.Normal)
				require.Equal(t, c.Defaults(), c.Groups())

				c.Archive()(rig.Nobody)
				require.Equal(t, recorded, c.Recorded(early))
				require.Contains(t, c.Recorded(late).Doubt, "is lost", "after a second restore")
			})
		})
	}
}

func TestABackupHasTheHoldsThatALaggingAgentLacks(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		for i, lagging := range c.Agents() {
			c.Stops[lagging]()
			c.Must("PUT", fmt.Sprint(c.Zone, "/hold", rig.LongWait, "&id=", i), "")
			c.Archive()(func(id node.ID) bool { return id == lagging })
			c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
			require.Contains(t, reasons(c), fmt.Sprint(i))
			time.Sleep(time.Second)
		}
	})
}

func TestALogThatSurvivesWinsOverTheBackup(t *testing.T) {
	for _, survivors := range []int{1, 2} {
		t.Run(fmt.Sprint(survivors, " of three"), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Running(t, w)
				restore := c.Archive()
				c.Must("PUT", c.Zone+"/hold?id=late", "")
				restore(func(id node.ID) bool { return id.Role() == node.RoleAgent && id.Index() < survivors })
				for _, zone := range rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"all": true}`).Zones {
					require.Equal(t, survivors == 1, zone.Begun)
				}
				require.Contains(t, reasons(c), "late")
			})
		})
	}
}

func TestARestoredOrderStandsAndItsEndMovesNoRelay(t *testing.T) {
	for name, lasts := range map[string]time.Duration{"in force": time.Hour, "run out meanwhile": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningModes(t, w)
				c.Must("PUT", rig.RedFlag, fmt.Sprintf(`{"mode": "fast-trip", "until": %q}`, time.Now().Add(lasts).Format(time.RFC3339)))
				restore := c.Archive()
				c.Must("PUT", "/v1/orders/later?wait=30s", rig.FastTrip)
				time.Sleep(time.Second)
				acts := c.Acts[0].Load()

				restore(rig.Nobody)
				c.BeginRestored()
				time.Sleep(time.Minute)
				require.Equal(t, new(plan.FastTrip), rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode)
				require.Equal(t, acts, c.Acts[0].Load(), "no relay has moved")
				orders := string(c.Must("GET", "/v1/orders", ""))
				require.Contains(t, orders, `"red-flag"`)
				require.NotContains(t, orders, `"later"`)
			})
		})
	}
}
