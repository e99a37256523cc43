package failures_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// after is the agent so many places along from another.
func after(agent node.ID, places int) node.ID { return node.Agent(0, (agent.Index()+places)%3) }

func TestAnAgentThatOnlyItsLeaderCannotReachStillStandsIn(t *testing.T) {
	for name, away := range map[string]time.Duration{"running": 0, "back from being out": time.Minute} {
		t.Run(name, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				network := rig.NewNetwork(w)
				c := rig.Running(t, network)
				leader := c.Leader()
				c.Sever(network, leader, after(leader, 1))
				heal := network.Cut(after(leader, 1))
				time.Sleep(away)
				heal()
				time.Sleep(10 * time.Second)
				for range 40 {
					time.Sleep(2 * time.Second)
					require.Empty(t, shownOut(c))
				}
				require.Equal(t, leader, c.Leader())
				c.Stops[leader]()
				c.Must("PUT", c.Zone+"/hold?wait=2s", "")
			})
		})
	}
}

func TestAnAgentThatSpeaksButHearsNobodyIsOut(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		deaf := after(c.Leader(), 1)
		c.Sever(network, deaf, after(deaf, 1), after(deaf, 2))
		network.Counting.Lock()
		network.Severed = slices.DeleteFunc(network.Severed, func(h rig.Hop) bool { return h.From == deaf })
		network.Counting.Unlock()
		time.Sleep(45 * time.Second)
		require.Equal(t, []node.ID{deaf}, shownOut(c))
	})
}

// Each API shares a centre with one agent, and the link between the centres is cut. Both still reach the witness.
func TestALeaderMakesWayForAnAgentThatMoreAPIsReach(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		west := c.Leader()
		east, witness := after(west, 1), after(west, 2)
		c.Sever(c.Network, east, west, node.Operator(1))
		c.Sever(c.Network, node.Operator(0), west, node.Operator(1))
		cut := time.Now()
		require.Empty(t, c.Mode(plan.FastTrip).Through(c.Client(c.Urls[0])))
		t.Log(time.Since(cut))
		require.Equal(t, witness, c.Leader())
		term := c.Shown().Term
		time.Sleep(2 * time.Minute)
		require.Equal(t, term, c.Shown().Term)
	})
}

func TestNoLeaderMakesWayForAnAPIThatComesAndGoes(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		term := c.Shown().Term
		for i := range time.Duration(12) {
			heal := c.Network.Cut(node.Operator(0))
			time.Sleep(4*time.Second + i*1130*time.Millisecond)
			heal()
			time.Sleep(i * 700 * time.Millisecond)
		}
		require.Equal(t, term, c.Shown().Term)
	})
}

func TestNoLeaderMakesWayWhereEachAgentIsReachedByOneAPI(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		leader, term := c.Leader(), c.Shown().Term
		c.Sever(c.Network, node.Operator(0), leader)
		c.Sever(c.Network, node.Operator(1), after(leader, 1), after(leader, 2))
		time.Sleep(2 * time.Minute)
		require.Equal(t, term, c.Shown().Term)
	})
}

func TestAnOrderThatIsGivenWhileNoAPIIsReadyGoesToTheFirstThatIs(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		c.Network.Cut(node.Operator(0))
		heal := c.Network.Cut(node.Operator(1))
		time.Sleep(5 * time.Second)
		code := c.Mode(plan.FastTrip).Meanwhile(c.Client(c.Urls[:]...))
		time.Sleep(3 * time.Second)
		heal()
		healed := time.Now()
		require.Empty(t, <-code)
		require.Less(t, time.Since(healed), 2*time.Second)
	})
}

func TestASilentAPIIsWaitedForOnceThoughTheOtherIsNotReadyYet(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningTwo(t, w, rig.WithModes)
		c.SilenceTheFirst()
		c.Network.Cut(node.Operator(1))
		time.Sleep(5 * time.Second)
		asked := time.Now()
		require.Empty(t, rig.Order{Method: "GET", Path: "/healthz", Body: nil}.Through(c.Client(c.Urls[:]...)))
		require.Less(t, time.Since(asked), time.Second)
	})
}
