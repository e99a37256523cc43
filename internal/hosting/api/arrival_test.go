package api_test

import (
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// waiting gives an order whose client stays, and returns once it has arrived.
func (c *cluster) waiting(method, path, body string) <-chan control.Code {
	code := make(chan control.Code, 1)
	go func() { code <- c.call(method, path, body).code }()
	time.Sleep(200 * time.Millisecond)
	return code
}

// An order that is still waiting in the API gets `superseded` once a later one that says otherwise has been sent. A hold never
// does.
//
//reference:requests The sequence of orders
func TestAnOrderThatWaitsIsNotSentAfterALaterOneThatSaysOtherwise(t *testing.T) {
	const undone = "the earlier order has undone the later"
	for name, test := range map[string]func(*testing.T, host.World){
		"a transfer and its withdrawal": func(t *testing.T, w host.World) {
			c, path := running(t, w), "/v1/transfers/F1-to-F2"
			thaw := c.freeze(node.Site(slices.IndexFunc(c.plan.Sites, func(s plan.Site) bool { return s.Name == "F2-to-F1" })))
			earlier := c.waiting("PUT", path+longWait, "")
			c.must("DELETE", path, "")
			thaw()
			code := <-earlier
			require.False(t, decoded[control.Standing](c, "GET", path, "").Connected, undone)
			require.Equal(t, control.Superseded, code)
		},
		"an island and the report that it has formed": func(t *testing.T, w host.World) {
			c := runningModes(t, w)
			name := c.switchOf(plan.Island)
			c.stops[c.moverOf(name)]()
			thaw := c.freeze(c.leader())
			earlier := c.waiting("PUT", "/v1/islands/"+name+"?wait=10s", "")
			c.must("PUT", "/v1/islands/"+name+"?already=true&wait=10s", "")
			thaw()
			code := <-earlier
			require.Equal(t, "away", decoded[control.Standing](c, "GET", "/v1/islands/"+name, "").Position, undone)
			require.Equal(t, control.Superseded, code)
		},
		"a machine's wish and its disconnection": func(t *testing.T, w host.World) {
			c := deployedOn(t, w, withAMachine, nil).run()
			thaw := c.freeze(node.Site(c.plan.Zones[0].Modes[0].Switch))
			earlier := c.waiting("PUT", c.site+"/permit"+longWait, full)
			later := c.waiting("PUT", c.site+"/status"+longWait, `{"connected": false}`)
			thaw()
			code, confirmed := <-earlier, <-later
			require.False(t, decoded[control.Standing](c, "GET", c.site, "").Connected, undone)
			require.Equal(t, []control.Code{control.Superseded, ""}, []control.Code{code, confirmed})
		},
		"a release and the next hold": func(t *testing.T, w host.World) {
			c := runningModes(t, w)
			id, name := c.firstMover()
			path := "/v1/relays/" + url.PathEscape(name) + "/hold?by=Ada"
			c.turn(id, "local on")
			c.awaitTheirs(id)
			earlier := c.waiting("DELETE", path, "")
			c.must("PUT", path+"&id=job-42", "")
			code := <-earlier
			require.Len(t, decoded[control.Zone](c, "GET", c.zone, "").HoldList, 1, undone)
			require.Equal(t, control.Superseded, code)
		},
		"normal and fast trip, as an island ends": func(t *testing.T, w host.World) {
			network := newNetwork(w)
			c := deployedOn(t, network, withModes, nil).run()
			island := "/v1/islands/" + c.switchOf(plan.Island) + longWait
			c.must("PUT", island, "")
			c.must("GET", c.zone, "")
			heal := c.sever(network, node.Operator(0), c.agents()...)
			c.must("DELETE", island, "")
			earlier := c.waiting("PUT", c.zone+"/mode"+longWait, normal)
			later := c.waiting("PUT", c.zone+"/mode"+longWait, fastTrip)
			heal()
			code, confirmed := <-earlier, <-later
			require.Equal(t, c.inMode(plan.FastTrip), c.groups(), undone)
			require.Equal(t, []control.Code{control.Superseded, ""}, []control.Code{code, confirmed})
		},
	} {
		t.Run(name, func(t *testing.T) { inBubble(t, test) })
	}
}
