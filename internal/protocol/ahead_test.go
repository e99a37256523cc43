package protocol_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// runWithout runs while losing some datagrams.
func (w *world) runWithout(d time.Duration, lost func(datagram) bool) {
	for range d / tick {
		w.flying = slices.DeleteFunc(w.flying, lost)
		w.run(tick)
	}
}

func TestLostSignaturesCostOneHop(t *testing.T) {
	took := func(agents int, lose bool) time.Duration {
		w := newWorld(agents)
		// Just after a pulse, so that the next cannot be in the way.
		for head := w.members[node.Relay(0, 0)]; w.now != head.pulsed+2*deviceTime; {
			w.run(tick)
		}
		start := w.now
		for w.setOutput(400); w.groups()[0] == 1 && w.now < start+time.Second; {
			w.runWithout(tick, func(d datagram) bool { return lose && d.to.Role() == node.RoleRelay && d.from != w.leader })
		}
		return w.now - start
	}
	for _, agents := range []int{3, 5} {
		require.Equal(t, took(agents, false)+tick, took(agents, true))
	}
}

func TestAGrantSentAheadWaitsForAMajority(t *testing.T) {
	w := newWorld(5)
	head, leader := node.Relay(0, 0), w.leader
	c := node.Certificate{Epoch: 99, Term: w.latest.Term, Leader: leader.Index(), Groups: []plan.Group{2, 2, 2}}
	sign := func(by node.ID) node.Signature { return testKeys(by).Sign(c.Statement(node.Digest{}, 0)) }
	c.Signatures = []node.AgentSignature{{Agent: c.Leader, Signature: sign(leader)}}
	thieves := map[node.ID]*thief{}
	first, second := w.aliases["follower1"], w.aliases["follower2"]
	for _, id := range []node.ID{leader, first, second, node.Relay(0, 1)} {
		thieves[id] = w.steal(id)
		thieves[id].meet(head)
	}
	grant := func(number uint64) {
		thieves[leader].say(head, &wire.Grant{Term: c.Term, Number: number, Group: 2, Stamp: thieves[leader].stamps[head], Lease: time.Second, Certificate: &c})
	}
	tell := func(from, signer node.ID) {
		thieves[from].say(head, &wire.Signed{Epoch: c.Epoch, Term: c.Term, Signature: sign(signer)})
	}

	grant(1000)
	tell(leader, leader)
	tell(first, first)
	tell(first, first)
	tell(node.Relay(0, 1), node.Agent(0, 1))
	tell(second, leader)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
	tell(second, second)
	grant(1001)
	require.Equal(t, []plan.Group{2, 1, 1}, w.groups(), "a true majority must do, or this tests nothing")
}

// withhold keeps the followers' signatures from the leader, and lets their heartbeats through.
func (w *world) withhold(d datagram) bool {
	return d.to == w.leader && d.from.Role() == node.RoleAgent && len(d.bytes) > 140
}

func TestARelayThatIsAheadOfItsLeaderIsRenewed(t *testing.T) {
	w := newWorld(3)
	certified := w.latest.Epoch
	w.setOutput(400)
	w.runWithout(1900*tick, w.withhold)
	require.Equal(t, certified, w.latest.Epoch)
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	require.Less(t, w.plan.Zones[0].Relays[0].Lease, 1800*tick, "its first lease must have run out, or this tests nothing")
}

// In `normal`, the first moves take three hops and a sync: site, leader, follower, relay. Once its own certificate is complete,
// the leader repeats any unanswered grant in full. Until then it names no older epoch to that relay, which may have moved and
// restarted.
func TestARelayThatIsAheadGetsNoOlderEpochAfterARestart(t *testing.T) {
	// The older epoch would move it off its default in one case, and renew that in the other.
	for _, output := range []int{0, 900} {
		w := newWorld(3)
		head := w.members[node.Relay(0, 0)]
		w.setOutput(output)
		w.run(100 * tick)
		w.setOutput(400)
		w.runWithout(50*tick, w.withhold)
		held := head.epoch
		require.Greater(t, held, w.latest.Epoch)

		head.start()
		w.runWithout(1500*tick, w.withhold)
		require.Equal(t, held, head.epoch)
		w.run(time.Second)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	}
}

func TestAMoveIsNotPutOffWhenTheReportOfAPickupIsLost(t *testing.T) {
	w := newWorld(3)
	head := w.members[node.Relay(0, 0)]
	head.device.SetPickup(true)
	w.setOutput(400)
	w.runWithout(10*tick, func(d datagram) bool { return d.from == head.id })
	head.device.SetPickup(false)
	w.run(10*tick + 5*deviceTime) // three moves, the readings before them, and a renewal
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
}

// The relay would refuse it, so only the commands show this. Its leader does not hear of the pickup.
func TestANodeSelectsNothingOnceItHasReadAPickup(t *testing.T) {
	w := newWorld(3)
	head := w.members[node.Relay(0, 0)]
	silent := func(d datagram) bool { return d.from == head.id }
	head.device.SetPickup(true)
	w.runWithout(3*deviceTime, silent)
	before := head.selections
	w.setOutput(400)
	w.runWithout(10*tick+3*deviceTime, silent)
	require.Equal(t, before, head.selections)
	head.device.SetPickup(false)
	w.run(time.Second)
	require.Greater(t, head.selections, before)
}

// The leader must count on a grant that went ahead until a later one is answered, so it has to send one.
func TestAnOvertakenGrantAheadHoldsNothingUp(t *testing.T) {
	signatures := func(w *world) func(datagram) bool {
		return func(d datagram) bool { return d.to.Role() == node.RoleRelay && d.from != w.leader }
	}
	// The site comes back at each moment of the epoch that took note of its trip.
	for _, c := range []struct{ gap, lag time.Duration }{{0, 0}, {1, 0}, {2, 0}, {3, 0}, {4, 0}, {5, 0}, {6, 0}, {7, 0}, {6, 15}, {10, 15}, {14, 15}} {
		w, gap, lag := newWorld(3), c.gap, c.lag*tick
		w.setOutput(400)
		w.run(time.Second)
		// Only slow followers leave it the time to come back between the grant and its certificate.
		w.members[w.aliases["follower1"]].sync, w.members[w.aliases["follower2"]].sync = lag, lag
		w.setOutput(0)
		w.runWithout(gap*tick, signatures(w))
		w.setOutput(400)
		w.events = nil
		w.runWithout(40*tick+w.plan.Zones[0].Relays[2].WriteBound, signatures(w)) // a second move waits out the first
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
		require.Equal(t, w.latest.Epoch, w.members[node.Relay(0, 2)].epoch, "%v\n%v", gap*tick, w.events)
		if gap > 0 {
			require.Contains(t, strings.Join(w.events, ""), "may give level 1", gap*tick)
		}
	}
}

func TestOnlyItsLeaderCanSendAGrantAhead(t *testing.T) {
	w := newWorld(3)
	head, old, next := node.Relay(0, 0), w.leader, w.aliases["follower1"]
	c := node.Certificate{Epoch: 99, Term: w.latest.Term + 1, Leader: next.Index(), Groups: []plan.Group{2, 2, 2}}
	statement := c.Statement(node.Digest{}, 0)
	c.Signatures = []node.AgentSignature{{Agent: c.Leader, Signature: testKeys(next).Sign(statement)}}
	thief := w.steal(old)
	thief.meet(head)
	thief.say(head, &wire.Signed{Epoch: c.Epoch, Term: c.Term, Signature: testKeys(old).Sign(statement)})
	thief.say(head, &wire.Grant{Term: c.Term, Number: 1 << 60, Group: 2, Stamp: thief.stamps[head], Lease: time.Second, Certificate: &c})
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "the old leader spoke in its successor's name")
}

// Nothing was acknowledged, so the entry may go. Its number must not be used again.
func TestAnEpochThatOnlyARelayHadIsNotReused(t *testing.T) {
	w := newWorld(5)
	head, old := w.members[node.Relay(0, 0)], w.leader
	prompt, late := w.aliases["follower1"], w.aliases["follower2"]
	before := w.latest
	var delayed []datagram
	w.setOutput(400)
	w.runWithout(6*tick, func(d datagram) bool {
		if d.from == old && d.to == late {
			delayed = append(delayed, d)
		}
		return d.from == old && d.to.Role() == node.RoleAgent && d.to != prompt
	})

	// Both that signed lose their disks, and one recovers before the entry reaches a third.
	for _, id := range []node.ID{old, prompt} {
		w.members[id].stored = nil
		w.members[id].start()
	}
	w.runWithout(8*tick, func(d datagram) bool { return d.from == old && d.to == late })
	require.Contains(t, strings.Join(w.events, ""), fmt.Sprint(prompt, " recovered up to index ", before.Epoch))
	w.members[old].cut, w.flying = true, delayed
	w.runWithout(4*tick, func(d datagram) bool { return d.from == late && d.to.Role() == node.RoleAgent })
	require.Equal(t, before.Epoch+1, head.epoch)
	require.Equal(t, before.Epoch, w.latest.Epoch)

	w.members[late].cut = true
	for end := w.now + time.Second; w.latest.Term == before.Term && w.now < end; {
		w.runWithout(tick, func(d datagram) bool { return d.from == late })
	}
	require.Equal(t, before.Epoch+2, w.latest.Epoch, "the next number, so the new leader lacks the entry:\n%v", w.events)
	w.run(time.Second)
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	require.Equal(t, w.latest.Epoch, head.epoch)
}
