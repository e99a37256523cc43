package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// keeps reports whether an epoch that names this group can be taken up without a grant. After a
// start, only a grant shows that an epoch is no older than one held before.
func (n *Node) keeps(group plan.Group) bool {
	s := &n.state
	return n.epoch != 0 && group == s.Group && s.readable && !s.selecting()
}

// names reports whether a certificate gives the relay this group.
func (n *Node) names(c *node.Certificate, group plan.Group) bool {
	index := n.cfg.ID.Index()
	return index < len(c.Groups) && c.Groups[index] == group && c.Verify(n.cfg.Keys, n.cfg.Plan, n.leader.Zone, n.spec.Agents)
}

// vouched reports whether a majority is behind a notice that the leader has sent in its term.
func (n *Node) vouched(notice *wire.Notice) bool {
	if notice.Term != n.leader.Term || notice.Leader != n.leader.Leader.Index() {
		return false
	}
	last := -1
	for _, w := range notice.Vouchers {
		// Ascending order shows that no agent counts twice.
		if w.Agent <= last || w.Agent >= n.spec.Agents || w.Agent == notice.Leader ||
			!n.link.Vouched(node.Agent(n.leader.Zone, w.Agent), notice.Claim, w.Voucher) {
			return false
		}
		last = w.Agent
	}
	return 1+len(notice.Vouchers) >= node.Majority(n.spec.Agents)
}

func (n *Node) adopt(epoch uint64) {
	if epoch > n.epoch {
		n.epoch = epoch
		n.noteEpoch()
		n.cfg.Outside.Emit(node.Adopted{Epoch: epoch})
	}
}
