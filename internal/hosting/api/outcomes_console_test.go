package api_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
)

const outdated = "NO LONGER CURRENT"

// inConsole runs a test with the first feeder's page open.
func inConsole(t *testing.T, start func(testing.TB, host.World) *cluster, test func(*testing.T, *cluster, *pagetest.Tab)) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := start(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		test(t, c, tab)
	})
}

func transferRow(name, text string) string {
	return "[...document.querySelectorAll('#sites tr')].some(r => r.cells[0].textContent === '" + name + "' && r.cells[1].textContent === '" + text + "')"
}

func TestReleasingHoldsInTheConsole(t *testing.T) {
	inConsole(t, running, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		feeder := c.plan.Zones[0].Name
		release := "Release the hold of Ada on " + feeder
		for _, count := range []string{"1 operator's hold", "2 operators' holds"} {
			press(tab, "Hold "+feeder)
			sign(tab, "Ada", strings.Repeat("𠮷", 135))
			tab.Await(shows(count) + " && " + outcome("done", "certified"))
		}
		holds := c.holdsOf(0)
		require.Equal(t, strings.Repeat("𠮷", 135), holds[0].Reason)

		// The dialog stays open while its hold is released, and another is placed.
		press(tab, release)
		c.must("DELETE", c.zone+"/hold?by=Ada&id="+holds[0].ID, "")
		c.must("DELETE", c.zone+"/hold?by=Ada&id="+holds[1].ID, "")
		c.must("PUT", c.zone+"/hold?by=Ada&reason=a+new+crew", "")
		sign(tab, "Ada", "done")
		tab.Await(outcome("partly", "released already") + " && " + outcome("partly", "STILL HELD by Ada: a new crew") + " && " + shows("1 operator's hold"))

		press(tab, release)
		tab.Reach(`document.querySelector('dialog [name=by]')`)
		tab.Type("Bo")
		tab.Press("Tab")
		tab.Type("she has gone home")
		tab.Press("Enter")
		tab.Press("Enter")
		tab.Await(`document.querySelector('dialog')?.textContent.includes('This is the hold of Ada, not yours')`)
		require.Len(t, c.holdsOf(0), 1)
		tab.Press("Space")
		tab.Press("Enter")
		tab.Await(shows("the hold of Ada on the feeder is released (Bo: she has gone home)") + " && " + outcome("past", outdated) + " && !" + shows("STILL HELD"))

		c.must("PUT", c.site+"/hold", "")
		tab.Eval(`location.hash = ''`)
		tab.Await(shows("1holds"))
	})
}

func TestTheConsoleGivesTheAPIsWordsOnAMode(t *testing.T) {
	inConsole(t, runningModes, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		id, name := c.firstMover()
		c.stops[id]()
		press(tab, "Order fast-trip")
		sign(tab, "Ada", "wind")
		tab.Await(shows("It waits for " + name))
		c.call("PUT", c.zone+"/mode?wait=1s&by=Bo", normal)
		tab.Await(outcome("failed", "SUPERSEDED") + " && !" + shows("REFUSED"))

		press(tab, "Order fast-trip")
		sign(tab, "Ada", "more wind")
		press(tab, "Declare out "+name)
		sign(tab, "Ada", "its bypass is closed")
		tab.Await(outcome("partly", "only partly in fast-trip: "+name+" is bypassed") + " && " + shows("partial, NOT fast-trip"))
	})
}

func TestAPermitIsNotShownOnceItIsReturned(t *testing.T) {
	inConsole(t, running, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		ask := func() {
			press(tab, "Ask for F1-to-F2")
			sign(tab, "Ada", "work on the cable")
		}
		ask()
		tab.Await(outcome("done", "its tie may close"))
		require.Regexp(t, `^\d\d:\d\d:\d\d$`, tab.Eval(`document.querySelector('.outcome time').textContent`))
		c.must("DELETE", there+"?by=Bo", "")
		tab.Await(outcome("past", outdated) + " && !" + shows("its tie may close"))

		// With no leader the zone cannot save the request, and the tie's promise runs out.
		for _, id := range c.agents()[:2] {
			c.stops[id]()
		}
		ask()
		tab.Await(outcome("done", "its tie may close") + " && " + transferRow("F1-to-F2", "permitted"))

		c.stops[operator]()
		tab.Await(outcome("done", "NOT KNOWN TO BE CURRENT"))
		c.start(operator)
		c.operate(tab)
		tab.Choose(`document.querySelector('.tile')`)
		tab.Await(shows("epoch not known") + " && " + transferRow("F1-to-F2", "permitted") + ` && document.querySelector('#past option')`)
		press(tab, "Return F1-to-F2")
		sign(tab, "Ada", "done")
		c.await("the return", func() bool { return !decoded[control.Standing](c, "GET", there, "").Connected })
	})
}

// An order that was still waiting when the page was reloaded is shown as `NOT KNOWN`.
//
//reference:operations The console
func TestAReloadDoesNotHideAnOrderThatWaits(t *testing.T) {
	inConsole(t, running, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		for _, id := range c.agents() {
			c.stops[id]()
		}
		press(tab, "Hold "+c.plan.Zones[0].Name)
		sign(tab, "Ada", "pole 12")
		tab.Await(outcome("waiting", "Hold"))
		tab.Reload()
		tab.Await(outcome("failed", "Hold "+c.plan.Zones[0].Name+": NOT KNOWN"))
	})
}

func TestAReinstatementsOutcomeFollowsItsRelay(t *testing.T) {
	inConsole(t, runningModes, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		id, name := c.firstMover()
		c.stops[id]()
		c.call("PUT", c.zone+"/mode?wait=1s", fastTrip)
		time.Sleep(10 * time.Second)
		c.must("PUT", "/v1/relays/"+url.PathEscape(name)+"/bypass"+longWait, "")
		press(tab, "Reinstate "+name)
		sign(tab, "Ada", "it is mended")
		tab.Await(outcome("failed", "ask again"))
		tab.Reload()
		tab.Await(outcome("failed", "NOT KNOWN TO BE CURRENT") + " && " + shows("ask again"))

		c.start(id)
		press(tab, "Reinstate "+name)
		sign(tab, "Ada", "it is mended")
		tab.Await(outcome("done", "its bypass may come off"))
		c.turn(id, "panel 1")
		tab.Await(outcome("past", outdated) + " && !" + shows("its bypass may come off"))
	})
}
