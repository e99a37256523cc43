package replica

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// StepsGoAhead reports whether the steps of a change of mode are sent ahead of their certificate. Of five agents, two
// can lose their disks, and with them an entry on which a relay has changed its default. Where the leader has a
// follower near it, the extra datagrams would cost more than the hop that they save.
func (r *Replica) StepsGoAhead() bool {
	if r.agents != 3 {
		return false
	}
	if !r.Leads() {
		return r.link.Slow(node.Agent(r.cfg.ID.Zone(), agentIndex(r.lead)))
	}
	return !slices.ContainsFunc(r.others, func(id node.ID) bool { return !r.link.Slow(id) })
}
