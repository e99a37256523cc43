package api_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// **An API's `remarks.json`** has a key `version`. It keeps who has worked a switch, until each of its zones has recorded that.
//
//reference:formats Stored
func TestTheRecordNamesWhoWorkedASwitchThoughItsAPIStops(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := runningModes(t, network)
		leader := c.leader()
		heal := c.sever(network, operator, c.agents()...)
		c.must("DELETE", "/v1/transfers/"+c.switchOf(plan.Restoration)+longWait+"&by=Sam", "")
		c.without(operator)()
		time.Sleep(time.Minute)
		heal()
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.recordOf(leader), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte(`"by":"Sam"`)), "the record does not name Sam")
	})
}
