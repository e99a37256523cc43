package console_test

import (
	"fmt"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A relay's square has the end of its epoch, and a green bar for what is left of its lease. Orange frames replay the last moves
// slowly, each with its true delay. A red tie is closed, asked for or unknown. Each section shows what its sites offer, beside the cap
// that the zone is prepared for.
func TestTheConsole(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		signIn := func(token string) {
			tab.Await(`document.forms[0]`)
			tab.Eval(fmt.Sprintf(`document.forms[0].token.value = %q; document.forms[0].requestSubmit()`, token))
		}
		c.Open(tab, "")
		signIn("wrong")
		tab.Await(rig.Shows("That token was refused"))
		signIn(c.Tokens[api.Read])
		tab.Await(rig.Shows("Nothing needs attention"))
		require.Equal(t, c.Plan.Zones[0].Name, tab.Eval(`document.querySelector('.tile b').textContent`))
		tab.Eval(`document.querySelector('.tile').click()`)
		tab.Await(c.Drawn(c.Fastest()))
		require.EqualValues(t, 0, tab.Eval(`document.querySelectorAll('main button:not(#past *, #history *)').length`), "a reader gets no orders")

		curves := `[...document.querySelectorAll('.plots .active')].map(p => p.getAttribute('d')).join()`
		before := tab.Eval(curves)
		c.Must("PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
		tab.Await(c.Drawn(c.Assigned(0)) + ` && document.querySelector('.moved') && ` + rig.Shows("Last switch") + " && " + rig.Shows(c.Plan.Sites[0].Name+" offers 100%"))
		tab.Await(fmt.Sprintf("%s !== %q && %s", curves, before, rig.Shows("least margin 0.3")))

		tab.Eval(`sessionStorage.clear(); location.hash += '&token=` + c.Tokens[api.Operate] + `'`)
		tab.Await(`!location.hash.includes('token')`)
		rig.Press(tab, "Hold "+c.Plan.Zones[0].Name)
		rig.Sign(tab, "Ada", "work on the line")
		tab.Await(c.Drawn(c.Defaults()) + " && " + rig.Shows("certified in epoch"))
		require.Equal(t, c.Defaults(), c.Groups())
		require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
		require.Equal(t, true, tab.Eval(`performance.getEntriesByType('resource').every(r => r.name.startsWith(location.origin + '/v1/'))`))

		// The page's clock stands still within one Eval, so no stall can age this answer.
		require.Equal(t, true, tab.Eval(`poll().then(() => {
			timePassed(2 * pollMs);
			draw();
			return !document.querySelector('.stale:not(tr)');
		})`), "the page stays live from one poll to the next")
		for a := range 3 {
			c.Stops[node.Agent(0, a)]()
		}
		tab.Await(`document.querySelector('div.stale #diagram') && !document.querySelector('main.stale')`)
		tab.Eval(`location.hash = ''`)
		tab.Await(`document.querySelector('#attention tr .alarm') && document.querySelector('.tile.old')`)
		c.Stops[rig.Operator]()
		tab.Await(`document.querySelector('main.stale') && ` + rig.Shows("The API has not answered"))
	})
}

func TestALateRefusalOfAnOldTokenLeavesTheNewOneSignedIn(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab, c := pagetest.NewTab(t), rig.Deployed(t, w, nil)
		c.Start(rig.Operator)
		c.Operate(tab)
		require.Equal(t, c.Tokens[api.Read], tab.Eval(fmt.Sprintf(`(() => {
		sessionStorage.setItem('token', 'old');
		const refused = poll();
		sessionStorage.setItem('token', %q);
		poll();
		return refused.then(() => sessionStorage.getItem('token'));
	})()`, c.Tokens[api.Read])))
	})
}

// A feeder is hatched after 1.5 s without its leader, and the whole page after 1.5 s without the API. An unheard relay has a
// dashed square, with a question mark that stands alone once its lease is out. The totals say how many feeders they leave out.
func TestTheConsoleSaysWhatItDoesNotKnow(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		feeder, head := c.Plan.Zones[0], node.Relay(0, 0)
		c.Open(tab, "#"+url.Values{"token": {c.Tokens[api.Read]}, "feeder": {feeder.Name}}.Encode())
		tab.Await(c.Drawn(c.Fastest()))

		thaw := c.Freeze(head)
		c.Await("the fallback", func() bool { return c.Groups()[0] == c.Defaults()[0] })
		tab.Await(rig.Shows(feeder.Relays[0].Name+": group not known") + " && " + rig.Shows("its lease is out") + " && " + rig.Shows("Because its node is not heard"))
		thaw()
		tab.Await(c.Drawn(c.Fastest()) + " && " + rig.Shows(fmt.Sprintf("%s is on group %d, its default", feeder.Relays[0].Name, c.Defaults()[0])))

		// This feeder is ready for a transfer, but the other cannot permit it.
		c.Must("PUT", "/v1/zones/F2/hold"+rig.LongWait, "")
		for a := range 3 {
			c.Stops[node.Agent(1, a)]()
		}
		require.Equal(t, reply.NotPermitted, c.Call("PUT", rig.There+"?wait=500ms", "").Code)
		tab.Await(rig.Shows("asked for, NOT permitted"))
		require.Equal(t, false, tab.Eval(rig.Shows("covered")))

		tab.Eval(`location.hash = ''`)
		tab.Await(rig.Shows("1holds; 1 feeder as last heard") + " && " + rig.Shows("relays silent; 1 feeder unknown"))
		c.Stops[rig.Operator]()
		c.Start(rig.Operator)
		c.Open(tab, "#token="+c.Tokens[api.Read])
		tab.Await(rig.Shows("0holds; 1 feeder unknown") + " && " + rig.Shows("not heard yet"))
	})
}

func TestTheConsoleShowsAlertsOnRelays(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		tab := pagetest.NewTab(t)
		c := rig.Running(t, w)
		c.Open(tab, "#"+url.Values{"token": {c.Tokens[api.Read]}, "feeder": {c.Plan.Zones[0].Name}}.Encode())
		c.Must("DELETE", c.Relay+"/pass", "")
		tab.Await(rig.Shows("1 relay is not commissioned") + " && " + rig.Shows("Because it is not commissioned"))
		c.Turn(node.Relay(0, 0), "panel 2")
		tab.Await(rig.Shows("1 relay is in local control") + " && " + rig.Shows("beside a relay in local control or on an unexpected group: "+c.Plan.Zones[0].Relays[0].Name))
	})
}
