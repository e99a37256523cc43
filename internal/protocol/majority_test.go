package protocol_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Any majority's signatures make a certificate, so a leader with a slow disk holds nothing up. A signer that has lost its disk
// meanwhile gets the entry back from the leader's memory when it recovers.
func TestAChangeIsSavedAndFollowedBeforeTheLeadersDiskHasIt(t *testing.T) {
	for _, agents := range []int{3, 5} {
		w := newWorld(agents)
		leader := w.members[w.leader]
		before := leader.stored
		leader.sync = 200 * tick
		w.setOutput(400)
		w.run(60 * tick)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
		require.Contains(t, strings.Join(w.events, ""), "saved in epoch")

		moved := w.latest.Epoch
		w.setOutput(300)
		w.run(130 * tick)
		require.Greater(t, w.members[node.Relay(0, 0)].epoch, moved, "a relay that stays learns the epoch too")
		require.Equal(t, before, leader.stored)
		require.False(t, w.latest.SignedBy(w.latest.Leader))
		w.run(time.Second)
		require.Equal(t, leader.id, w.leader)
	}
}

func TestWhatFollowersCertifiedOutlivesAPowerCutAndALostDisk(t *testing.T) {
	for _, lost := range []string{"leader", "follower1", "follower2"} {
		w := newWorld(3)
		w.members[w.leader].sync = 200 * tick
		w.setOutput(400)
		w.run(30 * tick)
		saved := w.latest
		require.False(t, saved.SignedBy(saved.Leader))

		w.members[w.leader].sync, w.members[w.aliases[lost]].stored, w.members[node.Site(0)].cut = 0, nil, true
		for i := range 3 {
			w.members[node.Agent(0, i)].start()
		}
		for end := w.now + 5*time.Second; w.latest.Term == saved.Term && w.now < end; {
			w.run(tick)
		}
		require.Equal(t, saved.Epoch+2, w.latest.Epoch, "the next term's empty entry comes between")
	}
}

func TestALeaderWhoseDiskHangsResignsThoughItsEpochsAreCertified(t *testing.T) {
	w := newWorld(3)
	old := w.leader
	w.members[old].sync = time.Minute
	for i := range 25 {
		w.setOutput(100 + i)
		w.run(30 * tick)
	}
	require.NotEqual(t, old, w.leader)
}

func TestOneSlowWriteCostsNoLeaderInMidChange(t *testing.T) {
	for sync, stays := range map[time.Duration]bool{700 * time.Millisecond: true, 4 * time.Second: true, time.Minute: false} {
		w := onDefaults(t, nil, threeWaves())
		old := w.leader
		w.members[old].sync = sync
		w.play(t, "cut r0.2; order fast-trip; run 100ms")
		w.members[old].sync = 0
		w.play(t, "run 5500ms")
		require.Equal(t, stays, w.leader == old, "a write of %v", sync)
	}
}

// completes reports whether a relay moves on a grant that is sent ahead with one agent's signature, some terms after the one that it follows.
func completes(signer string, laterBy uint64) bool {
	w := newWorld(3)
	head, first, second := node.Relay(0, 0), w.aliases[signer], w.aliases["follower2"]
	c := node.Certificate{Epoch: 99, Term: w.latest.Term + laterBy, Leader: w.leader.Index(), Groups: []plan.Group{2, 2, 2}}
	statement := c.Statement(node.Digest{}, 0)
	c.Signatures = []node.AgentSignature{{Agent: first.Index(), Signature: testKeys(first).Sign(statement)}}
	leader, follower := w.steal(w.leader), w.steal(second)
	leader.meet(head)
	follower.meet(head)
	follower.say(head, &wire.Signed{Epoch: c.Epoch, Term: c.Term, Signature: testKeys(second).Sign(statement)})
	leader.say(head, &wire.Grant{Term: c.Term, Number: 1000, Group: 2, Stamp: leader.stamps[head], Lease: time.Second, Certificate: &c})
	return w.groups()[0] == 2
}

func TestARelayCompletesOnlyWhatItsLeaderHasSigned(t *testing.T) {
	require.True(t, completes("leader", 0))
	require.False(t, completes("follower1", 0))
}

func TestARelayDoesNotCompleteATermsFirstCertificate(t *testing.T) {
	require.False(t, completes("leader", 1))
}

func TestACertificateThatOnlyRelaysHoldSavesNothing(t *testing.T) {
	w := newWorld(3)
	w.setOutput(400)
	w.runWithout(100*tick, w.withhold)
	require.Equal(t, plan.Group(2), w.groups()[0])
	require.NotContains(t, strings.Join(w.events, ""), "saved in epoch")
}
