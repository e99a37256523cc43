package room_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// restartTies restarts the node of every transfer, and returns their names.
func restartTies(c *rig.Cluster) (names []string) {
	for _, site := range c.Plan.Sites {
		if site.Transfer && !site.Island && site.Refused == "" {
			c.Restart(node.Site(site.Index))
			names = append(names, site.Name)
		}
	}
	time.Sleep(20 * time.Second)
	return names
}

func TestOneListGivesTheTiesTheirPositionsAfterARestart(t *testing.T) {
	for name, running := range map[string]func(testing.TB, host.World) *rig.Cluster{"restorations": rig.RunningModes, "transfers with no outage": rig.Running} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c, file := running(t, w), filepath.Join(t.TempDir(), "ties.csv")
				give := func(status int, text string, flags ...string) string {
					require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
					_, said := ctl(c, status, append([]string{"positions", file, "--wait", "15s"}, flags...)...)
					return said
				}
				awaited := func() []sites.Tie { return rig.Decoded[sites.Ties](c, "GET", "/v1/ties", "").Awaited }
				c.Must("PUT", rig.There+rig.LongWait, "")
				require.Empty(t, awaited())
				names := restartTies(c)
				require.Len(t, awaited(), len(names))
				table, _ := ctl(c, 0, "ties", "--csv")

				require.Contains(t, give(2, "tie,position\nF2-to-F1,home\nF1-to-F2,closed\n"), "ties.csv:3")
				require.Contains(t, give(2, table, "--home"), "is not at home")
				require.Len(t, awaited(), len(names), "a bad list gives nothing")
				require.Contains(t, give(2, "F1-to-F2\n", "--home"), "was last away", "an old list opens no tie")

				give(0, table)
				require.Empty(t, awaited())
				require.True(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Connected)
				give(0, table)
				c.Must("DELETE", rig.There+rig.LongWait, "")
				require.Contains(t, give(2, table), "knows another position")

				give(0, strings.Join(restartTies(c), "\n"), "--home")
				c.Must("PUT", rig.There+rig.LongWait, "")
			})
		})
	}
}

func TestAListMovesNoSwitchgear(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		g.Must("PUT", g.Path+rig.LongWait, "")
		require.Equal(t, reply.HasDevice, g.TurnedDown("PUT", g.Path+"/position", `{"position": "home"}`).Code)
		require.Equal(t, "away", g.Gear.Position())
	})
}
