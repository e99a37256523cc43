package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// "Modes", on the first page, orders a mode for the feeders on show. In its preview you can untick any of them, or paste a list
// to tick only those.
//
//reference:operations The console
func TestAPreviewTakesAPastedListOrNone(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		const ticked = `[...document.querySelectorAll('dialog [name=zone]:checked')].map(box => box.value)`
		// Both clicks come before the preview does.
		tab.Eval(`{ const button = document.querySelector('[aria-label="Order fast-trip"]'); button.onclick(); button.onclick() }`)
		press(tab, "Tick none")
		require.EqualValues(t, 1, tab.Eval(`document.querySelectorAll('dialog').length`))
		fillIn(tab, "dialog [name=by]", "Ada")
		tab.Press("Enter")
		tab.Await(says("#problem", "No feeder is ticked"))
		press(tab, "Tick all")
		require.Len(t, tab.Eval(ticked), 4)

		fillIn(tab, "dialog textarea", "F2\nF4\nF99")
		tab.Await(says("#pasted", "NOT ordered: F99"))
		require.Equal(t, []any{"F2", "F4"}, tab.Eval(ticked))
		fillIn(tab, "dialog [name=reason]", strings.Repeat("𠮷", 201))
		tab.Press("Enter")
		tab.Await(says("#problem", "The reason has 201 characters"))
		sign(tab, "Ada", strings.Repeat("é", 200))
		tab.Await(outcome("done", "Order fast-trip for F2, F4") + " && " + shows("2 in fast-trip"))
		require.False(t, c.tripsFast())
		require.NotContains(t, tab.Eval(`document.querySelector('.tile span').textContent`), "fast")
	})
}

// The first page's search field finds a feeder, a relay, a site or a transfer. Enter goes to the one of that name, or else to
// the first.
//
//reference:operations The console
func TestEnterGoesToWhatIsFoundAndBringsItIntoSight(t *testing.T) {
	onFourFeeders(t, func(_ *testing.T, c *cluster, tab *pagetest.Tab) {
		relays := c.plan.Zones[3].Relays
		name := relays[len(relays)-1].Name
		tab.Eval(`document.querySelector('header').style.marginBottom = '100vh'`) // so that no feeder fits on the screen
		fillIn(tab, "[type=search]", name)
		tab.Press("Enter")
		const top = `document.querySelector('tr.chosen').getBoundingClientRect().top`
		tab.Await(says("#relays tr.chosen", name) + " && " + top + " > 0 && " + top + " < innerHeight")

		tab.Eval(`location.hash = ''`)
		fillIn(tab, "[type=search]", "f3")
		tab.Press("Enter")
		tab.Await(says("h1", "F3") + " && !document.querySelector('tr.chosen')")
	})
}

func TestAModeHasOneColourOnEveryFeeder(t *testing.T) {
	onFourFeeders(t, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		c.must("PUT", redFlag, fastTrip)
		numbers, looks := map[any]bool{}, map[any]bool{}
		for _, zone := range c.plan.Zones {
			tab.Eval(fmt.Sprintf(`location.hash = linkTo(%q)`, zone.Name))
			tab.Await(says("h1", zone.Name))
			for _, square := range tab.Eval(`[...document.querySelectorAll('#diagram .relay')]
				.filter(g => now.watch.zone.relays.some(r => r.group > r.default && g.textContent.startsWith(r.name + ':')))
				.map(g => [g.children[2].textContent, [1, 2].map(i => getComputedStyle(g.children[i]).fill).join()])`).([]any) {
				numbers[square.([]any)[0]], looks[square.([]any)[1]] = true, true
			}
		}
		require.Greater(t, len(numbers), 1)
		require.Len(t, looks, 1)
	})
}

// "Events" shows the newest 100, and can go back through 5,000. Those that the tab has seen outlast a restart of the API, until
// the page is reloaded. A grey row marks where some may be missing.
//
//reference:operations The console
func TestEventsGoBackFurtherCanBeFilteredAndOutlastTheAPI(t *testing.T) {
	onAFixedPort := func(t testing.TB, w host.World) *cluster { return running(t, withSecondAPI(w)) }
	inConsole(t, onAFixedPort, func(t *testing.T, c *cluster, tab *pagetest.Tab) {
		for i := range 70 {
			c.must("PUT", fmt.Sprintf("%s/hold?by=Ada&id=h%d&reason=pole-%03[2]d", c.zone, i), "")
			c.must("DELETE", fmt.Sprintf("%s/hold?by=Ada&id=h%d", c.zone, i), "")
		}
		tab.Reload()
		tab.Await(says("#events", "pole-069") + " && !" + says("#events", "pole-015"))
		press(tab, "Show earlier events")
		tab.Await(`document.querySelectorAll('#events tr').length > 140`)

		tab.Eval(`location.hash = ''`)
		tab.Await(shows("feeders live") + " && !" + says("#events", "pole-000"))
		fillIn(tab, "#filter", "ada POLE-000")
		tab.Await(says("#events", "pole-000") + " && !" + says("#events", "pole-069"))

		const gaps = `document.querySelectorAll('#events tr.note').length`
		before := tab.Eval(gaps)
		c.without(operator)()
		tab.Await(fmt.Sprint(gaps, " > ", before, " && ", says("#events", "pole-000")))

		fillIn(tab, "#filter", "agent")
		leader := c.leader()
		c.sever(c.world.(*network), node.Agent(0, (leader.Index()+1)%3), leader, node.Agent(0, (leader.Index()+2)%3))
		tab.Await(says("#events", ": cut off"))
		require.NotContains(t, tab.Eval(`slot('events').textContent`), "_")
	})
}
