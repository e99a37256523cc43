package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// witness returns an agent's genuine voucher for a relay.
func witness(agent, relay node.ID, claim link.Claim) wire.AgentVoucher {
	l := link.New(node.Config{ID: agent, Keys: testKeys(agent)})
	return wire.AgentVoucher{Agent: agent.Index(), Voucher: l.Vouch(relay, claim)}
}

func notice(claim link.Claim, witnesses ...wire.AgentVoucher) *wire.Notice {
	witnesses = slices.Clone(witnesses)
	slices.SortFunc(witnesses, func(a, b wire.AgentVoucher) int { return a.Agent - b.Agent })
	return &wire.Notice{Claim: claim, Vouchers: witnesses}
}

func TestRelaysThatStayHoldAnEpochOneHopAfterItIsCertified(t *testing.T) {
	for _, agents := range []int{3, 5} {
		w := newWorld(agents)
		w.setOutput(400)
		w.run(100 * tick)
		for i := 1; i <= agents/2; i++ {
			w.members[w.aliases[fmt.Sprint("follower", i)]].cut = true
		}
		for output := 401; output < 405; output++ {
			before := w.latest.Epoch
			w.setOutput(output)
			for range 20 {
				if w.run(tick); w.latest.Epoch > before {
					break
				}
			}
			w.run(tick)
			for r := range 3 {
				require.Equal(t, before+1, w.members[node.Relay(0, r)].epoch, "%d agents, relay %d", agents, r)
			}
		}
	}
}

// A relay that need not move gets a **notice** of the epoch, which needs no answer. In place of signatures it has a majority's
// **vouchers**, which are far cheaper to check. Each is a short MAC on the epoch and the relay's group, under the secret that
// one agent shares with that relay.
func TestANoticeNeedsAMajoritysVouchers(t *testing.T) {
	w := newWorld(5)
	head, leader, first, second := node.Relay(0, 0), w.leader, w.aliases["follower1"], w.aliases["follower2"]
	held := w.members[head].epoch
	claim := link.Claim{Epoch: 99, Term: w.latest.Term, Leader: leader.Index(), Group: 1}
	vary := func(change func(*link.Claim)) link.Claim {
		other := claim
		change(&other)
		return other
	}
	one, two := witness(first, head, claim), witness(second, head, claim)
	both := func(c link.Claim) *wire.Notice { return notice(c, witness(first, head, c), witness(second, head, c)) }
	earlier := vary(func(c *link.Claim) { c.Epoch-- })
	later := vary(func(c *link.Claim) { c.Term++ })
	slower := vary(func(c *link.Claim) { c.Group++ })
	rival := vary(func(c *link.Claim) { c.Leader = w.aliases["follower3"].Index() })

	follower := w.steal(w.aliases["follower4"])
	follower.meet(head)
	follower.say(head, both(claim))
	require.Equal(t, held, w.members[head].epoch, "from a follower")

	thief := w.steal(leader)
	thief.meet(head)
	for name, n := range map[string]*wire.Notice{
		"the leader alone":          notice(claim),
		"two of five":               notice(claim, one),
		"one follower twice":        notice(claim, one, one),
		"the leader twice":          notice(claim, one, witness(leader, head, claim)),
		"a sixth agent":             notice(claim, one, witness(node.Agent(0, 5), head, claim)),
		"a blank voucher":           notice(claim, one, wire.AgentVoucher{Agent: two.Agent}),
		"made by the leader":        notice(claim, one, wire.AgentVoucher{Agent: two.Agent, Voucher: witness(leader, head, claim).Voucher}),
		"from another zone":         notice(claim, one, witness(node.Agent(1, two.Agent), head, claim)),
		"for another relay":         notice(claim, one, witness(second, node.Relay(0, 1), claim)),
		"for another epoch":         notice(claim, one, witness(second, head, earlier)),
		"for another term":          notice(claim, one, witness(second, head, later)),
		"for another group":         notice(claim, one, witness(second, head, slower)),
		"for another leader":        notice(claim, one, witness(second, head, rival)),
		"all for another term":      both(later),
		"all for another leader":    both(rival),
		"all for a group it is not": both(slower),
	} {
		thief.say(head, n)
		require.Equal(t, held, w.members[head].epoch, name)
	}
	thief.say(head, both(claim))
	require.Equal(t, claim.Epoch, w.members[head].epoch, "a true majority must do, or this tests nothing")

	// Vouchers move nothing, even in the epoch that they brought.
	unsigned := &node.Certificate{Epoch: claim.Epoch, Term: claim.Term, Leader: claim.Leader, Groups: []plan.Group{2, 2, 2}}
	thief.say(head, &wire.Grant{Term: claim.Term, Number: 1000, Group: 2, Stamp: thief.stamps[head], Lease: 1000 * tick, Certificate: unsigned})
	require.Equal(t, []plan.Group{1, 1, 1}, w.groups())
}

func TestAChangeOfModeCostsARelayAGrantAReportAndOneNotice(t *testing.T) {
	w := worldOf(chainWithModes(3))
	w.order(t, "hold")
	w.run(1500 * tick)
	w.tape = nil
	w.order(t, plan.FastTrip)
	w.run(100 * tick)
	middle := node.Relay(0, 1)
	var in, out int
	for _, d := range w.tape {
		if d.from == middle {
			out++
		} else if d.to == middle && d.from == w.leader {
			in++
		}
	}
	require.Equal(t, []plan.Group{4, 4, 4}, w.groups())
	require.Equal(t, w.latest.Epoch, w.members[middle].epoch)
	require.Equal(t, [2]int{2, 1}, [2]int{in, out})
}
