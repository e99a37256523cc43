package orders_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// retreat has Ada give an order for F2 at the first API, in vain, and then go to the second.
type retreat struct {
	*rig.TwoAPIs
	id, body string
	// otherwise is the mode that F2 has without the order.
	otherwise string
}

// retreats runs a test on an order for fast trip, and on a waiver.
func retreats(t *testing.T, test func(*retreat)) {
	t.Parallel()
	t.Run("fast trip", func(t *testing.T) {
		rig.InBubble(t, func(t *testing.T, w host.World) { test(fromFastTrip(t, w)) })
	})
	t.Run("waiver", func(t *testing.T) {
		sweeptest.Long(t)
		rig.InBubble(t, func(t *testing.T, w host.World) { test(fromAWaiver(t, w)) })
	})
}

func fromFastTrip(t *testing.T, w host.World) *retreat {
	return &retreat{rig.RunningTwo(t, w, rig.WithModes), "x", `{"mode": "fast-trip", "zones": ["F2"]}`, plan.Normal}
}

func fromAWaiver(t *testing.T, w host.World) *retreat {
	network := rig.WithSecondAPI(w)
	a := rig.Amending(t, network, rig.InSeason)
	g, _ := rig.InSeason()
	a.Must("PUT", rig.RedFlag, rig.FastTrip)
	a.Write(rig.WithNewCTs(rig.WithNewCTs(g, "F1.R2"), "F2.R2"))
	a.Give(0, "")
	return &retreat{rig.BothAPIs(a.Cluster, network), "x", `{"mode": "normal", "zones": ["F2"], "for_rollout": true}`, plan.FastTrip}
}

func (r *retreat) request(method string, at int, wait time.Duration, body any) reply.Code {
	return rig.Order{Method: method, Path: fmt.Sprintf("/v1/orders/%s?by=Ada&wait=%v", r.id, wait), Body: body}.Through(r.Client(r.Urls[at]))
}

func (r *retreat) giveInVain(wait time.Duration) {
	require.Equal(r.T, reply.NotCertified, r.request("PUT", 0, wait, json.RawMessage(r.body)))
}

func (r *retreat) give() {
	require.Empty(r.T, r.request("PUT", 1, 30*time.Second, json.RawMessage(r.body)))
}

func (r *retreat) cancel() { require.Empty(r.T, r.request("DELETE", 1, 30*time.Second, nil)) }

// cameBack watches F2's devices for a while, and then asks both APIs.
func (r *retreat) cameBack() (back bool) {
	for range 400 {
		time.Sleep(10 * time.Millisecond)
		back = back || r.IsIn("F2", plan.FastTrip) != (r.otherwise == plan.FastTrip)
	}
	for _, r.URL = range r.Urls {
		back = back || slices.ContainsFunc(r.StandingOrders(), func(o standing.StandingOrder) bool { return o.ID == r.id })
	}
	return back
}

// sweep cuts the first API off at many timings, each with an id of its own.
func (r *retreat) sweep(before, atTheSecond func()) {
	const ms = time.Millisecond
	var undone []string
	gaps := []time.Duration{0, 1000 * ms, 3000 * ms}[:sweeptest.Size(3, 1)]
	for _, cutFor := range gaps {
		for _, waits := range [][]time.Duration{{100 * ms}, {2000 * ms}, {300 * ms, 300 * ms, 300 * ms}} {
			for _, healAfter := range gaps {
				r.id = fmt.Sprintf("cut-%v-wait-%v-heal-%v", cutFor, waits[0], healAfter)
				before()
				heal := r.Network.Cut(rig.Operator)
				time.Sleep(cutFor)
				for _, wait := range waits {
					r.giveInVain(wait)
				}
				atTheSecond()
				r.cancel()
				time.Sleep(healAfter)
				heal()
				if r.cameBack() {
					undone = append(undone, r.id)
					r.cancel()
				}
			}
		}
	}
	require.Empty(r.T, undone, "%d cancellings were undone", len(undone))
}

// A cancelling also ends whatever its order's owner had given under that id before, and another API has yet to deliver.
func TestNoTimingOfACutUndoesAConfirmedCancelling(t *testing.T) {
	t.Parallel()
	nothing := func() {}
	t.Run("new", func(t *testing.T) { retreats(t, func(r *retreat) { r.sweep(nothing, r.give) }) })
	t.Run("standing", func(t *testing.T) {
		retreats(t, func(r *retreat) { r.sweep(func() { r.give(); time.Sleep(time.Second) }, nothing) })
	})
	t.Run("cancelled", func(t *testing.T) {
		retreats(t, func(r *retreat) { r.sweep(func() { r.give(); r.cancel(); time.Sleep(time.Second) }, nothing) })
	})
}

func TestCancellingAnOrderThatHasRunOutEndsOneThatWaitsWithItsID(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		r := fromFastTrip(t, w)
		r.Must("PUT", "/v1/orders/x?by=Ada&wait=30s", rig.Between(0, 5*time.Second))
		time.Sleep(15 * time.Second)
		heal := r.Network.Cut(rig.Operator)
		r.giveInVain(time.Second)
		r.cancel()
		heal()
		require.False(t, r.cameBack())
	})
}

// centres has an API and some zones' agents in each. The second has only F2's.
func (r *retreat) centres() (nodes [2][]node.ID) {
	nodes = [2][]node.ID{{node.Operator(0)}, {node.Operator(1)}}
	for id := range r.Nodes {
		if id.Role() == node.RoleAgent {
			centre := map[string]int{"F2": 1}[r.Plan.Zones[id.Zone()].Name]
			nodes[centre] = append(nodes[centre], id)
		}
	}
	return nodes
}

// apart cuts both centres off. inCentre brings one back for as long as it takes to do something.
func (r *retreat) apart() (inCentre func(int, func()), heal func()) {
	nodes := r.centres()
	heals := [2]func(){r.Network.Cut(nodes[0]...), r.Network.Cut(nodes[1]...)}
	return func(centre int, do func()) {
		heals[centre]()
		time.Sleep(10 * time.Second)
		do()
		heals[centre] = r.Network.Cut(nodes[centre]...)
	}, func() { heals[0](); heals[1]() }
}

func TestAnOrderThatOnlyOtherZonesKeptDoesNotUndoACancelling(t *testing.T) {
	retreats(t, func(r *retreat) {
		inCentre, heal := r.apart()
		inCentre(0, func() { r.giveInVain(5 * time.Second) })
		inCentre(1, func() { r.give(); r.cancel() })
		heal()
		for range 4 {
			require.False(r.T, r.cameBack())
		}
	})
}

func TestAnOrderOutlastsAnEarlierCancellingThatItsAPIHadNotHeardOf(t *testing.T) {
	retreats(t, func(r *retreat) {
		inCentre, heal := r.apart()
		inCentre(1, func() { r.give(); r.cancel() })
		inCentre(0, func() { r.giveInVain(5 * time.Second) })
		heal()
		r.Await("the order", func() bool { return r.IsIn("F2", plan.FastTrip) != (r.otherwise == plan.FastTrip) })
	})
}

// If two parted centres are each given one order, a cancelling at one of them fails, and names the other's feeders. Repeat it
// once they are joined. Until then the order returns to its whole list, unless it is a waiver, which ends everywhere.
func TestACancellingThatHalfOfTheListMissedErrsTowardsProtection(t *testing.T) {
	retreats(t, func(r *retreat) {
		r.cancelInVainWhileParted()
		r.cancel()
		require.False(r.T, r.cameBack())
	})
}

func (r *retreat) cancelInVainWhileParted() {
	first := r.Plan.Zones[0].Name
	r.body = strings.Replace(r.body, `"F2"`, fmt.Sprintf(`%q, "F2"`, first), 1)
	inCentre, heal := r.apart()
	inCentre(0, func() { r.giveInVain(10 * time.Second) })
	inCentre(1, func() {
		require.Equal(r.T, reply.NotCertified, r.request("PUT", 1, 10*time.Second, json.RawMessage(r.body)))
		require.Equal(r.T, reply.NotCertified, r.request("DELETE", 1, 10*time.Second, nil))
	})
	heal()
	time.Sleep(20 * time.Second)
	require.True(r.T, r.IsIn(first, plan.FastTrip) && r.IsIn("F2", plan.FastTrip))
}

func TestAnOrderThatOutlastsAFailedCancellingRaisesAnAlarm(t *testing.T) {
	retreats(t, func(r *retreat) {
		r.cancelInVainWhileParted()
		if r.otherwise == plan.FastTrip { // a waiver ends everywhere
			require.False(t, r.cameBack())
			return
		}
		for _, r.URL = range r.Urls {
			require.Equal(t, describe.OrderOverdue, r.StandingOrders()[0].State)
			require.Contains(t, r.alarms(), "its cancelling failed")
		}
		r.give()
		require.Equal(t, describe.OrderMet, r.StandingOrders()[0].State)
	})
}

func TestAnOrderThatACancellingNeverFoundRaisesAnAlarm(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		r := fromFastTrip(t, w)
		r.body = r.FirstOnly()
		inCentre, heal := r.apart()
		inCentre(0, r.giveAtTheFirst)
		inCentre(1, func() {
			r.URL = r.Urls[1]
			require.Contains(t, r.TurnedDown("DELETE", "/v1/orders/x?by=Ada", "").Message, "it may yet arrive")
		})
		heal()
		time.Sleep(20 * time.Second)
		require.True(t, r.TripsFast())
		require.Contains(t, r.alarms(), "its cancelling failed")
	})
}

func (r *retreat) giveAtTheFirst() {
	require.Empty(r.T, r.request("PUT", 0, 30*time.Second, json.RawMessage(r.body)))
}

// alarms are the first feeder's.
func (r *retreat) alarms() (texts string) {
	for _, notice := range r.Shown().Attention {
		if notice.Severity == "alarm" {
			texts += notice.Text + "\n"
		}
	}
	return texts
}
