package api_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// says is true once the first element of a selector has a text.
func says(selector, text string) string {
	return fmt.Sprintf("document.querySelector(%q)?.textContent.includes(%q)", selector, text)
}

func fillIn(tab *pagetest.Tab, selector, text string) {
	tab.Reach(fmt.Sprintf("document.querySelector(%q)", selector))
	tab.Type(text)
}

// draft fills in some fields of a standing order, and asks for its preview.
func draft(tab *pagetest.Tab, fields map[string]string) {
	for name, text := range fields {
		fillIn(tab, "#give [name="+name+"]", text)
	}
	press(tab, "Preview…")
}

func onFourFeeders(t *testing.T, test func(*testing.T, *cluster, *pagetest.Tab)) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := deployedOn(t, w, fourFeeders, nil).run()
		c.operate(tab)
		test(t, c, tab)
	})
}

func TestGivingAndCancellingAStandingOrderInTheConsole(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		restore := c.without(node.Agent(2, 0), node.Agent(2, 1), node.Agent(2, 2))
		press(tab, "Standing orders")
		draft(tab, map[string]string{"order": "red-flag", "list": "Risk\tCircuit ID\nhigh\tF2\n\nhigh\tF3\nlow\tF99\nhigh\tF2\n"})
		tab.Await(says("dialog", "F99Left out") + " && " + says("dialog", "no leader answers") + " && " + says("#window", "from now until it is cancelled"))
		require.Empty(t, c.standingOrders(), "a preview orders nothing")
		sign(tab, "Ada", "<img src=x onerror=run=1>")
		tab.Await(outcome("failed", "F99") + " && " + says("#orders", "unmet in 1 of 2met in 1 of 2") + " && " + says("#orders table", "F3no leader answers"))
		order := c.standingOrders()[0]
		require.Equal(t, []any{"red-flag", "Ada", []string{"F2", "F3"}}, []any{order.ID, order.By, order.Zones})
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "reasons stay text")

		restore()
		tab.Await(says("#orders .good", "met in 2 of 2") + " && " + outcome("failed:not(.past)", "NOW: it is met in 2 feeders. It is NOT for F99"))

		tab.Eval(`location.hash = 'feeder=F3'`)
		tab.Await(says("#orders .good", "met here"))
		press(tab, "Cancel the order red-flag")
		tab.Await(says("dialog", "2 feeders: F2, F3"))
		fillIn(tab, "dialog [name=by]", "Bo")
		tab.Press("Enter")
		tab.Await(says("dialog", "This is the order of Ada, not yours"))
		require.Len(t, c.standingOrders(), 1)
		tab.Press("Space")
		press(tab, "End the order")
		tab.Await(outcome("done", "the order red-flag is cancelled") + " && !document.querySelector('#orders') && " + outcome("failed", "the order does NOT stand"))
		require.Equal(t, "normal", *decoded[control.Zone](c, "GET", "/v1/zones/F2", "").Mode)
	})
}

// A standing order's times are in the browser's time zone, which the preview names.
//
//reference:operations The console
func TestAnOrdersTimesAreInTheBrowsersZone(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		tab.InZone("America/Los_Angeles")
		press(tab, "Give a standing order")
		press(tab, "Preview…")
		tab.Await(says("#give", "Nothing is ordered: the list"))
		press(tab, "List every feeder that has the mode")
		for start, problem := range map[string]string{
			"soon": "the start: give a time such as", "00:00": "has passed today", "2090-03-12 02:30": "no such date or time",
			"2089-11-06 01:30": "comes twice", "2090-05-02 06:00": "until must come after at",
		} {
			draft(tab, map[string]string{"order": "may", "at": start, "until": "2090-05-01 20:00"})
			tab.Await(says("#give .verdict", problem) + " && !document.querySelector('dialog')")
		}
		draft(tab, map[string]string{"at": "2090-05-01 06:00"})
		tab.Await(says("#window", "from 2090-05-01 06:00:00 PDT until 2090-05-01 20:00:00 PDT"))
		sign(tab, "Ada", "wind")
		tab.Await(outcome("done", "stands from 2090-05-01 06:00:00 PDT until 2090-05-01 20:00:00 PDT") + " && " + says("#orders", "scheduled in 4 of 4"))
		require.False(t, c.tripsFast())

		c.open(tab, "#orders&token="+c.tokens[api.Read])
		tab.Await(shows("reading only") + " && " + says("#orders", "Given by Ada") + " && !document.querySelector('main button')")
	})
}

func TestAnOrderFromTheConsoleStartsAndEndsByItself(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		press(tab, "Standing orders")
		tab.Eval(fmt.Sprintf(`Date.now = () => %d`, time.Now().UnixMilli())) // the bubble has its own date
		draft(tab, map[string]string{"order": "brief", "list": "F2, F4", "at": "+1m", "until": "+100s"})
		sign(tab, "Ada", "wind")
		tab.Await(says("#orders", "scheduled in 2 of 2") + " && outcomes[0].detail")
		order := c.standingOrders()[0]
		time.Sleep(time.Until(order.At))
		tab.Await(outcome("done", "NOW: it is met in 2 feeders"))
		time.Sleep(time.Until(order.Until))
		tab.Await(outcome("done", outdated+": the order does NOT stand") + " && !document.querySelector('#orders')")
		require.Empty(t, c.standingOrders())
	})
}

func TestTheConsoleMarksAnOrderThatNoLogHas(t *testing.T) {
	onFourFeeders(t, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		for zone := range c.plan.Zones {
			c.without(node.Agent(zone, 0), node.Agent(zone, 1), node.Agent(zone, 2))
		}
		c.call("PUT", briefRedFlag, fastTrip)
		press(tab, "Standing orders")
		tab.Await(says("#orders", "in NO zone's log yet") + " && " + shows("No log can be read in 4 feeders"))
	})
}

func runningSideSteps(t testing.TB, w host.World) *cluster {
	return deployedOn(t, w, withSideSteps, nil).run()
}

func TestTheConsoleShowsAHeldUpFeederAsShortOfFastTrip(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningSideSteps(t, w)
		silent, aside := c.lastAwaited()
		relay := &c.plan.Zones[0].Relays[silent]
		restore := c.without(node.Relay(0, silent))
		c.call("PUT", briefRedFlag, c.firstOnly())
		c.await("the side step", func() bool { return c.groups()[0] == aside })
		c.operate(tab)
		short := fmt.Sprintf("is NOT in fast-trip, since %s is silent. %[1]s may still reclose.", relay.Name)
		tab.Await(says("#held-up", short) + " && " + says("#orders table", relay.Name) + " && " + says(".tile.alarm", "STALLED") + " && !" + says("#modes", "in fast-trip"))
		c.openFeeder(tab)
		tab.Await(shows(short) + " && " + shows("once no standing order asks") + " && " + says("#orders", "unmet here"))
		restore()
		tab.Await(says("#orders .good", "met here") + " && !" + shows("is NOT in fast-trip"))
	})
}

func TestAFeederThatHasOnlyStoppedReclosingIsNotInFastTrip(t *testing.T) {
	inConsole(t, runningSideSteps, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		relays := c.plan.Zones[0].Relays
		silent := slices.IndexFunc(relays, func(r plan.Relay) bool { return !r.Settings(r.Default()).Recloses() })
		c.without(node.Relay(0, silent))
		c.call("PUT", briefRedFlag, c.firstOnly())
		tab.Await(shows("It is NOT in fast-trip, since " + relays[silent].Name + " is silent. It has only stopped reclosing."))
	})
}

// If its API is lost, or hears no leader of any feeder on show, an open page links to the same view at the other APIs. Sign in
// there with the same token. Events and outcomes stay behind.
//
//reference:operations The console
func TestTheConsoleSaysWhereToGoWhenItsAPIIsLost(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningTwo(t, w, withModes)
		c.must("PUT", redFlag, fastTrip)
		c.open(tab, "#feeder=F2&token="+c.tokens[api.Operate])
		const link = `document.querySelector('#others a')`
		tab.Await(says("#orders .good", "met here") + " && !" + link)
		heal := c.network.cut(node.Operator(1))
		tab.Await(link + " && " + shows("no agent answers"))
		heal()
		tab.Await("!" + link)

		c.stops[node.Operator(1)]()
		tab.Await(link + " && " + shows("The API has not answered"))
		require.Equal(t, []any{c.urls[0] + "/#feeder=F2"}, tab.Eval(`[...document.querySelectorAll('#others a')].map(a => a.href)`))
		c.url = c.urls[0]
		c.open(tab, "#"+url.Values{"feeder": {"F2"}, "token": {c.tokens[api.Operate]}}.Encode())
		tab.Await(says("#orders .good", "met here"))
	})
}

// "Sites and transfers" asks for a transfer or an island, and returns it. It says which transfers the feeder can serve in fast
// trip, and why it declines the others.
//
//reference:operations The console
func TestARestorationOnAFireDayInTheConsole(t *testing.T) {
	inConsole(t, runningModes, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		c.switchesAreHome()
		c.must("PUT", redFlag, fastTrip)
		tab.Await(says("#fire-day", "can serve F2-to-F1") + " && " + says("#fire-day", "declines F1-to-F2: "))
		press(tab, "Ask for F2-to-F1")
		sign(tab, "Ada", "a pole is down")
		tab.Await(outcome("done", "its tie may close") + " && " + says("#modes", "F2-to-F1+fast-trip, NOT fast-trip") + " && " + says("#orders", "unmet here"))
		press(tab, "Return F2-to-F1")
		sign(tab, "Ada", "mended")
		tab.Await(says("#orders .good", "met here"))
	})
}
