package orders_test

import (
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// An order that is still waiting in the API gets `superseded` once a later one that says otherwise has been sent. A hold never
// does.
func TestAnOrderThatWaitsIsNotSentAfterALaterOneThatSaysOtherwise(t *testing.T) {
	const undone = "the earlier order has undone the later"
	for name, test := range map[string]func(*testing.T, host.World){
		"a transfer and its withdrawal": func(t *testing.T, w host.World) {
			c, path := rig.Running(t, w), "/v1/transfers/F1-to-F2"
			thaw := c.Freeze(node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == "F2-to-F1" })))
			earlier := c.Waiting("PUT", path+rig.LongWait, "")
			c.Must("DELETE", path, "")
			thaw()
			code := <-earlier
			require.False(t, rig.Decoded[sites.Standing](c, "GET", path, "").Connected, undone)
			require.Equal(t, reply.Superseded, code)
		},
		"an island and the report that it has formed": func(t *testing.T, w host.World) {
			c := rig.RunningModes(t, w)
			name := c.SwitchOf(plan.Island)
			c.Stops[c.MoverOf(name)]()
			thaw := c.Freeze(c.Leader())
			earlier := c.Waiting("PUT", "/v1/islands/"+name+"?wait=10s", "")
			c.Must("PUT", "/v1/islands/"+name+"?already=true&wait=10s", "")
			thaw()
			code := <-earlier
			require.Equal(t, "away", rig.Decoded[sites.Standing](c, "GET", "/v1/islands/"+name, "").Position, undone)
			require.Equal(t, reply.Superseded, code)
		},
		"a machine's wish and its disconnection": func(t *testing.T, w host.World) {
			c := rig.DeployedOn(t, w, rig.WithAMachine, nil).Run()
			thaw := c.Freeze(node.Site(c.Plan.Zones[0].Modes[0].Switch))
			earlier := c.Waiting("PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
			later := c.Waiting("PUT", c.Site+"/status"+rig.LongWait, `{"connected": false}`)
			thaw()
			code, confirmed := <-earlier, <-later
			require.False(t, rig.Decoded[sites.Standing](c, "GET", c.Site, "").Connected, undone)
			require.Equal(t, []reply.Code{reply.Superseded, ""}, []reply.Code{code, confirmed})
		},
		"a release and the next hold": func(t *testing.T, w host.World) {
			c := rig.RunningModes(t, w)
			id, name := c.FirstMover()
			path := "/v1/relays/" + url.PathEscape(name) + "/hold?by=Ada"
			c.Turn(id, "local on")
			c.AwaitTheirs(id)
			earlier := c.Waiting("DELETE", path, "")
			c.Must("PUT", path+"&id=job-42", "")
			code := <-earlier
			require.Len(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").HoldList, 1, undone)
			require.Equal(t, reply.Superseded, code)
		},
		"normal and fast trip, as an island ends": func(t *testing.T, w host.World) {
			network := rig.NewNetwork(w)
			c := rig.DeployedOn(t, network, rig.WithModes, nil).Run()
			island := "/v1/islands/" + c.SwitchOf(plan.Island) + rig.LongWait
			c.Must("PUT", island, "")
			c.Must("GET", c.Zone, "")
			heal := c.Sever(network, node.Operator(0), c.Agents()...)
			c.Must("DELETE", island, "")
			earlier := c.Waiting("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
			later := c.Waiting("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
			heal()
			code, confirmed := <-earlier, <-later
			require.Equal(t, c.InMode(plan.FastTrip), c.Groups(), undone)
			require.Equal(t, []reply.Code{reply.Superseded, ""}, []reply.Code{code, confirmed})
		},
	} {
		t.Run(name, func(t *testing.T) { rig.InBubble(t, test) })
	}
}
