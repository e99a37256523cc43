package relay

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// ahead holds a grant whose certificate lacks the followers' signatures. To the leader, that is
// no different from a grant that is slow to arrive.
type ahead struct {
	grant *wire.Grant
	// signed has the two newest that each agent has sent to any node of the process. A grant may arrive after the next epoch's.
	signed map[int][2]node.EpochSignature
}

// take reports whether a signature is news.
func (a *ahead) take(agent int, s node.EpochSignature) bool {
	last := a.signed[agent][0]
	if s == last || cmp.Or(cmp.Compare(s.Term, last.Term), cmp.Compare(s.Epoch, last.Epoch)) < 0 {
		return false
	}
	a.signed[agent] = [2]node.EpochSignature{s, last}
	return true
}

// expectStore readies the disk while a step waits for its signatures. The step itself may not be stored until it has them.
func (n *Node) expectStore(g *wire.Grant) {
	if g.From != plan.Inactive {
		n.cfg.Memory.Expect()
	}
}

// receiveSignature shares it with the neighbours, so the first copy to arrive serves them all.
func (n *Node) receiveSignature(agent int, m *wire.Signed) {
	s := node.EpochSignature{Term: m.Term, Epoch: m.Epoch, Signature: m.Signature}
	news := n.ahead.take(agent, s)
	if news && n.board != nil {
		n.board.Share(agent, s)
	}
}

// shareSignatures passes on the followers' part of a certificate that the leader has sent, for neighbours whose grants went ahead.
func (n *Node) shareSignatures(from node.ID, c *node.Certificate) {
	if c == nil || from != n.leader.Leader || c.Term != n.leader.Term {
		return
	}
	for _, s := range c.Signatures {
		if s.Agent != c.Leader && s.Agent < n.spec.Agents {
			n.receiveSignature(s.Agent, &wire.Signed{Epoch: c.Epoch, Term: c.Term, Signature: s.Signature})
		}
	}
}

// HearSignature implements node.Listener.
func (n *Node) HearSignature(agent int, s node.EpochSignature) {
	news := n.ahead.take(agent, s)
	if news && n.ahead.grant != nil {
		n.cfg.Wake()
	}
}

// complete returns the grant, once, when a majority has signed its epoch.
func (a *ahead) complete(agents int) *wire.Grant {
	g := a.grant
	if g == nil {
		return nil
	}
	c := g.Certificate
	all := slices.Clone(c.Signatures)
	for agent := range agents {
		kept := a.signed[agent]
		i := slices.IndexFunc(kept[:], func(s node.EpochSignature) bool { return s.Epoch == c.Epoch && s.Term == c.Term })
		if i >= 0 && agent != c.Leader && len(all) < node.Majority(agents) {
			all = append(all, node.AgentSignature{Agent: agent, Signature: kept[i].Signature})
		}
	}
	if len(all) < node.Majority(agents) {
		return nil
	}
	slices.SortFunc(all, func(a, b node.AgentSignature) int { return a.Agent - b.Agent })
	a.grant, c.Signatures = nil, all
	return g
}
