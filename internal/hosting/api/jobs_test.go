package api_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Each job of the control room is done by keyboard alone, and meets a failure halfway.

func (c *cluster) operate(tab *pagetest.Tab) {
	c.open(tab, "#token="+c.tokens[api.Operate])
	tab.Await(shows("feeders live"))
}

func (c *cluster) openFeeder(tab *pagetest.Tab) {
	tab.Choose(`document.querySelector('.tile')`)
	tab.Await(`document.querySelector('#diagram')`)
}

func outcome(state, text string) string {
	return "[...document.querySelectorAll('.outcome." + state + "')].some(o => o.textContent.includes(" + strconv.Quote(text) + "))"
}

// "Mode", on a feeder's page, orders a mode and ticks off the moves wave by wave. An arrow in a relay's square points to the
// group that it has yet to reach.
//
//reference:operations The console
func TestOrderingAModeInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningModes(t, w)
		c.operate(tab)
		press(tab, "Order fast-trip")
		tab.Reach(`document.querySelector('dialog [value=F2]')`)
		tab.Press("Space")
		id, name := c.firstMover()
		c.stops[id]() // after the preview
		sign(tab, "Ada", markup)
		tab.Await(shows("1 stalled to fast-trip") + " && " + shows("1 in normal"))
		c.openFeeder(tab)
		tab.Await(shows("It waits for "+name+", which is silent: restore its link") + " && " + shows("last ordered by Ada") + ` && document.querySelector('.waves .alarm')`)
		tab.Await(outcome("failed", "NOT CONFIRMED: 0 of 1 feeders are in fast-trip"))
		c.start(id)
		tab.Await(c.drawn(c.inMode(plan.FastTrip)) + " && " + shows("the feeder is in fast-trip"))
		tab.Await(outcome("past", "NOT CONFIRMED at the time") + " && !" + outcome("failed", "waits for"))

		press(tab, "Order normal")
		tab.Await(`document.querySelector('dialog .waves .chip')`)
		tab.Press("Escape")
		tab.Await(`!document.querySelector('dialog')`)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())
		press(tab, "Order normal")
		sign(tab, "Ada", "the wind has dropped")
		tab.Await(outcome("done", "is in normal") + " && " + outcome("failed", "fast-trip") + " && " + c.drawn(c.fastest()))
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "reasons stay text")
	})
}

func TestARestorationInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningModes(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		tie := c.switchOf(plan.Restoration)
		thaw := c.freeze(c.moverOf(tie))
		press(tab, "Ask for "+tie)
		sign(tab, "Ada", "a fault at the head")
		tab.Await(shows("asked for, NOT permitted") + " && " + outcome("waiting", tie))
		c.stops[c.leader()]()
		thaw()
		tab.Await(outcome("done", "its tie may close") + " && " + c.drawn(c.inMode(tie)) + " && " + shows("(Ada: a fault at the head)"))
		press(tab, "Order fast-trip")
		tab.Await(`document.querySelector('dialog .alarm')`)
		sign(tab, "Ada", "wind")
		tab.Await(outcome("failed", "REFUSED"))
		press(tab, "Return "+tie)
		sign(tab, "Ada", "mended")
		tab.Await(outcome("done", "may close onto its own feeder") + " && " + c.drawn(c.fastest()))
	})
}

// "Holds" lists each hold. Releasing another person's takes a tick after a warning.
//
//reference:operations The console
func TestTwoPeoplesHoldsInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := running(t, w)
		feeder := c.plan.Zones[0].Name
		c.operate(tab)
		c.openFeeder(tab)
		c.must("PUT", c.zone+"/hold?by=Bo&reason=pole+12", "")
		press(tab, "Hold "+feeder)
		for _, id := range c.agents() {
			c.stops[id]()
		}
		sign(tab, markup, markup)
		tab.Await(outcome("failed", "NOT CONFIRMED"))
		for _, id := range c.agents() {
			c.start(id)
		}
		c.leader()
		c.awaitGroups(c.defaults()) // the new leader has then heard every relay
		press(tab, "Hold "+feeder)
		sign(tab, markup, markup)
		tab.Await(outcome("done", "certified") + " && " + shows("it is held by Bo, "+markup))
		press(tab, "Release the hold of "+markup+" on "+feeder)
		sign(tab, markup, "done")
		tab.Await(outcome("partly", "STILL HELD by Bo"))
		require.Equal(t, "Bo", decoded[control.Zone](c, "GET", c.zone, "").HoldList[0].By)
		require.Equal(t, c.defaults(), c.groups())
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
	})
}

func TestFindingARelayAndItsPastInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab, downloads := pagetest.NewTab(t), t.TempDir()
		tab.SaveDownloads(downloads)
		c := running(t, w)
		then := c.vouchedInstant()
		c.must("PUT", c.zone+"/hold?reason=%3D1%2B1", "")
		c.open(tab, "#token="+c.tokens[api.Read])
		tab.Reach(`document.querySelector('[type=search]')`)
		tab.Type("f1.r2")
		press(tab, "F1.R2 (relay)")
		tab.Await(`document.querySelector('#relays .chosen')?.textContent.includes('an operator holds it')`)

		ask := func(text string) {
			tab.Reach(`document.querySelector('#past input')`)
			tab.Type(text)
			tab.Press("Enter")
		}
		ask("5/1/2030 noon")
		tab.Await(shows("No answer: give a time such as"))
		ask(then.Format("2006-01-02 15:04:05.000000Z07:00"))
		tab.Await(shows("F1.R2 was on group 1,") + " && " + shows("signed by agents"))
		c.stops[c.leader()]()
		tab.Press("Enter")
		tab.Await(shows("could not be read"))

		press(tab, "Events as CSV")
		var text []byte
		tab.Until("the download", func() bool { // the browser first takes the name with an empty file
			if saved, _ := filepath.Glob(filepath.Join(downloads, "*.csv")); len(saved) > 0 {
				text, _ = os.ReadFile(saved[0])
			}
			return len(text) > 0
		})
		require.Contains(t, string(text), ",the feeder is held,,'=1+1,\n")
	})
}

func TestAnIslandAndItsExposureInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningModes(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		island := c.switchOf(plan.Island)
		thaw := c.freeze(c.moverOf(island))
		press(tab, "Ask for "+island)
		tab.Reach(`document.querySelector('dialog [name=already]')`)
		tab.Press("Space")
		sign(tab, "Ada", "it has formed by itself")
		tab.Await(outcome("partly", "an alarm stands"))
		tab.Await(shows(island+" is closed without its settings") + ` && document.querySelector('#sites .alarm')`)
		thaw()
		tab.Await(c.drawn(c.inMode(island)) + ` && !document.querySelector('#sites .alarm')`)

		thaw = c.freeze(c.moverOf(island))
		press(tab, "Return "+island)
		sign(tab, "Ada", "the grid is back")
		tab.Await(shows("no request stands; it counts as open, and must stay so") + " && " + outcome("waiting", island))
		require.Nil(t, tab.Eval(`document.querySelector('.outcome.waiting button')`), "its failure would then never be seen")
		c.stops[operator]()
		tab.Await(outcome("failed", "NOT CONFIRMED: the API did not answer"))
		thaw()
		c.await("normal", func() bool { return slices.Equal(c.groups(), c.fastest()) })
	})
}

func TestATransferInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := running(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		press(tab, "Ask for F1-to-F2")
		tab.Press("Enter")
		require.Equal(t, true, tab.Eval(`document.querySelector('dialog').open`), "an order needs a name")
		leader := c.leader()
		c.stops[leader]()
		sign(tab, "Ada", "work on the cable")
		tab.Await(outcome("done", "its tie may close") + " && " + shows("one more agent's restart would stop it"))
		c.start(leader)
		tab.Await("!" + shows("one more agent's restart would stop it"))
		press(tab, "Ask for F2-to-F1")
		sign(tab, "Bo", "")
		tab.Await(outcome("failed", "REFUSED: F2-to-F1 shares a feeder with F1-to-F2"))
		press(tab, "Return F1-to-F2")
		sign(tab, "Ada", "done")
		tab.Await(outcome("done", "withdrawn") + " && " + c.drawn(c.fastest()))
	})
}

func TestWhyARelayIsOnItsGroupInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := running(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		feeder := c.plan.Zones[0]
		pair := feeder.Pairs[slices.IndexFunc(feeder.Pairs, func(p plan.Pair) bool { return p.Ordered })]
		primary, backup := feeder.Relays[pair.Primary].Name, feeder.Relays[pair.Backup].Name
		because := func(text string) {
			tab.Await("document.querySelector('#relays .chosen .why')?.textContent.includes(" + strconv.Quote(text) + ")")
		}
		tab.Choose(fmt.Sprintf(`document.querySelectorAll('#relays a')[%d]`, pair.Backup))
		c.stops[node.Relay(0, pair.Primary)]()
		because("it must trail the default of " + primary)
		c.start(node.Relay(0, pair.Primary))
		press(tab, "Hold "+backup)
		sign(tab, "Ada", "testing it")
		because("it is held by Ada")
		c.turn(node.Relay(0, pair.Backup), fmt.Sprint("panel ", c.defaults()[pair.Backup]))
		tab.Await(shows("1 relay is in local control, so faults may find less than the margin"))
		c.turn(node.Relay(0, pair.Backup), "local off")
		press(tab, "Release the hold of Ada on "+backup)
		sign(tab, "Ada", "done")
		tab.Await(c.drawn(c.fastest()))
		press(tab, "Hold "+c.plan.Sites[0].Name)
		sign(tab, "Ada", "its meter is wrong")
		tab.Await(shows("it must allow for " + c.plan.Sites[0].Name + " (held)"))
	})
}

func TestPuttingBackARelayInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningModes(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		id, name := c.firstMover()
		c.turn(id, fmt.Sprint("panel ", c.inMode(plan.FastTrip)[id.Index()]))
		press(tab, "Put back "+name)
		sign(tab, "Ada", "the crew says that it has left")
		tab.Await(outcome("failed", "NOT PUT BACK"))
		c.turn(id, "local off")
		press(tab, "Put back "+name)
		sign(tab, "Ada", "now it has")
		tab.Await(outcome("done", "certified"))
		require.LessOrEqual(t, c.groups()[id.Index()], c.defaults()[id.Index()])
	})
}

// "Declare out", beside a stalled change, goes on without a bypassed relay. "Reinstate" is under "Relays".
//
//reference:operations The console
func TestDeclaringARelayOutInTheConsole(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := runningModes(t, w)
		c.operate(tab)
		c.openFeeder(tab)
		id, name := c.firstMover()
		c.stops[id]()
		press(tab, "Order fast-trip")
		sign(tab, "Ada", "wind")
		press(tab, "Declare out "+name)
		sign(tab, "Ada", "its bypass is closed")
		tab.Await(outcome("done", "the change goes on without it") + " && " + shows("the feeder is only partly in fast-trip: "+name+" is bypassed"))
		press(tab, "Reinstate "+name)
		sign(tab, "Ada", "mended")
		tab.Await(outcome("waiting", "Reinstate"))
		c.start(id)
		tab.Await(outcome("done", "its bypass may come off"))
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())
	})
}
