package console_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// "Mode", on a feeder's page, orders a mode and ticks off the moves wave by wave. An arrow in a relay's square points to the
// group that it has yet to reach.
func TestOrderingAModeInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		c.Operate(tab)
		rig.Press(tab, "Order fast-trip")
		tab.Reach(`document.querySelector('dialog [value=F2]')`)
		tab.Press("Space")
		id, name := c.FirstMover()
		c.Stops[id]() // after the preview
		rig.Sign(tab, "Ada", rig.Markup)
		tab.Await(rig.Shows("1 stalled to fast-trip") + " && " + rig.Shows("1 in normal"))
		c.OpenFeeder(tab)
		tab.Await(rig.Shows("It waits for "+name+", which is silent: restore its link") + " && " + rig.Shows("last ordered by Ada") + ` && document.querySelector('.waves .alarm')`)
		tab.Await(rig.Outcome("failed", "NOT CONFIRMED: 0 of 1 feeders are in fast-trip"))
		c.Start(id)
		tab.Await(c.Drawn(c.InMode(plan.FastTrip)) + " && " + rig.Shows("the feeder is in fast-trip"))
		tab.Await(rig.Outcome("past", "NOT CONFIRMED at the time") + " && !" + rig.Outcome("failed", "waits for"))

		rig.Press(tab, "Order normal")
		tab.Await(`document.querySelector('dialog .waves .chip')`)
		tab.Press("Escape")
		tab.Await(`!document.querySelector('dialog')`)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		rig.Press(tab, "Order normal")
		rig.Sign(tab, "Ada", "the wind has dropped")
		tab.Await(rig.Outcome("done", "is in normal") + " && " + rig.Outcome("failed", "fast-trip") + " && " + c.Drawn(c.Fastest()))
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "reasons stay text")
	})
}

func TestARestorationInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		tie := c.SwitchOf(plan.Restoration)
		thaw := c.Freeze(c.MoverOf(tie))
		rig.Press(tab, "Ask for "+tie)
		rig.Sign(tab, "Ada", "a fault at the head")
		tab.Await(rig.Shows("asked for, NOT permitted") + " && " + rig.Outcome("waiting", tie))
		c.Stops[c.Leader()]()
		thaw()
		tab.Await(rig.Outcome("done", "its tie may close") + " && " + c.Drawn(c.InMode(tie)) + " && " + rig.Shows("(Ada: a fault at the head)"))
		rig.Press(tab, "Order fast-trip")
		tab.Await(`document.querySelector('dialog .alarm')`)
		rig.Sign(tab, "Ada", "wind")
		tab.Await(rig.Outcome("failed", "REFUSED"))
		rig.Press(tab, "Return "+tie)
		rig.Sign(tab, "Ada", "mended")
		tab.Await(rig.Outcome("done", "may close onto its own feeder") + " && " + c.Drawn(c.Fastest()))
	})
}

// "Holds" lists each hold. Releasing another person's takes a tick after a warning.
func TestTwoPeoplesHoldsInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		feeder := c.Plan.Zones[0].Name
		c.Operate(tab)
		c.OpenFeeder(tab)
		c.Must("PUT", c.Zone+"/hold?by=Bo&reason=pole+12", "")
		rig.Press(tab, "Hold "+feeder)
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		rig.Sign(tab, rig.Markup, rig.Markup)
		tab.Await(rig.Outcome("failed", "NOT CONFIRMED"))
		for _, id := range c.Agents() {
			c.Start(id)
		}
		c.Leader()
		c.AwaitGroups(c.Defaults()) // the new leader has then heard every relay
		rig.Press(tab, "Hold "+feeder)
		rig.Sign(tab, rig.Markup, rig.Markup)
		tab.Await(rig.Outcome("done", "certified") + " && " + rig.Shows("it is held by Bo, "+rig.Markup))
		rig.Press(tab, "Release the hold of "+rig.Markup+" on "+feeder)
		rig.Sign(tab, rig.Markup, "done")
		tab.Await(rig.Outcome("partly", "STILL HELD by Bo"))
		require.Equal(t, "Bo", rig.Decoded[describe.Zone](c, "GET", c.Zone, "").HoldList[0].By)
		require.Equal(t, c.Defaults(), c.Groups())
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
	})
}

func TestFindingARelayAndItsPastInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, downloads := pagetest.NewTab(t), t.TempDir()
		tab.SaveDownloads(downloads)
		c := rig.Running(t, w)
		then := c.VouchedInstant()
		c.Must("PUT", c.Zone+"/hold?reason=%3D1%2B1", "")
		c.Open(tab, "#token="+c.Tokens[api.Read])
		tab.Reach(`document.querySelector('[type=search]')`)
		tab.Type("f1.r2")
		rig.Press(tab, "F1.R2 (relay)")
		tab.Await(`document.querySelector('#relays .chosen')?.textContent.includes('an operator holds it')`)

		ask := func(text string) {
			tab.Reach(`document.querySelector('#past input')`)
			tab.Type(text)
			tab.Press("Enter")
		}
		ask("5/1/2030 noon")
		tab.Await(rig.Shows("No answer: give a time such as"))
		ask(then.Format("2006-01-02 15:04:05.000000Z07:00"))
		tab.Await(rig.Shows("F1.R2 was on group 1,") + " && " + rig.Shows("signed by agents"))
		c.Stops[c.Leader()]()
		tab.Press("Enter")
		tab.Await(rig.Shows("could not be read"))

		rig.Press(tab, "Events as CSV")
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
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		island := c.SwitchOf(plan.Island)
		thaw := c.Freeze(c.MoverOf(island))
		rig.Press(tab, "Ask for "+island)
		tab.Reach(`document.querySelector('dialog [name=already]')`)
		tab.Press("Space")
		rig.Sign(tab, "Ada", "it has formed by itself")
		tab.Await(rig.Outcome("partly", "an alarm stands"))
		tab.Await(rig.Shows(island+" is closed without its settings") + ` && document.querySelector('#sites .alarm')`)
		thaw()
		tab.Await(c.Drawn(c.InMode(island)) + ` && !document.querySelector('#sites .alarm')`)

		thaw = c.Freeze(c.MoverOf(island))
		rig.Press(tab, "Return "+island)
		rig.Sign(tab, "Ada", "the grid is back")
		tab.Await(rig.Shows("no request stands; it counts as open, and must stay so") + " && " + rig.Outcome("waiting", island))
		require.Nil(t, tab.Eval(`document.querySelector('.outcome.waiting button')`), "its failure would then never be seen")
		c.Stops[rig.Operator]()
		tab.Await(rig.Outcome("failed", "NOT CONFIRMED: the API did not answer"))
		thaw()
		c.Await("normal", func() bool { return slices.Equal(c.Groups(), c.Fastest()) })
	})
}

func TestATransferInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		rig.Press(tab, "Ask for F1-to-F2")
		tab.Press("Enter")
		require.Equal(t, true, tab.Eval(`document.querySelector('dialog').open`), "an order needs a name")
		leader := c.Leader()
		c.Stops[leader]()
		rig.Sign(tab, "Ada", "work on the cable")
		tab.Await(rig.Outcome("done", "its tie may close") + " && " + rig.Shows("one more agent's restart would stop it"))
		c.Start(leader)
		tab.Await("!" + rig.Shows("one more agent's restart would stop it"))
		rig.Press(tab, "Ask for F2-to-F1")
		rig.Sign(tab, "Bo", "")
		tab.Await(rig.Outcome("failed", "REFUSED: F2-to-F1 shares a feeder with F1-to-F2"))
		rig.Press(tab, "Return F1-to-F2")
		rig.Sign(tab, "Ada", "done")
		tab.Await(rig.Outcome("done", "withdrawn") + " && " + c.Drawn(c.Fastest()))
	})
}

func TestWhyARelayIsOnItsGroupInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		feeder := c.Plan.Zones[0]
		pair := feeder.Pairs[slices.IndexFunc(feeder.Pairs, func(p plan.Pair) bool { return p.Ordered })]
		primary, backup := feeder.Relays[pair.Primary].Name, feeder.Relays[pair.Backup].Name
		because := func(text string) {
			tab.Await("document.querySelector('#relays .chosen .why')?.textContent.includes(" + strconv.Quote(text) + ")")
		}
		tab.Choose(fmt.Sprintf(`document.querySelectorAll('#relays a')[%d]`, pair.Backup))
		c.Stops[node.Relay(0, pair.Primary)]()
		because("it must trail the default of " + primary)
		c.Start(node.Relay(0, pair.Primary))
		rig.Press(tab, "Hold "+backup)
		rig.Sign(tab, "Ada", "testing it")
		because("it is held by Ada")
		c.Turn(node.Relay(0, pair.Backup), fmt.Sprint("panel ", c.Defaults()[pair.Backup]))
		tab.Await(rig.Shows("1 relay is in local control, so faults may find less than the margin"))
		c.Turn(node.Relay(0, pair.Backup), "local off")
		rig.Press(tab, "Release the hold of Ada on "+backup)
		rig.Sign(tab, "Ada", "done")
		tab.Await(c.Drawn(c.Fastest()))
		rig.Press(tab, "Hold "+c.Plan.Sites[0].Name)
		rig.Sign(tab, "Ada", "its meter is wrong")
		tab.Await(rig.Shows("it must allow for " + c.Plan.Sites[0].Name + " (held)"))
	})
}

func TestPuttingBackARelayInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		id, name := c.FirstMover()
		c.Turn(id, fmt.Sprint("panel ", c.InMode(plan.FastTrip)[id.Index()]))
		rig.Press(tab, "Put back "+name)
		rig.Sign(tab, "Ada", "the crew says that it has left")
		tab.Await(rig.Outcome("failed", "NOT PUT BACK"))
		c.Turn(id, "local off")
		rig.Press(tab, "Put back "+name)
		rig.Sign(tab, "Ada", "now it has")
		tab.Await(rig.Outcome("done", "certified"))
		require.LessOrEqual(t, c.Groups()[id.Index()], c.Defaults()[id.Index()])
	})
}

// "Declare out", beside a stalled change, goes on without a bypassed relay. "Reinstate" is under "Relays".
func TestDeclaringARelayOutInTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.RunningModes(t, w)
		c.Operate(tab)
		c.OpenFeeder(tab)
		id, name := c.FirstMover()
		c.Stops[id]()
		rig.Press(tab, "Order fast-trip")
		rig.Sign(tab, "Ada", "wind")
		rig.Press(tab, "Declare out "+name)
		rig.Sign(tab, "Ada", "its bypass is closed")
		tab.Await(rig.Outcome("done", "the feeder goes on without it") + " && " + rig.Shows("the feeder is only partly in fast-trip: "+name+" is bypassed"))
		rig.Press(tab, "Reinstate "+name)
		rig.Sign(tab, "Ada", "mended")
		tab.Await(rig.Outcome("waiting", "Reinstate"))
		c.Start(id)
		tab.Await(rig.Outcome("done", "its bypass may come off"))
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	})
}
