package relay

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// ahead holds a grant whose certificate lacks the followers' signatures. To the leader, that is
// no different from a grant that is slow to arrive.
type ahead struct {
	grant *wire.Grant
	// signed has the newest that each agent has sent to any node of the process.
	signed map[int]node.EpochSignature
}

// take reports whether a signature is news.
func (a *ahead) take(agent int, s node.EpochSignature) bool {
	last := a.signed[agent]
	if s == last || cmp.Or(cmp.Compare(s.Term, last.Term), cmp.Compare(s.Epoch, last.Epoch)) < 0 {
		return false
	}
	a.signed[agent] = s
	return true
}

// receiveSignature shares it with the neighbours. Each is sent its own, so the first copy to arrive then serves them all.
func (n *Node) receiveSignature(agent int, m *wire.Signed) {
	s := node.EpochSignature{Term: m.Term, Epoch: m.Epoch, Signature: m.Signature}
	news := n.ahead.take(agent, s)
	if news && n.board != nil {
		n.board.Share(agent, s)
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
		if s := a.signed[agent]; agent != c.Leader && s.Epoch == c.Epoch && s.Term == c.Term && len(all) < node.Majority(agents) {
			all = append(all, node.AgentSignature{Agent: agent, Signature: s.Signature})
		}
	}
	if len(all) < node.Majority(agents) {
		return nil
	}
	slices.SortFunc(all, func(a, b node.AgentSignature) int { return a.Agent - b.Agent })
	a.grant, c.Signatures = nil, all
	return g
}
