package api_test

import (
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// reinstalled stops the cluster, and runs a new deployment on its agents' disks. heir says whose each one becomes.
func (c *cluster) reinstalled(heir func(node.ID) node.ID) *cluster {
	for _, stop := range c.stops {
		stop()
	}
	next := deployed(c.t, c.world, nil)
	for id := range c.files {
		if id.Role() == node.RoleAgent {
			require.NoError(c.t, os.Rename(filepath.Join(c.data, id.String()), filepath.Join(next.data, heir(id).String())))
		}
	}
	for id := range next.files {
		next.start(id)
	}
	next.must("PUT", "/v1/begin?wait=30s", `{"all": true}`)
	return next
}

// A fresh install moves the old record into a folder under `earlier`, where it is neither pruned nor copied, so back it up. A
// search goes on there by the relay's name, and its answer has `set_aside`. A history goes by the feeder's name, and has a
// `doubt`, since only that record names the old keys. A rehearsal's record is read too, so move that off the machine.
//
//reference:record Earlier versions and deployments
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
			inBubble(t, func(t *testing.T, w host.World) {
				c, begun := running(t, w), time.Now()
				c.must("PUT", c.zone+"/hold?by=crew", "")
				want := map[time.Time]record.Stay{}
				for range 2 {
					then := amid()
					stay := c.recorded(then)
					require.Equal(t, []any{"", true}, []any{stay.Doubt, stay.Held})
					stay.SetAside = true
					want[then] = stay
					c = c.reinstalled(heir)
				}
				require.Positive(t, decoded[control.Zone](c, "GET", c.zone, "").StatesDamaged)

				var folders []string
				for _, id := range c.agents() { // as the alarm says
					require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String(), disk.ForeignFolder)))
					folders = append(folders, c.recordOf(id))
				}
				require.False(t, c.recorded(amid()).SetAside)
				require.Zero(t, decoded[control.Zone](c, "GET", c.zone, "").StatesDamaged)
				for then, stay := range want {
					require.Equal(t, stay, c.recorded(then))
					span := url.Values{"from": {then.Format(time.RFC3339Nano)}}
					periods := decoded[struct{ Feeders []control.FeederHistory }](c, "GET", "/v1/history?"+span.Encode(), "").Feeders[0].Periods
					require.Equal(t, "normal", periods[0].Achieved, periods[0].Doubt)
					require.Contains(t, periods[0].Doubt, "earlier deployment")
					require.True(t, slices.ContainsFunc(periods, func(p record.Period) bool { return p.Achieved == "normal" && p.Doubt == "" }))
					if heir(node.Agent(0, 0)).Zone() == 0 {
						offline, err := record.Query(folders, node.Relay(0, 0), then)
						require.NoError(t, err)
						require.Equal(t, stay, offline)
					}
				}
				require.Equal(t, control.NotRecorded, c.call("GET", c.relay+"/record?at="+url.QueryEscape(begun.Add(-time.Hour).Format(time.RFC3339)), "").code)
			})
		})
	}
}

func TestARecordThatAnEarlierReleaseSetAsideIsTakenOutOfHarmsWay(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		old := running(t, w)
		then := amid()
		c := old.reinstalled(func(id node.ID) node.ID { return id })
		for _, id := range c.agents() {
			c.stops[id]()
			foreign := filepath.Join(c.data, id.String(), disk.ForeignFolder)
			require.NoError(t, os.Remove(foreign))
			require.NoError(t, os.Rename(filepath.Join(c.data, id.String(), record.EarlierFolder), foreign))
			c.start(id)
			time.Sleep(time.Second)
			require.NoError(t, os.RemoveAll(foreign))
		}
		time.Sleep(10 * time.Second)
		stay := c.recorded(then)
		require.Equal(t, []any{old.fastest()[0], "", true}, []any{stay.Group, stay.Doubt, stay.SetAside})
	})
}
