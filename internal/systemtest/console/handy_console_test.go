package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// "Modes", on the first page, orders a mode for the feeders on show. In its preview you can untick any of them, or paste a list
// to tick only those.
func TestAPreviewTakesAPastedListOrNone(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		const ticked = `[...document.querySelectorAll('dialog [name=zone]:checked')].map(box => box.value)`
		// Both clicks come before the preview does.
		tab.Eval(`{ const button = document.querySelector('[aria-label="Order fast-trip"]'); button.onclick(); button.onclick() }`)
		rig.Press(tab, "Tick none")
		require.EqualValues(t, 1, tab.Eval(`document.querySelectorAll('dialog').length`))
		fillIn(tab, "dialog [name=by]", "Ada")
		tab.Press("Enter")
		tab.Await(rig.Says("#problem", "No feeder is ticked"))
		rig.Press(tab, "Tick all")
		require.Len(t, tab.Eval(ticked), 4)

		fillIn(tab, "dialog textarea", "F2\nF4\nF99")
		tab.Await(rig.Says("#pasted", "NOT ordered: F99"))
		require.Equal(t, []any{"F2", "F4"}, tab.Eval(ticked))
		fillIn(tab, "dialog [name=reason]", strings.Repeat("𠮷", 201))
		tab.Press("Enter")
		tab.Await(rig.Says("#problem", "The reason has 201 characters"))
		rig.Sign(tab, "Ada", strings.Repeat("é", 200))
		tab.Await(rig.Outcome("done", "Order fast-trip for F2, F4") + " && " + rig.Shows("2 in fast-trip"))
		require.False(t, c.TripsFast())
		require.NotContains(t, tab.Eval(`document.querySelector('.tile span').textContent`), "fast")
	})
}

// The first page's search field finds a feeder, a relay, a site or a transfer. Enter goes to the one of that name, or else to
// the first.
func TestEnterGoesToWhatIsFoundAndBringsItIntoSight(t *testing.T) {
	rig.OnFourFeeders(t, func(_ *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		relays := c.Plan.Zones[3].Relays
		name := relays[len(relays)-1].Name
		tab.Eval(`document.querySelector('header').style.marginBottom = '100vh'`) // so that no feeder fits on the screen
		fillIn(tab, "[type=search]", name)
		tab.Press("Enter")
		const top = `document.querySelector('tr.chosen').getBoundingClientRect().top`
		tab.Await(rig.Says("#relays tr.chosen", name) + " && " + top + " > 0 && " + top + " < innerHeight")

		tab.Eval(`location.hash = ''`)
		fillIn(tab, "[type=search]", "f3")
		tab.Press("Enter")
		tab.Await(rig.Says("h1", "F3") + " && !document.querySelector('tr.chosen')")
	})
}

func TestAModeHasOneColourOnEveryFeeder(t *testing.T) {
	rig.OnFourFeeders(t, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		numbers, looks := map[any]bool{}, map[any]bool{}
		for _, zone := range c.Plan.Zones {
			tab.Eval(fmt.Sprintf(`location.hash = linkTo(%q)`, zone.Name))
			tab.Await(rig.Says("h1", zone.Name))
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
func TestEventsGoBackFurtherCanBeFilteredAndOutlastTheAPI(t *testing.T) {
	onAFixedPort := func(t testing.TB, w host.World) *rig.Cluster { return rig.Running(t, rig.WithSecondAPI(w)) }
	inConsole(t, onAFixedPort, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		for i := range 70 {
			c.Must("PUT", fmt.Sprintf("%s/hold?by=Ada&id=h%d&reason=pole-%03[2]d", c.Zone, i), "")
			c.Must("DELETE", fmt.Sprintf("%s/hold?by=Ada&id=h%d", c.Zone, i), "")
		}
		tab.Reload()
		tab.Await(rig.Says("#events", "pole-069") + " && !" + rig.Says("#events", "pole-015"))
		rig.Press(tab, "Show earlier events")
		tab.Await(`document.querySelectorAll('#events tr').length > 140`)

		tab.Eval(`location.hash = ''`)
		tab.Await(rig.Shows("feeders live") + " && !" + rig.Says("#events", "pole-000"))
		fillIn(tab, "#filter", "ada POLE-000")
		tab.Await(rig.Says("#events", "pole-000") + " && !" + rig.Says("#events", "pole-069"))

		const gaps = `document.querySelectorAll('#events tr.note').length`
		before := tab.Eval(gaps)
		c.Without(rig.Operator)()
		tab.Await(fmt.Sprint(gaps, " > ", before, " && ", rig.Says("#events", "pole-000")))

		fillIn(tab, "#filter", "agent")
		leader := c.Leader()
		c.Sever(c.World.(*rig.Network), node.Agent(0, (leader.Index()+1)%3), leader, node.Agent(0, (leader.Index()+2)%3))
		tab.Await(rig.Says("#events", ": cut off"))
		require.NotContains(t, tab.Eval(`slot('events').textContent`), "_")
	})
}
