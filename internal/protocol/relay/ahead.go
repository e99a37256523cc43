package relay

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// ahead holds a grant whose certificate lacks the followers' signatures. To the leader, that is
// no different from a grant that is slow to arrive.
type ahead struct {
	grant *wire.Grant
	// signed has the last that each agent sent.
	signed map[int]*wire.Signed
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
		if s := a.signed[agent]; s != nil && agent != c.Leader && s.Epoch == c.Epoch && s.Term == c.Term && len(all) < node.Majority(agents) {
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
