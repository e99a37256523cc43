package api_test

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
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// hire adds a person, and returns the cluster as their token reaches it.
func (c *cluster) hire(name string, role users.Role, zones ...string) *cluster {
	token := strings.TrimSpace(string(api.NewToken()))
	require.NoError(c.t, c.deployment.AddUser(users.User{Name: name, Role: role, Zones: zones, Token: users.HashOf(token)}))
	c.reloadEveryAPI()
	return &cluster{t: c.t, url: c.url, http: c.http, tokens: map[api.Access]string{api.Operate: token}}
}

func (c *cluster) reloadEveryAPI() {
	for _, id := range c.deployment.APIs() {
		require.NoError(c.t, c.nodes[id].Reload(id))
		c.freeze(id)() // its loop has then taken the reload up
	}
}

func (c *cluster) forbids(method, path, body string) string {
	c.t.Helper()
	refusal := c.turnedDown(method, path, body)
	require.EqualValues(c.t, "forbidden", refusal.Code, "%s %s %s: %s", method, path, body, refusal.Message)
	return refusal.Message
}

// authors has the name in each event after one.
func (c *cluster) authors(after int64) (names []string) {
	for _, e := range decoded[control.Page](c, "GET", fmt.Sprint("/v1/events?limit=1000&after=", after), "").Events {
		if e.By != "" {
			names = append(names, e.By)
		}
	}
	return slices.Compact(names)
}

// everyOrder fills in each route that orders, for the first feeder.
func (c *cluster) everyOrder() (orders [][3]string) {
	names := map[string]string{"zones": c.plan.Zones[0].Name, "relays": c.plan.Zones[0].Relays[0].Name, "orders": "red-flag"}
	for _, site := range c.plan.Sites {
		if slices.Contains(site.Zones, 0) {
			names[site.Kind()+"s"] = site.Name
		}
	}
	for _, line := range api.Routes() {
		if words := strings.Fields(line); words[2] == api.Operate.String() {
			kind, body := strings.Split(words[1], "/")[2], ""
			if strings.HasSuffix(line, "true") {
				body = c.firstOnly()
			}
			orders = append(orders, [3]string{words[0], strings.NewReplacer("{name}", url.PathEscape(names[kind]), "{drill}", "fault").Replace(words[1]), body})
		}
	}
	require.Greater(c.t, len(orders), 20)
	return orders
}

// An order for a list, or its cancelling, needs every feeder on the list, and `--all` needs every feeder of the plan. One about
// a site or a switch needs every zone that this is on or reports to. Otherwise nothing is done, and `forbidden` names the
// feeders.
//
//reference:security Tokens
func TestNobodyActsUnderAnothersNameOrOutsideTheirZones(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		first, second := c.plan.Zones[0].Name, c.plan.Zones[1].Name
		ada, sue, rex := c.hire("ada", users.Operator, "*"), c.hire("sue", users.Supervisor, second), c.hire("rex", users.Reader)
		ada.must("PUT", "/v1/orders/red-flag"+longWait, `{"mode": "fast-trip"}`)
		before := c.operator.API.Client.Events.Last()
		for _, o := range c.everyOrder() {
			rex.forbids(o[0], o[1], o[2])
			require.Contains(t, ada.forbids(o[0], o[1]+"?by=sue", o[2]), "cannot act as")
			if o[0] == "DELETE" && strings.HasPrefix(o[1], "/v1/orders/") {
				o[1] += "?anyones=true"
			}
			require.Contains(t, sue.forbids(o[0], o[1], o[2]), "outside the zones of sue, to "+first)
		}
		for _, list := range []string{``, `, "zones": null`, `, "zones": []`, fmt.Sprintf(`, "ZONES": [%q, %q]`, second, first)} {
			sue.forbids("PUT", "/v1/mode", `{"mode": "normal"`+list+`}`)
			sue.forbids("PUT", "/v1/orders/mine", `{"mode": "normal"`+list+`}`)
		}
		sue.forbids("PUT", "/v1/begin", `{"all": true}`)
		own := fmt.Sprintf(`"zones": [%q]`, second)
		require.EqualValues(t, "bad_request", sue.call("PUT", "/v1/begin", `{"all": true, `+own+`}`).code)
		require.EqualValues(t, "bad_request", sue.call("PUT", "/v1/mode", fmt.Sprintf(`{"mode": "normal", "zones": [%q], %s}`, first, own)).code)
		require.Equal(t, control.AnothersOrder, sue.call("PUT", "/v1/orders/red-flag", `{"mode": "normal", `+own+`}`).code)

		ada.forbids("PUT", "/v1/begin", `{`+own+`}`)
		ada.forbids("PUT", "/v1/orders/waiver", `{"mode": "normal", "for_rollout": true, `+own+`}`)
		ada.forbids("DELETE", c.zone+"/hold?id=x&anyones=1", "")
		require.Empty(t, c.authors(before))
		require.True(t, c.tripsFast())

		sue.must("PUT", "/v1/orders/mine"+longWait, `{"mode": "fast-trip", `+own+`}`)
		require.Equal(t, control.AnothersOrder, ada.call("DELETE", "/v1/orders/mine", "").code)
		ada.forbids("DELETE", "/v1/orders/mine?anyones=true", "")
		require.Len(t, rex.standingOrders(), 2)
		c.hire("sam", users.Supervisor, "F*").must("DELETE", "/v1/orders/red-flag?anyones=true&wait=30s", "")
		require.True(t, c.onLadders())
	})
}

// Whatever the person `ada` orders is by `user:ada`. A zone's log keeps no name for a beginning, a pass, a site's status or a
// switch's request. Those have it in an event, and in the API's log.
//
//reference:security Tokens
func TestTheRecordTakesTheNameFromTheToken(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		ada := c.hire("ada", users.Supervisor, "*")
		tie := c.plan.Sites[slices.IndexFunc(c.plan.Sites, func(s plan.Site) bool { return s.Kind() == "transfer" && len(s.Zones) > 0 })]
		for _, o := range [][3]string{
			{"PUT", "/v1/begin", `{"all": true}`}, {"PUT", c.site + "/status", `{"connected": false}`}, {"DELETE", "/v1/transfers/" + tie.Name}, {"DELETE", c.relay + "/pass"},
			{"PUT", c.relay + "/hold"}, {"DELETE", c.relay + "/hold?by=Ada"}, {"PUT", c.zone + "/hold?id=line&by=user:ada"},
			{"PUT", "/v1/mode" + longWait, c.firstOnly()}, {"PUT", "/v1/orders/red-flag" + longWait, c.firstOnly()},
		} {
			before := c.operator.API.Client.Events.Last()
			ada.must(o[0], o[1], o[2])
			require.Equal(t, []string{"user:ada"}, c.authors(before), o)
		}
		for _, by := range []string{"ada", "user:ada"} {
			require.Equal(t, control.AnothersHold, c.call("DELETE", c.zone+"/hold?id=line&by="+by, "").code)
			require.Equal(t, control.AnothersOrder, c.call("DELETE", "/v1/orders/red-flag?by="+by, "").code)
			require.Equal(t, "shared token: "+by, decoded[control.Holding](c, "PUT", c.zone+"/hold?by="+by, "").Hold.By)
		}
	})
}

// Each API refuses a removed person's token from its reload on, even if an older folder is put back. An open stream gets no
// further event, and is closed within 5 s. An order that the API had already taken runs to its end.
//
//reference:security Tokens
func TestARemovalTakesEffectAtEveryAPIAndEndsStreams(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, utility)
		ada, bob := c.hire("ada", users.Operator, "*"), c.hire("bob", users.Operator, "*")
		list := filepath.Join(c.folder, users.FileName)
		older, err := os.ReadFile(list)
		require.NoError(t, err)
		var streams []io.ReadCloser
		for _, address := range c.urls {
			client, err := api.NewClient(address, ada.tokens[api.Operate], "")
			require.NoError(t, err)
			stream, err := client.Do(context.Background(), "GET", "/v1/events/stream", nil)
			require.NoError(t, err)
			streams = append(streams, stream)
		}
		require.NoError(t, c.deployment.RemoveUser("ada"))
		require.NoError(t, os.WriteFile(list, older, 0o600)) // even so
		c.reloadEveryAPI()
		bob.must("PUT", c.zone+"/hold", "")
		for i, stream := range streams {
			text, err := io.ReadAll(stream)
			require.NoError(t, err)
			require.NoError(t, stream.Close())
			require.NotContains(t, string(text), "bob")
			ada.url = c.urls[i]
			require.EqualValues(t, "unauthenticated", ada.call("GET", "/v1/utility", "").code)
		}
	})
}

func TestARestoreBringsBackNobodysToken(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		ada := c.hire("ada", users.Operator, "F*")
		c.archive()(func(node.ID) bool { return false })
		ada.url = c.url
		require.EqualValues(t, "unauthenticated", ada.call("GET", "/v1/utility", "").code)
		ada.tokens[api.Operate] += "2"
		require.NoError(t, c.deployment.RenewUser("ada", users.HashOf(ada.tokens[api.Operate])))
		c.reloadEveryAPI()
		require.Len(t, decoded[api.Utility](ada, "GET", "/v1/utility", "").User.Zones, len(c.plan.Zones))
	})
}

func TestTheConsoleTakesTheNameFromTheToken(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := running(t, w)
		own := c.plan.Zones[1].Name
		c.open(tab, "#feeder="+own+"&token="+c.hire("ada", users.Operator, own).tokens[api.Operate])
		tab.Await(shows("ada, operator"))
		press(tab, "Hold "+own)
		sign(tab, "Bob", "work on the line")
		tab.Await(`document.querySelector('#holds td + td')?.textContent === 'user:ada'`)
		tab.Eval(fmt.Sprintf(`location.hash = 'feeder=' + encodeURIComponent(%q)`, c.plan.Zones[0].Name))
		tab.Await(says("h1", c.plan.Zones[0].Name) + " && " + c.drawn(c.fastest()))
		require.EqualValues(t, 0, tab.Eval(`document.querySelectorAll('main button[aria-label^=Hold]').length`))
	})
}
