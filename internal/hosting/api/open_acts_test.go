package api_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestTheRecordNamesWhoWorkedASwitchThoughItsAPIStops(t *testing.T) {
	const symptom = "the record does not name Sam"
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := runningModes(t, network)
		leader := c.leader()
		c.sever(network, operator, c.agents()...)
		c.must("DELETE", "/v1/transfers/"+c.switchOf(plan.Restoration)+longWait+"&by=Sam", "")
		c.stops[operator]()
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.recordOf(leader), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte(`"by":"Sam"`)), symptom)
	})
}
