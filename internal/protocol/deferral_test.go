package protocol_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// spokenTo reports whether the leader has sent a node anything that is on the tape.
func (w *world) spokenTo(id node.ID) bool {
	return slices.ContainsFunc(w.tape, func(d datagram) bool { return d.from == w.leader && d.to == id })
}

// quietChange is a status that moves no relay, and needs no permit.
func (w *world) quietChange() {
	inverter := w.members[solarSite].inverter
	w.setOutput(int(inverter.Output().Output) + 50)
}

func generating(w *world) *world {
	w.setOutput(100)
	w.run(2 * time.Second)
	w.quietChange()
	w.run(20 * tick)
	w.tape, w.events = nil, nil
	return w
}

// When a machine dies, many zones have a new leader at once, and few have work. So a new leader first asks only the nodes that
// something waits for. It asks the rest within 400 ms of its predecessor's last word, or 250 ms if a site has news, or sooner
// if a lease needs that.
func TestANewLeaderAsksIdleRelaysLaterButTheyLearnItsEpochInTime(t *testing.T) {
	w := generating(newWorld(3))
	died := w.now
	w.quietChange()
	w.succeed(t)
	w.run(20 * tick)
	require.Contains(t, strings.Join(w.events, ""), "saved", "the site that waits is answered")
	require.False(t, w.spokenTo(headRelay))
	w.run(died + 250*tick - w.now)
	for r := range 3 {
		require.Equal(t, w.latest.Epoch, w.members[node.Relay(0, r)].epoch)
	}
}

// For a change of mode, a new leader asks the relays and the switches at once. It asks every node for a lease or a permit, and
// in a zone with a person's relay, a bypass or a lost log.
func TestADeferralEndsWhenASiteWantsAPermit(t *testing.T) {
	w := generating(newWorld(3))
	w.quietChange()
	w.succeed(t)
	w.run(10 * tick)
	w.setOutput(900)
	w.run(60 * tick)
	require.Equal(t, []plan.Group{3, 3, 3}, w.groups())
	require.EqualValues(t, 2, w.members[solarSite].limit)
}

func TestALeaderThatFollowsAShortTermDefersNothing(t *testing.T) {
	w := generating(newWorld(5))
	for range 2 {
		w.quietChange()
		w.succeed(t)
		w.run(10 * tick)
	}
	require.True(t, w.spokenTo(headRelay))
}

// The zone's leases are the shortest that a plan may have.
//
// Renewals are as frequent as the tightest lease and the measured round trip need. A relay whose lease could not be kept is
// assigned its default, so slow links cost gain and cause no fallbacks.
func TestTheTightestLeaseOutlastsAnElection(t *testing.T) {
	for _, far := range []time.Duration{0, 20 * tick} {
		for phase := time.Duration(0); phase < 200*tick; phase += 25 * tick {
			p := chain(3)
			p.Zones[0].Relays[0].Lease, p.Zones[0].Relays[0].Timeout = plan.ShortestLease(50*tick), 320*tick
			w := generating(worldOf(p))
			killAt := w.now + 2*time.Second + phase
			w.runSlow(4*time.Second, func(id node.ID) bool {
				if killAt != 0 && w.now >= killAt {
					require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
					w.members[w.leader].machine, w.events, killAt = nil, nil, 0
				}
				return id.Role() == node.RoleRelay
			}, func() time.Duration { return far })
			require.Contains(t, strings.Join(w.events, ""), "leads term")
			require.NotContains(t, strings.Join(w.events, ""), "on group", "%v away, at %v", far, phase)
		}
	}
}
