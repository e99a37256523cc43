package api_test

import (
	"encoding/csv"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// exportedKinds lists the kinds of the rows of the first feeder's export of the two seconds around a time.
func (c *cluster) exportedKinds(around time.Time) (kinds []string) {
	query := url.Values{"zone": {c.plan.Zones[0].Name}, "around": {around.Format(time.RFC3339Nano)}, "span": {"1s"}}
	rows, err := csv.NewReader(strings.NewReader(string(c.must("GET", "/v1/events.csv?"+query.Encode(), "")))).ReadAll()
	require.NoError(c.t, err)
	for _, row := range rows[1:] {
		kinds = append(kinds, row[2])
	}
	return kinds
}

func TestAnExportOfAnUnwatchedTimeSaysSo(t *testing.T) {
	for name, id := range map[string]node.ID{"the API": operator, "a relay": node.Relay(0, 0)} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				network := newNetwork(w)
				c := running(t, network).alone()
				calm := amid()
				time.Sleep(10 * time.Second)
				heal := network.cut(id)
				unwatched := amid()
				require.Contains(t, c.exportedKinds(unwatched), "gap")
				heal()
				time.Sleep(10 * time.Second)
				after := amid()
				require.Contains(t, c.exportedKinds(unwatched), "gap")
				require.Empty(t, c.exportedKinds(calm))
				require.Empty(t, c.exportedKinds(after))
			})
		})
	}
}

func TestSwitchesAreToldOnceThoughAnOrderWaited(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c, head := running(t, network).alone(), node.Relay(0, 0)
		heal := network.cut(operator)
		answered := make(chan answer)
		go func() { answered <- c.call("DELETE", c.zone+"/hold?wait=30s", "") }()
		mend := network.cut(head)
		time.Sleep(6 * time.Second)
		mend()
		time.Sleep(6 * time.Second)
		c.stops[head]()
		c.start(head)
		time.Sleep(6 * time.Second)
		heal()
		require.Equal(t, http.StatusOK, (<-answered).status)
		time.Sleep(2 * time.Second)
		told := map[string]bool{}
		for _, e := range c.events("switched") {
			key := fmt.Sprint(e.Relay, " to ", *e.Group, " at ", e.At.Round(100*time.Millisecond))
			require.False(t, told[key], "%s is told twice", key)
			told[key] = true
		}
	})
}

// sever cuts the links between one agent and the others, until the result is called.
func (c *cluster) sever(n *network, one node.ID, others ...node.ID) (heal func()) {
	address := func(id node.ID) string {
		at := netip.MustParseAddrPort(c.nodes[id].Node.Config.Listen)
		raw, err := host.NewAddress(at, at)
		require.NoError(c.t, err)
		return string(raw)
	}
	n.counting.Lock()
	defer n.counting.Unlock()
	for _, other := range others {
		n.severed = append(n.severed, hop{one, address(other)}, hop{other, address(one)})
	}
	return func() {
		n.counting.Lock()
		defer n.counting.Unlock()
		n.severed = nil
	}
}

func TestAnAgentThatItsLeaderDoesNotHearIsNoSpare(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network).alone()
		follower := c.agents()[(c.leader().Index()+1)%3]
		heal := c.sever(network, follower, slices.DeleteFunc(c.agents(), func(id node.ID) bool { return id == follower })...)
		time.Sleep(5 * time.Second)
		zone := decoded[control.Zone](c, "GET", c.zone, "")
		require.Equal(t, 2, zone.AgentsReady, "ready agents")
		require.Equal(t, "cut_off", zone.Agents[follower.Index()].Health)
		require.Contains(t, c.notices(), "one more agent's restart would stop it")
		heal()
		time.Sleep(5 * time.Second)
		require.Equal(t, 3, decoded[control.Zone](c, "GET", c.zone, "").AgentsReady)
	})
}

// An API logs `order` when one arrives, since it may take effect with no answer. It logs `request` with the address, name,
// reason, body and answer. That is at `INFO` for an order, `WARN` for a wrong token or origin, and `DEBUG` for a reading.
//
//reference:deployment Logs
func TestAnOrderIsLoggedBeforeItsAnswer(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		require.NoError(t, err)
		defer func() { _ = log.Close() }()
		c.logs = map[node.ID]slog.Handler{operator: slog.NewTextHandler(log, nil)}
		c.start(operator)
		answered := make(chan answer)
		go func() { answered <- c.call("PUT", c.zone+"/hold?by=Ada&reason=crew", "") }()
		time.Sleep(time.Second)
		text, err := os.ReadFile(log.Name())
		require.NoError(t, err)
		require.Equal(t, http.StatusGatewayTimeout, (<-answered).status)
		require.Regexp(t, `msg=order .*method=PUT .* by=Ada reason=crew`, string(text))
	})
}

func TestARelayThatCannotHearIsShownAsSilent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c, head := running(t, network).alone(), node.Relay(0, 0)
		c.sever(network, head, c.agents()...)
		network.counting.Lock()
		network.severed = slices.DeleteFunc(network.severed, func(h hop) bool { return h.from == head })
		network.counting.Unlock()
		time.Sleep(5 * time.Second)
		require.True(t, decoded[control.Relay](c, "GET", c.relay, "").Stale)
		require.Contains(t, c.notices(), "1 relay is silent")
	})
}

func TestAnAgentThatCannotCatchUpIsNoSpare(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network).alone()
		follower := c.agents()[(c.leader().Index()+1)%3]
		network.narrow.Store(follower, true)
		c.must("PUT", c.zone+"/hold?reason="+strings.Repeat("x", 200), "")
		ready := func() (count int) {
			for range 10 {
				time.Sleep(time.Second / 2)
				count = decoded[control.Zone](c, "GET", c.zone, "").AgentsReady
			}
			return count
		}
		require.Equal(t, 2, ready(), "ready agents")
		network.narrow.Clear()
		require.Equal(t, 3, ready())
	})
}
