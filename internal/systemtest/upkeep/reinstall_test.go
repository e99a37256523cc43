package upkeep_test

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// reinstalled stops the cluster, and runs a new deployment on its agents' disks. heir says whose each one becomes.
func reinstalled(c *rig.Cluster, heir func(node.ID) node.ID) *rig.Cluster {
	for _, stop := range c.Stops {
		stop()
	}
	next := rig.Deployed(c.T, c.World, nil)
	for id := range c.Files {
		if id.Role() == node.RoleAgent {
			require.NoError(c.T, os.Rename(filepath.Join(c.Data, id.String()), filepath.Join(next.Data, heir(id).String())))
		}
	}
	for id := range next.Files {
		next.Start(id)
	}
	next.Must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	return next
}

// A fresh install moves the old record into a folder under `earlier`, where it is neither pruned nor copied, so back it up. A
// search goes on there by the relay's name, and its answer has `set_aside`. A history goes by the feeder's name, and has a
// `doubt`, since only that record names the old keys. A rehearsal's record is read too, so move that off the machine.
func TestAFreshInstallKeepsTheRecord(t *testing.T) {
	for name, heir := range map[string]func(node.ID) node.ID{
		"on the same agents": func(id node.ID) node.ID { return id },
		"on another feeder's agents": func(id node.ID) node.ID {
			if id.Zone() > 1 {
				return id
			}
			return node.Agent(1-id.Zone(), id.Index())
		},
	} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, begun := rig.Running(t, w), time.Now()
				c.Must("PUT", c.Zone+"/hold?by=crew", "")
				want := map[time.Time]query.Stay{}
				for range 2 {
					then := rig.Amid()
					stay := c.Recorded(then)
					require.Equal(t, []any{"", true}, []any{stay.Doubt, stay.Held})
					stay.SetAside = true
					want[then] = stay
					c = reinstalled(c, heir)
				}
				require.Positive(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").StatesDamaged)

				var folders []string
				for _, id := range c.Agents() { // as the alarm says
					require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String(), disk.ForeignFolder)))
					folders = append(folders, c.RecordOf(id))
				}
				require.False(t, c.Recorded(rig.Amid()).SetAside)
				require.Zero(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").StatesDamaged)
				for then, stay := range want {
					require.Equal(t, stay, c.Recorded(then))
					span := url.Values{"from": {then.Format(time.RFC3339Nano)}}
					periods := rig.Decoded[struct{ Feeders []archive.FeederHistory }](c, "GET", "/v1/history?"+span.Encode(), "").Feeders[0].Periods
					require.Equal(t, "normal", periods[0].Achieved, periods[0].Doubt)
					require.Contains(t, periods[0].Doubt, "earlier deployment")
					require.True(t, slices.ContainsFunc(periods, func(p query.Period) bool { return p.Achieved == "normal" && p.Doubt == "" }))
					if heir(node.Agent(0, 0)).Zone() == 0 {
						offline, err := query.Query(folders, node.Relay(0, 0), then)
						require.NoError(t, err)
						require.Equal(t, stay, offline)
					}
				}
				require.Equal(t, reply.NotRecorded, c.Call("GET", c.Relay+"/record?at="+url.QueryEscape(begun.Add(-time.Hour).Format(time.RFC3339)), "").Code)
			})
		})
	}
}

func TestARecordThatAnEarlierReleaseSetAsideIsTakenOutOfHarmsWay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		old := rig.Running(t, w)
		then := rig.Amid()
		c := reinstalled(old, func(id node.ID) node.ID { return id })
		for _, id := range c.Agents() {
			c.Stops[id]()
			foreign := filepath.Join(c.Data, id.String(), disk.ForeignFolder)
			require.NoError(t, os.Remove(foreign))
			require.NoError(t, os.Rename(filepath.Join(c.Data, id.String(), record.EarlierFolder), foreign))
			c.Start(id)
			time.Sleep(time.Second)
			require.NoError(t, os.RemoveAll(foreign))
		}
		time.Sleep(10 * time.Second)
		stay := c.Recorded(then)
		require.Equal(t, []any{old.Fastest()[0], "", true}, []any{stay.Group, stay.Doubt, stay.SetAside})
	})
}
