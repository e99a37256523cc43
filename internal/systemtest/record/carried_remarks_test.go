package record_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// timesNamed counts the lines in the records of a zone's leaders that name someone.
func timesNamed(c *rig.Cluster, zone int, name string) (lines int) {
	for _, agent := range node.Agents(c.Plan.Zones[zone]) {
		text, _ := os.ReadFile(filepath.Join(c.RecordOf(agent), time.Now().UTC().Format("2006-01-02.jsonl"))) // one that has not led has none
		lines += strings.Count(string(text), `"by":"`+name+`"`)
	}
	return lines
}

func TestTheRecordNamesWhoWorkedASwitchThoughItsAPINeverReturns(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.RunningModes(t, network)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration) + rig.LongWait
		c.Must("DELETE", tie+"&by=Ada", "")
		time.Sleep(5 * time.Second)
		c.Sever(network, rig.Operator, append(c.Agents(), node.Agents(c.Plan.Zones[1])...)...)
		c.Must("DELETE", tie+"&by=Sam&reason="+strings.Repeat("%3C", 200), "") // which takes more than one datagram
		c.Stops[rig.Operator]()
		time.Sleep(10 * time.Second)
		for zone := range c.Plan.Zones {
			require.Equal(t, 1, timesNamed(c, zone, "Sam"), "only the switch's node could tell of this")
			require.Equal(t, 1, timesNamed(c, zone, "Ada"), "both the node and the API have told of this")
		}
	})
}

func TestTheRecordNamesWhoWorkedASwitchThoughItsNodeRestartsToo(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.RunningModes(t, network)
		name := c.SwitchOf(plan.Restoration)
		tie, beside, agents := "/v1/transfers/"+name, c.NodeOfSwitch(name), append(c.Agents(), node.Agents(c.Plan.Zones[1])...)
		c.Must("DELETE", tie+rig.LongWait+"&by=Ada", "")
		time.Sleep(5 * time.Second)
		c.Sever(network, rig.Operator, agents...)
		heal := c.Sever(network, beside, agents...)
		c.Call("DELETE", tie+"?wait=1s&by=Sam&reason="+strings.Repeat("%3C", 200), "")
		c.Stops[rig.Operator]()
		start := c.Without(beside)
		heal()
		start()
		time.Sleep(10 * time.Second)
		for zone := range c.Plan.Zones {
			require.Equal(t, 1, timesNamed(c, zone, "Sam"), "only the disk of the switch's node had this")
			require.Equal(t, 1, timesNamed(c, zone, "Ada"))
		}
	})
}
