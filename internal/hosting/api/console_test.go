package api_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func shows(text string) string {
	return "document.querySelector('body > div')?.textContent.includes(" + strconv.Quote(text) + ")"
}

// drawn is true once the diagram's squares have these groups.
func (c *cluster) drawn(groups []plan.Group) string {
	var each []string
	for r, relay := range c.plan.Zones[0].Relays {
		each = append(each, shows(fmt.Sprintf("%s: group %d of", relay.Name, groups[r])))
	}
	return strings.Join(each, " && ")
}

func TestTheConsole(t *testing.T) {
	tab := pagetest.NewTab(t)
	c := running(t)
	signIn := func(token string) {
		tab.Await(`document.forms[0]`)
		tab.Eval(fmt.Sprintf(`document.forms[0].token.value = %q; document.forms[0].requestSubmit()`, token))
	}
	tab.Open(c.url)
	signIn("wrong")
	tab.Await(shows("That token was refused"))
	signIn(c.tokens[api.Read])
	tab.Await(shows("Nothing needs attention"))
	require.Equal(t, c.plan.Zones[0].Name, tab.Eval(`document.querySelector('.tile b').textContent`))
	tab.Eval(`document.querySelector('.tile').click()`)
	tab.Await(c.drawn(c.fastest()))
	require.EqualValues(t, 0, tab.Eval(`document.querySelectorAll('main button').length`), "a reader gets no orders")

	curves := `[...document.querySelectorAll('.plots .active')].map(p => p.getAttribute('d')).join()`
	before := tab.Eval(curves)
	c.must("PUT", c.site+"/permit"+longWait, full)
	tab.Await(c.drawn(c.assigned(0)) + ` && document.querySelector('.moved') && ` + shows("Last switch") + " && " + shows(c.plan.Sites[0].Name+" offers 100%"))
	tab.Await(fmt.Sprintf("%s !== %q && %s", curves, before, shows("least margin 0.3")))

	tab.Eval(`sessionStorage.clear(); location.hash += '&token=` + c.tokens[api.Operate] + `'`)
	tab.Await(`!location.hash.includes('token')`)
	tab.Eval(`window.prompt = () => 'work on the line'`)
	tab.Await(`document.querySelector('.heading button')`)
	tab.Eval(`document.querySelector('.heading button').click()`)
	tab.Await(c.drawn(c.defaults()) + " && " + shows("certified in epoch"))
	require.Equal(t, c.defaults(), c.groups())
	require.Equal(t, false, tab.Eval(`Boolean(window.run || document.querySelector('img'))`), "names stay text")
	require.Equal(t, true, tab.Eval(`performance.getEntriesByType('resource').every(r => r.name.startsWith(location.origin + '/v1/'))`))

	require.Equal(t, true, tab.Eval(`!document.querySelector('.stale:not(tr)')`))
	for a := range 3 {
		c.stops[node.Agent(0, a)]()
	}
	tab.Await(`document.querySelector('div.stale #diagram') && !document.querySelector('main.stale')`)
	tab.Eval(`location.hash = ''`)
	tab.Await(`document.querySelector('#attention tr .alarm') && document.querySelector('.tile.old')`)
	c.stops[operator]()
	tab.Await(`document.querySelector('main.stale') && ` + shows("The API has not answered"))
}
