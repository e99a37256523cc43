package api_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Each API keeps on its disk the last 1,000 cancellings that the logs have forgotten. It repeats one to a feeder that comes
// back with the order, after a long outage or from a backup.
//
//reference:operations Standing orders
func TestACancellingOutlastsTheLogsMemoryAndARestartOfItsAPI(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, c.firstOnly())
		mend := c.without(c.agents()[:2]...)
		require.Equal(t, control.NotCertified, c.call("DELETE", redFlag, "").code)
		for i := range 20 {
			c.must("PUT", fmt.Sprint("/v1/orders/job-", i, longWait), `{"mode": "fast-trip", "zones": ["F2"]}`)
			c.must("DELETE", fmt.Sprint("/v1/orders/job-", i, longWait), "")
		}
		c.without(operator)()
		mend()
		c.await("normal", c.onLadders)
		require.Empty(t, c.standingOrders())
	})
}

// After a restore, an API repeats such a cancelling only once `lost-log` is released, since a later order may have been lost.
//
//reference:operations Standing orders
func TestARestoredOrderThatWasCancelledEndsOnceLostLogIsReleased(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, fastTrip)
		restore := c.archive()
		c.must("PUT", "/v1/orders/later?wait=30s", fastTrip)
		c.must("DELETE", redFlag, "")
		restore(func(id node.ID) bool { return id == operator })
		c.beginRestored()
		c.throughout(10*time.Second, "fast trip, which the lost order asked for", c.tripsFast)
		for _, zone := range c.plan.Zones {
			c.must("DELETE", "/v1/zones/"+url.PathEscape(zone.Name)+"/hold?wait=30s&id=lost-log", "")
		}
		c.await("normal", c.onLadders)
		c.await("the order's end", func() bool { return len(c.standingOrders()) == 0 })
	})
}

// **An API's `cancellings.json`** has a key `version`. One that cannot be read is kept as `cancellings.json.damaged`, and the
// API starts without it.
//
//reference:formats Stored
func TestAnAPIStartsThoughItsCancellingsAreDamaged(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		path := filepath.Join(c.data, operator.String(), "cancellings.json")
		for _, damaged := range []string{`{"version": 1, "cancell`, `{"version": 2}`} {
			c.must("PUT", redFlag, fastTrip)
			c.must("DELETE", redFlag, "")
			start := c.without(operator)
			written, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Regexp(t, `^{"version":1,"cancellings":{"\d+":{"repeats":0,"said":\d+,"by":"Ada","reason":"","at":\d+,"words":\[{"key":`, string(written))
			require.NoError(t, os.WriteFile(path, []byte(damaged), 0o600))
			start()
			kept, err := os.ReadFile(path + ".damaged")
			require.NoError(t, err)
			require.Equal(t, damaged, string(kept))
		}
	})
}

func TestAnAPIThatStopsWritesTheCancellingsThatItsDiskHadRefused(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		path := filepath.Join(c.data, operator.String(), "cancellings.json")
		require.NoError(t, os.MkdirAll(filepath.Join(path, "in-the-way"), 0o700))
		c.must("PUT", redFlag, fastTrip)
		c.must("DELETE", redFlag, "")
		time.Sleep(time.Second)
		require.NoError(t, os.RemoveAll(path))
		c.without(operator)
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(written), `"by":"Ada"`)
	})
}
