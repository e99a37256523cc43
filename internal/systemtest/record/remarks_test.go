package record_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// **An API's `remarks.json`** has a key `version`. It keeps who has worked a switch, until each of its zones has recorded that.
func TestTheRecordNamesWhoWorkedASwitchThoughItsAPIStops(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.RunningModes(t, network)
		leader := c.Leader()
		heal := c.Sever(network, rig.Operator, c.Agents()...)
		c.Must("DELETE", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+rig.LongWait+"&by=Sam", "")
		c.Without(rig.Operator)()
		time.Sleep(time.Minute)
		heal()
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.RecordOf(leader), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte(`"by":"Sam"`)), "the record does not name Sam")
	})
}

func TestAnAPIKeepsARemarkUntilASecondAgentHasIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.RunningModes(t, network)
		kept := func() bool {
			text, err := os.ReadFile(filepath.Join(c.Data, rig.Operator.String(), "remarks.json"))
			require.NoError(t, err)
			return bytes.Contains(text, []byte("Sam"))
		}
		leader := c.Leader()
		c.Must("DELETE", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+rig.LongWait+"&by=Sam", "")
		var heals []func()
		for _, id := range c.Agents() {
			if id != leader {
				heals = append(heals, c.LoseSignatures(network, id, leader)) // and so the copies
			}
		}
		time.Sleep(10 * time.Second)
		require.True(t, kept())
		for _, heal := range heals {
			heal()
		}
		c.Await("the remark to be dropped", func() bool { return !kept() })
	})
}
