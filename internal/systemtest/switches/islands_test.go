package switches_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// An island that can form by itself must trip the generators that it sheds, together with its boundary. One that reports itself
// connected there raises an alarm.
func TestAMachineThatAnIslandMustShedIsNamedAndWatched(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.WithAMachine, nil).Run()
		s := rig.Decoded[sites.Standing](c, "PUT", "/v1/islands/"+c.Plan.Zones[0].Modes[0].Name+rig.LongWait, "")
		require.Equal(t, []string{c.Plan.Sites[0].Name}, s.Sheds)
		require.False(t, c.Alarmed("is connected in an island"))
		c.Must("PUT", c.Site+"/status"+rig.LongWait, rig.Full)
		c.Await("the alarm", func() bool { return c.Alarmed(s.Sheds[0] + " is connected in an island") })
	})
}

func TestAMachineHasNoPermitWhileAnIslandShedsIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.WithAMachine, nil).Run()
		island := "/v1/islands/" + c.Plan.Zones[0].Modes[0].Name
		c.Must("PUT", island+rig.LongWait, "")
		require.Equal(t, reply.Shed, c.Call("PUT", c.Site+"/permit"+rig.LongWait, rig.Full).Code)
		require.False(t, rig.Decoded[sites.Standing](c, "GET", c.Site, "").Connected, "a refusal changes nothing")
		c.Must("PUT", c.Site+"/status"+rig.LongWait, rig.Full)
		c.Await("the alarm", func() bool { return c.Alarmed("is connected in an island") })
		shown := rig.Decoded[sites.Standing](c, "GET", c.Site, "")
		require.Equal(t, []any{0.0, false}, []any{shown.Limit, shown.Permitted})

		c.Must("DELETE", island+rig.LongWait, "")
		require.True(t, rig.Decoded[sites.Standing](c, "PUT", c.Site+"/permit"+rig.LongWait, rig.Full).Permitted)
	})
}

// After `--already`, an alarm stands until the feeder's relays have moved.
func TestAnIslandThatReturnsByItselfIsExposedUntilItsRelaysAreBack(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		name := c.SwitchOf(plan.Island)
		require.False(t, rig.Decoded[sites.Standing](c, "PUT", "/v1/islands/"+name+rig.LongWait, "").Live)
		thaw := c.Freeze(c.MoverOf(name))
		require.Equal(t, "home", rig.Decoded[sites.Standing](c, "DELETE", "/v1/islands/"+name+"?already=true&wait=30s", "").Position)
		c.Await("the exposure", func() bool { return c.Alarmed(name + " is closed without its settings") })
		thaw()
		c.AwaitGroups(c.Fastest())
		c.Await("its end", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Exposed == 0 })
	})
}

func TestALiveIslandMayCloseItsBoundaryWithNoLeader(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.WithAMachine, nil).Run()
		path := "/v1/islands/" + c.Plan.Zones[0].Modes[0].Name
		s := rig.Decoded[sites.Standing](c, "PUT", path+rig.LongWait, "")
		require.True(t, s.Live)
		for _, id := range c.Agents() {
			c.Stops[id]()
		}
		require.Equal(t, reply.NotSaved, c.Call("DELETE", path+"?wait=200ms", "").Code)
		require.Equal(t, "home", rig.Decoded[sites.Standing](c, "GET", path, "").Position)
		require.Equal(t, c.InMode(s.Name), c.Groups())
		for _, id := range c.Agents() {
			c.Start(id)
		}
		c.AwaitGroups(c.Fastest())
	})
}

func TestAMachineHasNoPermitWhileTheNodeOfAnIslandThatShedsItIsSilent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.DeployedOn(t, w, rig.WithAMachine, nil).Run()
		c.Must("PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
		c.Stops[node.Site(c.Plan.Zones[0].Modes[0].Switch)]()
		require.Equal(t, reply.Shed, c.Call("PUT", c.Site+"/permit"+rig.LongWait, rig.Full).Code, "it may have formed")

		asked := time.Now()
		require.False(t, rig.Decoded[sites.Standing](c, "GET", c.Site+"?wait=100ms", "").Permitted)
		require.Less(t, time.Since(asked), 500*time.Millisecond)
	})
}

func TestAMachineHasNoPermitOnAnOldViewOfItsIsland(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.DeployedOn(t, network, rig.WithAMachine, nil).Run()
		island := c.Plan.Zones[0].Modes[0]
		c.Must("PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
		c.Sever(network, node.Operator(0), c.Agents()...)
		c.Must("PUT", "/v1/islands/"+island.Name+rig.LongWait, "")
		c.Restart(node.Site(island.Switch))
		require.Equal(t, reply.Shed, c.Call("PUT", c.Site+"/permit"+rig.LongWait, rig.Full).Code, "the island has formed")
	})
}

func TestARequestThatStillWaitsUndoesNoLaterReportOfAnIsland(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		name := c.SwitchOf(plan.Island)
		path, older := "/v1/islands/"+name, make(chan reply.Code)
		id := rig.Decoded[sites.Standing](c, "GET", path, "").Node
		c.Stops[c.MoverOf(name)]()
		go func() { older <- c.Call("PUT", path+"?wait=30s", "").Code }()
		time.Sleep(3 * time.Second)
		c.Must("PUT", path+"?already=true&wait=10s", "")
		c.Restart(id)
		time.Sleep(5 * time.Second)
		position, exposed, code := rig.Decoded[sites.Standing](c, "GET", path, "").Position, c.Alarmed("without its settings"), <-older
		require.NotEqual(t, "open", position, "it was reported as formed")
		require.True(t, exposed)
		require.Equal(t, reply.Superseded, code)
	})
}
