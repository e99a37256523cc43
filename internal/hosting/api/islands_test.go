package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *cluster) alarmed(text string) bool {
	return slices.ContainsFunc(decoded[control.Zone](c, "GET", c.zone, "").Attention, func(n control.Notice) bool {
		return n.Severity == "alarm" && strings.Contains(n.Text, text)
	})
}

// An island that can form by itself must trip the generators that it sheds, together with its boundary. One that reports itself
// connected there raises an alarm.
//
//reference:operations Ties and islands
func TestAMachineThatAnIslandMustShedIsNamedAndWatched(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, withAMachine, nil).run()
		s := decoded[control.Standing](c, "PUT", "/v1/islands/"+c.plan.Zones[0].Modes[0].Name+longWait, "")
		require.Equal(t, []string{c.plan.Sites[0].Name}, s.Sheds)
		require.False(t, c.alarmed("is connected in an island"))
		c.must("PUT", c.site+"/status"+longWait, full)
		c.await("the alarm", func() bool { return c.alarmed(s.Sheds[0] + " is connected in an island") })
	})
}

func TestAMachineHasNoPermitWhileAnIslandShedsIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, withAMachine, nil).run()
		island := "/v1/islands/" + c.plan.Zones[0].Modes[0].Name
		c.must("PUT", island+longWait, "")
		require.Equal(t, control.Shed, c.call("PUT", c.site+"/permit"+longWait, full).code)
		require.False(t, decoded[control.Standing](c, "GET", c.site, "").Connected, "a refusal changes nothing")
		c.must("PUT", c.site+"/status"+longWait, full)
		c.await("the alarm", func() bool { return c.alarmed("is connected in an island") })
		shown := decoded[control.Standing](c, "GET", c.site, "")
		require.Equal(t, []any{0.0, false}, []any{shown.Limit, shown.Permitted})

		c.must("DELETE", island+longWait, "")
		require.True(t, decoded[control.Standing](c, "PUT", c.site+"/permit"+longWait, full).Permitted)
	})
}

// After `--already`, an alarm stands until the feeder's relays have moved.
//
//reference:operations Ties and islands
func TestAnIslandThatReturnsByItselfIsExposedUntilItsRelaysAreBack(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		name := c.switchOf(plan.Island)
		require.False(t, decoded[control.Standing](c, "PUT", "/v1/islands/"+name+longWait, "").Live)
		thaw := c.freeze(c.moverOf(name))
		require.Equal(t, "home", decoded[control.Standing](c, "DELETE", "/v1/islands/"+name+"?already=true&wait=30s", "").Position)
		c.await("the exposure", func() bool { return c.alarmed(name + " is closed without its settings") })
		thaw()
		c.awaitGroups(c.fastest())
		c.await("its end", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").Exposed == 0 })
	})
}

func TestALiveIslandMayCloseItsBoundaryWithNoLeader(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, withAMachine, nil).run()
		path := "/v1/islands/" + c.plan.Zones[0].Modes[0].Name
		s := decoded[control.Standing](c, "PUT", path+longWait, "")
		require.True(t, s.Live)
		for _, id := range c.agents() {
			c.stops[id]()
		}
		require.Equal(t, control.NotSaved, c.call("DELETE", path+"?wait=200ms", "").code)
		require.Equal(t, "home", decoded[control.Standing](c, "GET", path, "").Position)
		require.Equal(t, c.inMode(s.Name), c.groups())
		for _, id := range c.agents() {
			c.start(id)
		}
		c.awaitGroups(c.fastest())
	})
}

func TestAMachineHasNoPermitWhileTheNodeOfAnIslandThatShedsItIsSilent(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployedOn(t, w, withAMachine, nil).run()
		c.must("PUT", c.site+"/permit"+longWait, full)
		c.stops[node.Site(c.plan.Zones[0].Modes[0].Switch)]()
		require.Equal(t, control.Shed, c.call("PUT", c.site+"/permit"+longWait, full).code, "it may have formed")

		asked := time.Now()
		require.False(t, decoded[control.Standing](c, "GET", c.site+"?wait=100ms", "").Permitted)
		require.Less(t, time.Since(asked), 500*time.Millisecond)
	})
}

func TestAMachineHasNoPermitOnAnOldViewOfItsIsland(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := deployedOn(t, network, withAMachine, nil).run()
		island := c.plan.Zones[0].Modes[0]
		c.must("PUT", c.site+"/permit"+longWait, full)
		c.sever(network, node.Operator(0), c.agents()...)
		c.must("PUT", "/v1/islands/"+island.Name+longWait, "")
		c.restart(node.Site(island.Switch))
		require.Equal(t, control.Shed, c.call("PUT", c.site+"/permit"+longWait, full).code, "the island has formed")
	})
}

func TestARequestThatStillWaitsUndoesNoLaterReportOfAnIsland(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		name := c.switchOf(plan.Island)
		path, older := "/v1/islands/"+name, make(chan control.Code)
		id := decoded[control.Standing](c, "GET", path, "").Node
		c.stops[c.moverOf(name)]()
		go func() { older <- c.call("PUT", path+"?wait=30s", "").code }()
		time.Sleep(3 * time.Second)
		c.must("PUT", path+"?already=true&wait=10s", "")
		c.restart(id)
		time.Sleep(5 * time.Second)
		position, exposed, code := decoded[control.Standing](c, "GET", path, "").Position, c.alarmed("without its settings"), <-older
		require.NotEqual(t, "open", position, "it was reported as formed")
		require.True(t, exposed)
		require.Equal(t, control.Superseded, code)
	})
}
