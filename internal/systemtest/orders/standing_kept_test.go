package orders_test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// Each API keeps on its disk the last 1,000 cancellings that the logs have forgotten. It repeats one to a feeder that comes
// back with the order, after a long outage or from a backup.
func TestACancellingOutlastsTheLogsMemoryAndARestartOfItsAPI(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, c.FirstOnly())
		mend := c.Without(c.Agents()[:2]...)
		require.Equal(t, reply.NotCertified, c.Call("DELETE", rig.RedFlag, "").Code)
		for i := range 20 {
			c.Must("PUT", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), `{"mode": "fast-trip", "zones": ["F2"]}`)
			c.Must("DELETE", fmt.Sprint("/v1/orders/job-", i, rig.LongWait), "")
		}
		c.Without(rig.Operator)()
		mend()
		c.Await("normal", c.OnLadders)
		require.Empty(t, c.StandingOrders())
	})
}

// After a restore, an API repeats such a cancelling only once `lost-log` is released, since a later order may have been lost.
func TestARestoredOrderThatWasCancelledEndsOnceLostLogIsReleased(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		restore := c.Archive()
		c.Must("PUT", "/v1/orders/later?wait=30s", rig.FastTrip)
		c.Must("DELETE", rig.RedFlag, "")
		restore(func(id node.ID) bool { return id == rig.Operator })
		c.BeginRestored()
		c.Throughout(10*time.Second, "fast trip, which the lost order asked for", c.TripsFast)
		for _, zone := range c.Plan.Zones {
			c.Must("DELETE", "/v1/zones/"+url.PathEscape(zone.Name)+"/hold?wait=30s&id=lost-log", "")
		}
		c.Await("normal", c.OnLadders)
		c.Await("the order's end", func() bool { return len(c.StandingOrders()) == 0 })
	})
}

// **An API's `cancellings.json`** has a key `version`. One that cannot be read is kept as `cancellings.json.damaged`, and the
// API starts without it.
func TestAnAPIStartsThoughItsCancellingsAreDamaged(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		path := filepath.Join(c.Data, rig.Operator.String(), "cancellings.json")
		for _, damaged := range []string{`{"version": 1, "cancell`, `{"version": 2}`} {
			c.Must("PUT", rig.RedFlag, rig.FastTrip)
			c.Must("DELETE", rig.RedFlag, "")
			start := c.Without(rig.Operator)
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
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		path := filepath.Join(c.Data, rig.Operator.String(), "cancellings.json")
		require.NoError(t, os.MkdirAll(filepath.Join(path, "in-the-way"), 0o700))
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		c.Must("DELETE", rig.RedFlag, "")
		time.Sleep(time.Second)
		require.NoError(t, os.RemoveAll(path))
		c.Without(rig.Operator)
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(written), `"by":"Ada"`)
	})
}
