package api_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// after is the agent so many places along from another.
func after(agent node.ID, places int) node.ID { return node.Agent(0, (agent.Index()+places)%3) }

func TestAnAgentThatOnlyItsLeaderCannotReachStillStandsIn(t *testing.T) {
	for name, away := range map[string]time.Duration{"running": 0, "back from being out": time.Minute} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				network := newNetwork(w)
				c := running(t, network)
				leader := c.leader()
				c.sever(network, leader, after(leader, 1))
				heal := network.cut(after(leader, 1))
				time.Sleep(away)
				heal()
				time.Sleep(10 * time.Second)
				for range 40 {
					time.Sleep(2 * time.Second)
					require.Empty(t, c.shownOut())
				}
				require.Equal(t, leader, c.leader())
				c.stops[leader]()
				c.must("PUT", c.zone+"/hold?wait=2s", "")
			})
		})
	}
}

func TestAnAgentThatSpeaksButHearsNobodyIsOut(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		deaf := after(c.leader(), 1)
		c.sever(network, deaf, after(deaf, 1), after(deaf, 2))
		network.counting.Lock()
		network.severed = slices.DeleteFunc(network.severed, func(h hop) bool { return h.from == deaf })
		network.counting.Unlock()
		time.Sleep(45 * time.Second)
		require.Equal(t, []node.ID{deaf}, c.shownOut())
	})
}

// Each API shares a centre with one agent, and the link between the centres is cut. Both still reach the witness.
func TestALeaderMakesWayForAnAgentThatMoreAPIsReach(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		west := c.leader()
		east, witness := after(west, 1), after(west, 2)
		c.sever(c.network, east, west, node.Operator(1))
		c.sever(c.network, node.Operator(0), west, node.Operator(1))
		cut := time.Now()
		require.Empty(t, c.mode(plan.FastTrip).through(c.client(c.urls[0])))
		t.Log(time.Since(cut))
		require.Equal(t, witness, c.leader())
		term := c.shown().Term
		time.Sleep(2 * time.Minute)
		require.Equal(t, term, c.shown().Term)
	})
}

func TestNoLeaderMakesWayForAnAPIThatComesAndGoes(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		term := c.shown().Term
		for i := range time.Duration(12) {
			heal := c.network.cut(node.Operator(0))
			time.Sleep(4*time.Second + i*1130*time.Millisecond)
			heal()
			time.Sleep(i * 700 * time.Millisecond)
		}
		require.Equal(t, term, c.shown().Term)
	})
}

func TestNoLeaderMakesWayWhereEachAgentIsReachedByOneAPI(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		leader, term := c.leader(), c.shown().Term
		c.sever(c.network, node.Operator(0), leader)
		c.sever(c.network, node.Operator(1), after(leader, 1), after(leader, 2))
		time.Sleep(2 * time.Minute)
		require.Equal(t, term, c.shown().Term)
	})
}

func TestAnOrderThatIsGivenWhileNoAPIIsReadyGoesToTheFirstThatIs(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		c.network.cut(node.Operator(0))
		heal := c.network.cut(node.Operator(1))
		time.Sleep(5 * time.Second)
		code := c.mode(plan.FastTrip).meanwhile(c.client(c.urls[:]...))
		time.Sleep(3 * time.Second)
		heal()
		healed := time.Now()
		require.Empty(t, <-code)
		require.Less(t, time.Since(healed), 2*time.Second)
	})
}

func TestASilentAPIIsWaitedForOnceThoughTheOtherIsNotReadyYet(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningTwo(t, w, withModes)
		c.silenceTheFirst()
		c.network.cut(node.Operator(1))
		time.Sleep(5 * time.Second)
		asked := time.Now()
		require.Empty(t, order{"GET", "/healthz", nil}.through(c.client(c.urls[:]...)))
		require.Less(t, time.Since(asked), time.Second)
	})
}
