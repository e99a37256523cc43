package clients_test

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// authors has the name in each event after one.
func authors(c *rig.Cluster, after int64) (names []string) {
	for _, e := range rig.Decoded[picture.Page](c, "GET", fmt.Sprint("/v1/events?limit=1000&after=", after), "").Events {
		if e.By != "" {
			names = append(names, e.By)
		}
	}
	return slices.Compact(names)
}

// everyOrder fills in each route that orders, for the first feeder.
func everyOrder(c *rig.Cluster) (orders [][3]string) {
	names := map[string]string{"zones": c.Plan.Zones[0].Name, "relays": c.Plan.Zones[0].Relays[0].Name, "orders": "red-flag"}
	for _, site := range c.Plan.Sites {
		if slices.Contains(site.Zones, 0) {
			names[site.Kind()+"s"] = site.Name
		}
	}
	for _, line := range rig.Routes() {
		if words := strings.Fields(line); words[2] == api.Operate.String() {
			kind, body := strings.Split(words[1], "/")[2], ""
			if strings.HasSuffix(line, "true") {
				body = c.FirstOnly()
			}
			orders = append(orders, [3]string{words[0], strings.NewReplacer("{name}", url.PathEscape(names[kind]), "{drill}", "fault").Replace(words[1]), body})
		}
	}
	require.Greater(c.T, len(orders), 20)
	return orders
}

// An order for a list, or its cancelling, needs every feeder on the list, and `--all` needs every feeder of the plan. One about
// a site or a switch needs every zone that this is on or reports to. Otherwise nothing is done, and `forbidden` names the
// feeders.
func TestNobodyActsUnderAnothersNameOrOutsideTheirZones(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		first, second := c.Plan.Zones[0].Name, c.Plan.Zones[1].Name
		ada, sue, rex := c.Hire("ada", users.Operator, "*"), c.Hire("sue", users.Supervisor, second), c.Hire("rex", users.Reader)
		ada.Must("PUT", "/v1/orders/red-flag"+rig.LongWait, `{"mode": "fast-trip"}`)
		before := c.Operator.API.Client.Events.Last()
		for _, o := range everyOrder(c) {
			rex.Forbids(o[0], o[1], o[2])
			require.Contains(t, ada.Forbids(o[0], o[1]+"?by=sue", o[2]), "cannot act as")
			if o[0] == "DELETE" && strings.HasPrefix(o[1], "/v1/orders/") {
				o[1] += "?anyones=true"
			}
			require.Contains(t, sue.Forbids(o[0], o[1], o[2]), "outside the zones of sue, to "+first)
		}
		for _, list := range []string{``, `, "zones": null`, `, "zones": []`, fmt.Sprintf(`, "ZONES": [%q, %q]`, second, first)} {
			sue.Forbids("PUT", "/v1/mode", `{"mode": "normal"`+list+`}`)
			sue.Forbids("PUT", "/v1/orders/mine", `{"mode": "normal"`+list+`}`)
		}
		sue.Forbids("PUT", "/v1/begin", `{"all": true}`)
		own := fmt.Sprintf(`"zones": [%q]`, second)
		require.EqualValues(t, "bad_request", sue.Call("PUT", "/v1/begin", `{"all": true, `+own+`}`).Code)
		require.EqualValues(t, "bad_request", sue.Call("PUT", "/v1/mode", fmt.Sprintf(`{"mode": "normal", "zones": [%q], %s}`, first, own)).Code)
		require.Equal(t, reply.AnothersOrder, sue.Call("PUT", "/v1/orders/red-flag", `{"mode": "normal", `+own+`}`).Code)

		ada.Forbids("PUT", "/v1/begin", `{`+own+`}`)
		ada.Forbids("PUT", "/v1/orders/waiver", `{"mode": "normal", "for_rollout": true, `+own+`}`)
		ada.Forbids("DELETE", c.Zone+"/hold?id=x&anyones=1", "")
		require.Empty(t, authors(c, before))
		require.True(t, c.TripsFast())

		sue.Must("PUT", "/v1/orders/mine"+rig.LongWait, `{"mode": "fast-trip", `+own+`}`)
		require.Equal(t, reply.AnothersOrder, ada.Call("DELETE", "/v1/orders/mine", "").Code)
		ada.Forbids("DELETE", "/v1/orders/mine?anyones=true", "")
		require.Len(t, rex.StandingOrders(), 2)
		c.Hire("sam", users.Supervisor, "F*").Must("DELETE", "/v1/orders/red-flag?anyones=true&wait=30s", "")
		require.True(t, c.OnLadders())
	})
}

// Whatever the person `ada` orders is by `user:ada`. A zone's log keeps no name for a beginning, a pass, a site's status or a
// switch's request. Those have it in an event, and in the API's log.
func TestTheRecordTakesTheNameFromTheToken(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		ada := c.Hire("ada", users.Supervisor, "*")
		tie := c.Plan.Sites[slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Kind() == "transfer" && len(s.Zones) > 0 })]
		for _, o := range [][3]string{
			{"PUT", "/v1/begin", `{"all": true}`}, {"PUT", c.Site + "/status", `{"connected": false}`}, {"DELETE", "/v1/transfers/" + tie.Name}, {"DELETE", c.Relay + "/pass"},
			{"PUT", c.Relay + "/hold"}, {"DELETE", c.Relay + "/hold?by=Ada"}, {"PUT", c.Zone + "/hold?id=line&by=user:ada"},
			{"PUT", "/v1/mode" + rig.LongWait, c.FirstOnly()}, {"PUT", "/v1/orders/red-flag" + rig.LongWait, c.FirstOnly()},
		} {
			before := c.Operator.API.Client.Events.Last()
			ada.Must(o[0], o[1], o[2])
			require.Equal(t, []string{"user:ada"}, authors(c, before), o)
		}
		for _, by := range []string{"ada", "user:ada"} {
			require.Equal(t, reply.AnothersHold, c.Call("DELETE", c.Zone+"/hold?id=line&by="+by, "").Code)
			require.Equal(t, reply.AnothersOrder, c.Call("DELETE", "/v1/orders/red-flag?by="+by, "").Code)
			require.Equal(t, "shared token: "+by, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold?by="+by, "").Hold.By)
		}
	})
}

// Each API refuses a removed person's token from its reload on, even if an older folder is put back. An open stream gets no
// further event, and is closed within 5 s. An order that the API had already taken runs to its end.
func TestARemovalTakesEffectAtEveryAPIAndEndsStreams(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.Utility)
		ada, bob := c.Hire("ada", users.Operator, "*"), c.Hire("bob", users.Operator, "*")
		list := filepath.Join(c.Folder, users.FileName)
		older, err := os.ReadFile(list)
		require.NoError(t, err)
		var streams []io.ReadCloser
		for _, address := range c.Urls {
			client, err := api.NewClient(address, ada.Tokens[api.Operate], "")
			require.NoError(t, err)
			stream, err := client.Do(context.Background(), "GET", "/v1/events/stream", nil)
			require.NoError(t, err)
			streams = append(streams, stream)
		}
		require.NoError(t, c.Deployment.Access().RemoveUser("ada"))
		require.NoError(t, os.WriteFile(list, older, 0o600)) // even so
		c.ReloadEveryAPI()
		bob.Must("PUT", c.Zone+"/hold", "")
		for i, stream := range streams {
			text, err := io.ReadAll(stream)
			require.NoError(t, err)
			require.NoError(t, stream.Close())
			require.NotContains(t, string(text), "bob")
			ada.URL = c.Urls[i]
			require.EqualValues(t, "unauthenticated", ada.Call("GET", "/v1/utility", "").Code)
		}
	})
}

func TestARestoreBringsBackNobodysToken(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		ada := c.Hire("ada", users.Operator, "F*")
		c.Archive()(func(node.ID) bool { return false })
		ada.URL = c.URL
		require.EqualValues(t, "unauthenticated", ada.Call("GET", "/v1/utility", "").Code)
		ada.Tokens[api.Operate] += "2"
		require.NoError(t, c.Deployment.Access().RenewUser("ada", users.HashOf(ada.Tokens[api.Operate])))
		c.ReloadEveryAPI()
		require.Len(t, rig.Decoded[api.Utility](ada, "GET", "/v1/utility", "").User.Zones, len(c.Plan.Zones))
	})
}

func TestTheConsoleTakesTheNameFromTheToken(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		own := c.Plan.Zones[1].Name
		c.Open(tab, "#feeder="+own+"&token="+c.Hire("ada", users.Operator, own).Tokens[api.Operate])
		tab.Await(rig.Shows("ada, operator"))
		rig.Press(tab, "Hold "+own)
		rig.Sign(tab, "Bob", "work on the line")
		tab.Await(`document.querySelector('#holds td + td')?.textContent === 'user:ada'`)
		tab.Eval(fmt.Sprintf(`location.hash = 'feeder=' + encodeURIComponent(%q)`, c.Plan.Zones[0].Name))
		tab.Await(rig.Says("h1", c.Plan.Zones[0].Name) + " && " + c.Drawn(c.Fastest()))
		require.EqualValues(t, 0, tab.Eval(`document.querySelectorAll('main button[aria-label^=Hold]').length`))
	})
}
