package relays_test

import (
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// needed is a feeder in normal whose fast trip needs a relay that was bypassed to finish a restoration.
type needed struct {
	*rig.Geared
	relay        node.ID
	name, bypass string
}

func withANeededRelayBypassed(t *testing.T, w host.World) needed {
	var r int
	g := rig.RunningGearedOn(t, w, plan.Restoration, emulate.SwitchProfile(gateway.Modbus), func(p *plan.Plan) {
		zone := *p.Zones[0] // other tests share the plan's
		modes := slices.Clone(zone.Modes)
		zone.Modes = modes
		p.Zones = append([]*plan.Zone{&zone}, p.Zones[1:]...)
		tie := modes[slices.IndexFunc(modes, func(m plan.Mode) bool { return m.Kind == plan.Restoration })]
		r = tie.Moves[slices.IndexFunc(tie.Moves, func(m plan.Move) bool { return slices.Contains(tie.Spares, m.Relay) })].Relay
		for i := range modes {
			if plan.ForFire(modes[i].Name) || modes[i].From != "" {
				modes[i].Spares = nil
			}
		}
		require.NoError(t, p.Seal())
	})
	n := needed{Geared: g, relay: node.Relay(0, r), name: g.Plan.Zones[0].Relays[r].Name}
	n.bypass = "/v1/relays/" + url.PathEscape(n.name) + "/bypass"
	g.Must("PUT", g.Path+rig.LongWait, "")
	g.Stops[n.relay]()
	time.Sleep(10 * time.Second)
	g.Call("DELETE", g.Path+"?wait=2s", "")
	g.Mutex.Lock()
	g.Bypassed = n.name
	g.Mutex.Unlock()
	g.Must("PUT", n.bypass+rig.LongWait, "")
	g.AwaitShown("home")
	g.Await("normal", func() bool { return n.zone().Change == nil })
	require.NotEmpty(t, n.reclosers())
	return n
}

func (n needed) zone() describe.Zone {
	return rig.Decoded[describe.Zone](n.Cluster, "GET", n.Zone+rig.LongWait, "")
}

func (n needed) reclosers() []string { return n.ReclosersBut(n.relay.Index()) }

// isHalted reports whether nothing recloses, and every relay in service still has the curves of normal's default.
func (n needed) isHalted() bool {
	zone := n.Plan.Zones[0]
	for r, group := range n.Groups() {
		if r != n.relay.Index() && group != zone.Relays[r].Default() && group != zone.OneShotStep(zone.ForFastTrip(), r) {
			return false
		}
	}
	return len(n.reclosers()) == 0
}

// finish reinstates the relay, and requires that nothing recloses on the way to fast trip.
func (n needed) finish() {
	n.Start(n.relay)
	done := make(chan rig.Answer)
	go func() { done <- n.Call("DELETE", n.bypass+rig.LongWait, "") }()
	n.Throughout(5*time.Second, "no reclosing", func() bool { return len(n.reclosers()) == 0 })
	require.Empty(n.T, (<-done).Code)
	n.AwaitGroups(n.InMode(plan.FastTrip))
}

func TestReclosingStopsBesideABypassedRelayThatTheFastTripNeeds(t *testing.T) {
	for _, order := range []string{"plain", "standing"} {
		t.Run(order, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				n := withANeededRelayBypassed(t, w)
				path := map[string]string{"plain": n.Zone + "/mode", "standing": "/v1/orders/fire"}[order]
				answer := n.Call("PUT", path+"?wait=2s", rig.FastTrip)
				require.Equal(t, reply.NotFinished, answer.Code)
				require.Contains(t, string(answer.Body), n.name+", which is bypassed")
				require.True(t, n.isHalted())
				n.Without(n.Leader())
				n.Throughout(15*time.Second, "side steps alone", n.isHalted)
				zone := n.zone()
				require.Equal(t, picture.Changing, *zone.Mode)
				require.Equal(t, []picture.Wait{{Name: n.name, Why: "is bypassed", Remedy: "reinstate it"}}, zone.Change.WaitsFor)
				n.finish()
			})
		})
	}
}

func TestAFastTripThatWaitsForABypassedRelayCanBeCalledOff(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := withANeededRelayBypassed(t, w)
		before := n.Groups()
		n.Call("PUT", n.Zone+"/mode?wait=2s", rig.FastTrip)
		require.True(t, n.isHalted())
		n.Must("PUT", n.Zone+"/mode"+rig.LongWait, `{"mode": "normal"}`)
		require.Equal(t, before, n.Groups())
	})
}

func TestAReleasedRelayKeepsNormalsCurvesBesideABypassedRelayThatTheFastTripNeeds(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := withANeededRelayBypassed(t, w)
		n.Call("PUT", n.Zone+"/mode?wait=2s", rig.FastTrip)
		for r, fast := range n.InMode(plan.FastTrip) {
			if id := node.Relay(0, r); id != n.relay && fast != n.Groups()[r] {
				n.SetAtPanel(id, fast)
				n.AwaitTheirs(id)
				n.PutBack(id)
				n.Await("its side step", n.isHalted)
			}
		}
		n.finish()
	})
}

func TestANewLogGoesOnWithAFastTripThatWaitsForABypassedRelay(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := withANeededRelayBypassed(t, w)
		n.Call("PUT", n.Zone+"/mode?wait=2s", rig.FastTrip)
		n.LoseLog(0)
		time.Sleep(5 * time.Second)
		n.Call("PUT", "/v1/begin?wait=10s", fmt.Sprintf(`{"all": true, "mode": "fast-trip", "bypassed": [%q]}`, n.name))
		n.Throughout(5*time.Second, "side steps alone", n.isHalted)
		n.finish()
	})
}

func TestAHoldTurnsAFeederRoundBesideABypassedRelayThatTheFastTripNeeds(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := withANeededRelayBypassed(t, w)
		n.Call("PUT", n.Zone+"/mode?wait=2s", rig.FastTrip)
		require.True(t, n.isHalted())
		mend := n.Without(node.Relay(0, 0)) // so that the way back stalls
		n.Call("PUT", n.Zone+"/mode?wait=2s", rig.Normal)
		require.NotEmpty(t, n.reclosers())
		n.Call("PUT", n.Zone+"/hold?wait=2s&id=crew", "")
		require.True(t, n.isHalted())
		mend()
		n.Throughout(15*time.Second, "side steps alone", n.isHalted)
		n.finish()
	})
}
