package console_test

import (
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const outdated = "NO LONGER CURRENT"

// inConsole runs a test with the first feeder's page open.
func inConsole(t *testing.T, start func(testing.TB, host.World) *rig.Cluster, test func(*testing.T, *rig.Cluster, *pagetest.Tab)) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := start(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		test(t, c, tab)
	})
}

func transferRow(name, text string) string {
	return "[...document.querySelectorAll('#sites tr')].some(r => r.cells[0].textContent === '" + name + "' && r.cells[1].textContent === '" + text + "')"
}

func TestReleasingHoldsInTheConsole(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		feeder := c.Plan.Zones[0].Name
		release := "Release the hold of Ada on " + feeder
		for _, count := range []string{"1 operator's hold", "2 operators' holds"} {
			rig.Press(tab, "Hold "+feeder)
			rig.Sign(tab, "Ada", strings.Repeat("𠮷", 135))
			tab.Await(rig.Shows(count) + " && " + rig.Outcome("done", "certified"))
		}
		holds := c.HoldsOf(0)
		require.Equal(t, strings.Repeat("𠮷", 135), holds[0].Reason)

		// The dialog stays open while its hold is released, and another is placed.
		rig.Press(tab, release)
		c.Must("DELETE", c.Zone+"/hold?by=Ada&id="+holds[0].ID, "")
		c.Must("DELETE", c.Zone+"/hold?by=Ada&id="+holds[1].ID, "")
		c.Must("PUT", c.Zone+"/hold?by=Ada&reason=a+new+crew", "")
		rig.Sign(tab, "Ada", "done")
		tab.Await(rig.Outcome("partly", "released already") + " && " + rig.Outcome("partly", "STILL HELD by Ada: a new crew") + " && " + rig.Shows("1 operator's hold"))

		rig.Press(tab, release)
		tab.Reach(`document.querySelector('dialog [name=by]')`)
		tab.Type("Bo")
		tab.Press("Tab")
		tab.Type("she has gone home")
		tab.Press("Enter")
		tab.Press("Enter")
		tab.Await(`document.querySelector('dialog')?.textContent.includes('This is the hold of Ada, not yours')`)
		require.Len(t, c.HoldsOf(0), 1)
		tab.Press("Space")
		tab.Press("Enter")
		tab.Await(rig.Shows("the hold of Ada on the feeder is released (Bo: she has gone home)") + " && " + rig.Outcome("past", outdated) + " && !" + rig.Shows("STILL HELD"))

		c.Must("PUT", c.Site+"/hold", "")
		tab.Eval(`location.hash = ''`)
		tab.Await(rig.Shows("1holds"))
	})
}

func TestTheConsoleGivesTheAPIsWordsOnAMode(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		id, name := c.FirstMover()
		c.Stops[id]()
		rig.Press(tab, "Order fast-trip")
		rig.Sign(tab, "Ada", "wind")
		tab.Await(rig.Shows("It waits for " + name))
		c.Call("PUT", c.Zone+"/mode?wait=1s&by=Bo", rig.Normal)
		tab.Await(rig.Outcome("failed", "SUPERSEDED") + " && !" + rig.Shows("REFUSED"))

		rig.Press(tab, "Order fast-trip")
		rig.Sign(tab, "Ada", "more wind")
		rig.Press(tab, "Declare out "+name)
		rig.Sign(tab, "Ada", "its bypass is closed")
		tab.Await(rig.Outcome("partly", "only partly in fast-trip: "+name+" is bypassed") + " && " + rig.Shows("partial, NOT fast-trip"))
	})
}

func TestAPermitIsNotShownOnceItIsReturned(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		ask := func() {
			rig.Press(tab, "Ask for F1-to-F2")
			rig.Sign(tab, "Ada", "work on the cable")
		}
		ask()
		tab.Await(rig.Outcome("done", "its tie may close"))
		require.Regexp(t, `^\d\d:\d\d:\d\d$`, tab.Eval(`document.querySelector('.outcome time').textContent`))
		c.Must("DELETE", rig.There+"?by=Bo", "")
		tab.Await(rig.Outcome("past", outdated) + " && !" + rig.Shows("its tie may close"))

		// With no leader the zone cannot save the request, and the tie's promise runs out.
		for _, id := range c.Agents()[:2] {
			c.Stops[id]()
		}
		ask()
		tab.Await(rig.Outcome("done", "its tie may close") + " && " + transferRow("F1-to-F2", "permitted"))

		c.Stops[rig.Operator]()
		tab.Await(rig.Outcome("done", "NOT KNOWN TO BE CURRENT"))
		c.Start(rig.Operator)
		c.Operate(tab)
		tab.Choose(`document.querySelector('.tile')`)
		tab.Await(rig.Shows("epoch not known") + " && " + transferRow("F1-to-F2", "permitted") + ` && document.querySelector('#past option')`)
		rig.Press(tab, "Return F1-to-F2")
		rig.Sign(tab, "Ada", "done")
		c.Await("the return", func() bool { return !rig.Decoded[sites.Standing](c, "GET", rig.There, "").Connected })
	})
}

// An order that was still waiting when the page was reloaded is shown as `NOT KNOWN`.
func TestAReloadDoesNotHideAnOrderThatWaits(t *testing.T) {
	inConsole(t, rig.Running, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		rig.Press(tab, "Hold "+c.Plan.Zones[0].Name)
		rig.Sign(tab, "Ada", "pole 12")
		tab.Await(rig.Outcome("waiting", "Hold"))
		tab.Reload()
		tab.Await(rig.Outcome("failed", "Hold "+c.Plan.Zones[0].Name+": NOT KNOWN"))
	})
}

func TestAReinstatementsOutcomeFollowsItsRelay(t *testing.T) {
	inConsole(t, rig.RunningModes, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		id, name := c.FirstMover()
		c.Stops[id]()
		c.Call("PUT", c.Zone+"/mode?wait=1s", rig.FastTrip)
		time.Sleep(10 * time.Second)
		c.Must("PUT", "/v1/relays/"+url.PathEscape(name)+"/bypass"+rig.LongWait, "")
		rig.Press(tab, "Reinstate "+name)
		rig.Sign(tab, "Ada", "it is mended")
		tab.Await(rig.Outcome("failed", "ask again"))
		tab.Reload()
		tab.Await(rig.Outcome("failed", "NOT KNOWN TO BE CURRENT") + " && " + rig.Shows("ask again"))

		c.Start(id)
		rig.Press(tab, "Reinstate "+name)
		rig.Sign(tab, "Ada", "it is mended")
		tab.Await(rig.Outcome("done", "its bypass may come off"))
		c.Turn(id, "panel 1")
		tab.Await(rig.Outcome("past", outdated) + " && !" + rig.Shows("its bypass may come off"))
	})
}
