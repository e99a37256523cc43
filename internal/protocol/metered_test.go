package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// dialling is the node.Routes of a gateway that dials out.
type dialling struct {
	node.Routes
	peers []node.ID
}

func (dialling) Elsewhere(node.ID) bool { return false }
func (d dialling) Dials() []node.ID     { return d.peers }

// meter puts the last relay behind NAT on a metered link, and lets it come to rest.
func (w *world) meter(apis int) *member {
	pole, peers := w.members[node.Relay(0, 2)], w.agents()
	for i := range apis {
		peers = append(peers, node.Operator(100+i))
	}
	pole.metered, pole.routes = true, dialling{peers: peers}
	pole.start()
	w.run(80 * time.Second)
	return pole
}

func meteredInFastTrip(t *testing.T, agents, apis int) (w *world, pole *member) {
	w = worldOf(chainWithModes(agents))
	w.order(t, plan.FastTrip)
	w.run(10 * time.Second)
	return w, w.meter(apis)
}

// monthly is the megabytes in 30 days that a node sends and is sent, with labels and with IP and UDP headers.
func (w *world) monthly(id node.ID, over time.Duration) float64 {
	const overhead = 4 + 20 + 8
	total := 0
	for range over / time.Second {
		w.tape = nil
		w.run(time.Second)
		for _, d := range w.tape {
			if d.from == id || d.to == id {
				total += overhead + len(d.bytes)
			}
		}
	}
	return float64(total) / over.Hours() * 24 * 30 / 1e6
}

// A relay with no lease is asked whether it lives only every 3 s, or once a minute on a metered link.
func TestAnIdleRelayCostsLittleOnAMeteredLink(t *testing.T) {
	for _, size := range [][2]int{{3, 1}, {3, 2}, {5, 1}} {
		t.Run(fmt.Sprint(size[0], " agents and ", size[1], " APIs"), func(t *testing.T) {
			w, pole := meteredInFastTrip(t, size[0], size[1])
			cost := w.monthly(pole.id, 550*time.Second)
			t.Logf("%.1f MB", cost)
			require.Less(t, cost, 30.0)
		})
	}
}

func TestADeadNeighbourCostsAMeteredRelayLittle(t *testing.T) {
	w, pole := meteredInFastTrip(t, 3, 1)
	w.members[node.Relay(0, 1)].cut = true
	w.run(time.Minute)
	require.Less(t, w.monthly(pole.id, 275*time.Second), 30.0)
}

func TestALeaderMakesWayOnlyForOneThatReachesItsMeteredRelaysToo(t *testing.T) {
	for _, reaches := range []bool{true, false} {
		w, pole := meteredInFastTrip(t, 3, 1)
		first := w.leader
		w.runWithout(15*time.Second, func(d datagram) bool {
			if d.from == first {
				return d.to == node.Relay(0, 1)
			}
			return d.to == pole.id && !reaches
		})
		require.Equal(t, reaches, w.leader != first)
	}
}

// A metered relay's silence is noticed within a minute. It is then asked twice a second, which a carrier may bill if the modem
// is still on.
func TestAMeteredRelaysAgeIsTrueAndItsSilenceIsNoticedInAMinute(t *testing.T) {
	w, pole := meteredInFastTrip(t, 3, 1)
	for w.view(t).Relays[2].AgeMS > 200 {
		w.run(100 * time.Millisecond)
	}
	pole.cut = true
	w.run(40 * time.Second)
	heard := w.view(t).Relays[2]
	require.True(t, heard.Metered && !heard.Silent)
	require.InDelta(t, 40_200, heard.AgeMS, 200)
	w.run(node.MeteredSilence - 41*time.Second)
	require.True(t, w.view(t).Relays[2].Silent)
}

// A metered relay reports a person, or any change of group, at once. It repeats that until the leader has heard it.
func TestLostNewsFromAMeteredRelayIsRepeated(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w, pole := meteredInFastTrip(t, 3, 1)
		pole.cut = true
		pole.device.TakeControl(3)
		if restarts {
			pole.start()
		}
		w.run(2 * time.Second)
		require.False(t, w.view(t).Relays[2].Local)
		pole.cut = false
		w.run(300 * time.Millisecond)
		require.True(t, w.view(t).Relays[2].Local, "restarts: %t", restarts)
	}
}

func TestAnOrderReachesAMeteredRelayAsFastAsAnother(t *testing.T) {
	took := func(metered bool) time.Duration {
		w, pole := meteredInFastTrip(t, 3, 1)
		pole.metered = metered
		pole.start()
		w.run(40 * time.Second)
		began, group := w.now, pole.device.Read().Group
		w.order(t, plan.Normal)
		w.runUntil(t, func() bool { return pole.device.Read().Group != group })
		return w.now - began
	}
	require.LessOrEqual(t, took(true), took(false))
}

// A transfer asks a metered relay afresh before it is permitted, as an order for a mode does before it finishes.
func TestNoSwitchClosesOnAMeteredGatewaysOldWord(t *testing.T) {
	for _, fenced := range []bool{false, true} {
		p := planWithTie()
		p.Zones[0].Pairs[1].Ordered = false
		never := plan.Conditions{{Bound: plan.Never}}
		p.Zones[0].Relays[2].Valid = []plan.Conditions{never, never, nil}
		w := worldOf(p)
		pole := w.meter(1)
		require.Greater(t, w.view(t).Relays[2].AgeMS, int64(5000))
		if fenced {
			pole.machine.(*relay.Node).Fence([]int{1})
		}
		w.members[tie].request("asks")
		w.run(2 * time.Second)
		require.Equal(t, !fenced, w.position(tie) == plan.Away)
	}
}
