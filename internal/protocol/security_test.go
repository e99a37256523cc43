package protocol_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// thief holds one node's key, and says what it likes in that node's name.
type thief struct {
	w    *world
	link *link.Link
	// stamps has each peer's latest clock reading.
	stamps map[node.ID]node.Time
}

func (w *world) steal(id node.ID) *thief {
	m := w.members[id]
	t := &thief{w: w, link: link.New(m.config()), stamps: map[node.ID]node.Time{}}
	m.machine, m.process, m.writing = t, nil, nil
	return t
}

func (t *thief) Receive(now node.Time, datagram []byte) {
	if m, ok := t.link.Open(now, datagram); ok {
		t.stamps[m.From] = m.Stamp
	}
}

func (*thief) Step(node.Time) node.Time { return node.Never }

func (t *thief) meet(id node.ID) {
	t.link.Send(t.w.now, id, nil)
	t.w.run(10 * tick)
}

func (t *thief) say(to node.ID, v codec.Value) {
	t.link.Send(t.w.now, to, v)
	t.w.run(3 * tick)
	if _, moves := v.(*wire.Grant); moves {
		t.w.run(2 * deviceTime) // a renewal may be ahead of it
	}
}

func TestOneAgentsKeyMovesNoRelay(t *testing.T) {
	for _, whose := range []string{"leader", "follower1"} {
		w := newWorld(3)
		id, head := w.aliases[whose], node.Relay(0, 0)
		genuine := w.latest
		thief := w.steal(id)
		thief.meet(head)
		require.NotZero(t, thief.stamps[head], "the key must open the link, or this tests nothing")

		forge := func(term uint64, group plan.Group, signers ...int) *node.Certificate {
			c := &node.Certificate{Epoch: 99, Term: term, Leader: id.Index(), Groups: []plan.Group{group, group, group}}
			for _, signer := range signers {
				c.Signatures = append(c.Signatures, node.AgentSignature{Agent: signer, Signature: testKeys(id).Sign(c.Statement(node.Digest{}, 0))})
			}
			return c
		}
		number := uint64(1000)
		for _, group := range []plan.Group{2, 3} {
			altered := genuine
			altered.Epoch, altered.Groups = 99, []plan.Group{group, group, group}
			for _, term := range []uint64{genuine.Term, genuine.Term + 1} {
				for _, c := range []*node.Certificate{
					nil, &genuine, &altered, forge(term, group, id.Index()),
					forge(term, group, id.Index(), id.Index()), forge(term, group, 0, 1, 2),
				} {
					number++
					thief.say(head, &wire.Grant{Term: term, Number: number, Group: group, Stamp: thief.stamps[head], Lease: time.Second, Certificate: c})
					require.Equal(t, []plan.Group{1, 1, 1}, w.groups(), "%s, group %d, term %d, %+v", whose, group, term, c)
				}
			}
		}

		// Nor has it turned the relay against the true leader.
		w.run(time.Second)
		w.setOutput(400)
		w.run(100 * tick)
		require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
	}
}

func TestANodeSpeaksOnlyForItself(t *testing.T) {
	w := newWorld(3)
	thief := w.steal(node.Relay(0, 0))
	thief.meet(w.leader)
	thief.say(w.leader, &wire.SiteReport{Term: w.latest.Term, Seq: 50, Wish: 2, Status: plan.Status{Connected: true, Output: 900}})
	thief.say(w.leader, &wire.Ask{Place: []wire.Hold{{Subject: wire.WholeZone}}})
	w.run(100 * tick)
	require.Empty(t, w.events)
}

func TestRecordedAndDamagedDatagramsChangeNothing(t *testing.T) {
	w := newWorld(3)
	for _, output := range []int{900, 0, 400} {
		w.setOutput(output)
		w.run(100 * tick)
	}
	w.members[node.Site(0)].start()
	w.members[node.Relay(0, 0)].start()
	w.run(time.Second)
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())

	w.events = nil
	random := rand.New(rand.NewPCG(1, 2))
	for _, d := range slices.Clone(w.tape) {
		damaged := slices.Clone(d.bytes)
		damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
		w.flying = append(w.flying, d, datagram{d.to, d.from, d.bytes},
			datagram{d.from, d.to, damaged}, datagram{d.from, d.to, d.bytes[:random.IntN(len(d.bytes))]})
		w.run(tick)
	}
	require.Empty(t, w.events)
}

// An order never waits. Neither does an epoch that moves a relay, unless one site starts over 100 of those in a second.
func TestAFloodingSiteStartsFewEpochs(t *testing.T) {
	w := newWorld(3)
	before := w.latest.Epoch
	for i := range 2000 {
		w.setOutput(100 + i%100)
		w.run(tick)
	}
	require.InDelta(t, 200, w.latest.Epoch-before, 25)
	require.Equal(t, []plan.Group{2, 2, 2}, w.groups())
}

func TestAFlappingRelayIsLeftOnItsDefault(t *testing.T) {
	w := newWorld(3)
	moves, last := 0, w.groups()[0]
	for i := range 40 {
		w.members[node.Relay(0, 1)].cut = i%2 == 0
		w.run(1500 * tick)
		if head := w.groups()[0]; head != last {
			moves, last = moves+1, head
		}
	}
	require.LessOrEqual(t, moves, 5, "moves of its backup in 20 flaps")
	w.run(15 * time.Second)
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}

// FuzzAuthenticatedBody has a relay's key and a site's key say anything to the leader, and
// the leader's say anything to them. Nothing may panic, and no relay may leave its group.
func FuzzAuthenticatedBody(f *testing.F) {
	for _, v := range []codec.Value{
		&wire.Grant{Term: 2, Number: 99, Group: 2}, &wire.RelayReport{Term: 2, Group: 200},
		&wire.SiteReport{Term: 2, Wish: 9}, &wire.SiteGrant{Term: 2, Permit: 200}, &wire.Notice{},
	} {
		f.Add(codec.AppendMessage(nil, v))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, stolen := range []node.ID{node.Relay(0, 0), node.Site(0), 0} {
			w := newWorld(3)
			targets := []node.ID{w.leader}
			if stolen == 0 {
				stolen, targets = w.leader, []node.ID{node.Relay(0, 2), node.Site(0)}
			}
			thief := w.steal(stolen)
			for _, to := range targets {
				thief.meet(to)
				thief.say(to, raw(body))
			}
			if stolen.Role() == node.RoleAgent {
				require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
			}
		}
	})
}

type raw []byte

func (r raw) Fields(c *codec.Codec) { codec.Fixed(c, r) }
