package record_test

import (
	"encoding/csv"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// exportedKinds lists the kinds of the rows of the first feeder's export of the two seconds around a time.
func exportedKinds(c *rig.Cluster, around time.Time) (kinds []string) {
	query := url.Values{"zone": {c.Plan.Zones[0].Name}, "around": {around.Format(time.RFC3339Nano)}, "span": {"1s"}}
	rows, err := csv.NewReader(strings.NewReader(string(c.Must("GET", "/v1/events.csv?"+query.Encode(), "")))).ReadAll()
	require.NoError(c.T, err)
	for _, row := range rows[1:] {
		kinds = append(kinds, row[2])
	}
	return kinds
}

func TestAnExportOfAnUnwatchedTimeSaysSo(t *testing.T) {
	for name, id := range map[string]node.ID{"the API": rig.Operator, "a relay": node.Relay(0, 0)} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				network := rig.NewNetwork(w)
				c := rig.Running(t, network).Alone()
				calm := rig.Amid()
				time.Sleep(10 * time.Second)
				heal := network.Cut(id)
				unwatched := rig.Amid()
				require.Contains(t, exportedKinds(c, unwatched), "gap")
				heal()
				time.Sleep(10 * time.Second)
				after := rig.Amid()
				require.Contains(t, exportedKinds(c, unwatched), "gap")
				require.Empty(t, exportedKinds(c, calm))
				require.Empty(t, exportedKinds(c, after))
			})
		})
	}
}

func TestSwitchesAreToldOnceThoughAnOrderWaited(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c, head := rig.Running(t, network).Alone(), node.Relay(0, 0)
		heal := network.Cut(rig.Operator)
		answered := make(chan rig.Answer)
		go func() { answered <- c.Call("DELETE", c.Zone+"/hold?wait=30s", "") }()
		mend := network.Cut(head)
		time.Sleep(6 * time.Second)
		mend()
		time.Sleep(6 * time.Second)
		c.Stops[head]()
		c.Start(head)
		time.Sleep(6 * time.Second)
		heal()
		require.Equal(t, http.StatusOK, (<-answered).Status)
		time.Sleep(2 * time.Second)
		told := map[string]bool{}
		for _, e := range c.Events("switched") {
			key := fmt.Sprint(e.Relay, " to ", *e.Group, " at ", e.At.Round(100*time.Millisecond))
			require.False(t, told[key], "%s is told twice", key)
			told[key] = true
		}
	})
}

func TestAnAgentThatItsLeaderDoesNotHearIsNoSpare(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network).Alone()
		follower := c.Agents()[(c.Leader().Index()+1)%3]
		heal := c.Sever(network, follower, slices.DeleteFunc(c.Agents(), func(id node.ID) bool { return id == follower })...)
		time.Sleep(5 * time.Second)
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.Equal(t, 2, zone.AgentsReady, "ready agents")
		require.Equal(t, "cut_off", zone.Agents[follower.Index()].Health)
		require.Contains(t, c.Notices(), "one more agent's restart would stop it")
		heal()
		time.Sleep(5 * time.Second)
		require.Equal(t, 3, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").AgentsReady)
	})
}

// An API logs `order` when one arrives, since it may take effect with no answer. It logs `request` with the address, name,
// reason, body and answer. That is at `INFO` for an order, `WARN` for a wrong token or origin, and `DEBUG` for a reading.
func TestAnOrderIsLoggedBeforeItsAnswer(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		defer func() { _ = log.Close() }()
		c.Logs = map[node.ID]slog.Handler{rig.Operator: slog.NewTextHandler(log, nil)}
		c.Start(rig.Operator)
		answered := make(chan rig.Answer)
		go func() { answered <- c.Call("PUT", c.Zone+"/hold?by=Ada&reason=crew", "") }()
		time.Sleep(time.Second)
		text, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		require.Equal(t, http.StatusGatewayTimeout, (<-answered).Status)
		require.Regexp(t, `msg=order .*method=PUT .* by=Ada reason=crew`, string(text))
	})
}

func TestARelayThatCannotHearIsShownAsSilent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c, head := rig.Running(t, network).Alone(), node.Relay(0, 0)
		c.Sever(network, head, c.Agents()...)
		network.Counting.Lock()
		network.Severed = slices.DeleteFunc(network.Severed, func(h rig.Hop) bool { return h.From == head })
		network.Counting.Unlock()
		time.Sleep(5 * time.Second)
		require.True(t, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Stale)
		require.Contains(t, c.Notices(), "1 relay is silent")
	})
}

func TestAnAgentThatCannotCatchUpIsNoSpare(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network).Alone()
		follower := c.Agents()[(c.Leader().Index()+1)%3]
		network.Narrow.Store(follower, true)
		c.Must("PUT", c.Zone+"/hold?reason="+strings.Repeat("x", 200), "")
		ready := func() (count int) {
			for range 10 {
				time.Sleep(time.Second / 2)
				count = rig.Decoded[describe.Zone](c, "GET", c.Zone, "").AgentsReady
			}
			return count
		}
		require.Equal(t, 2, ready(), "ready agents")
		network.Narrow.Clear()
		require.Equal(t, 3, ready())
	})
}
