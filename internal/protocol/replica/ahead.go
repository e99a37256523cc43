package replica

import (
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// StepsGoAhead reports whether the steps of a change of mode may be sent ahead of their certificate. Of five agents, two
// can lose their disks, and with them an entry on which a relay has changed its default.
func (r *Replica) StepsGoAhead() bool { return r.agents == 3 }

// tellMovers sends a follower's signature to the relays whose groups differ from those of the last epoch that it signed.
// A change of mode moves dozens. Near the leader, a datagram for each would cost more than the hop that it saves,
// so only the first is told, and passes it on within its process.
func (r *Replica) tellMovers(now node.Time, c *node.Certificate, entry *ledger.Entry, signature node.Signature) {
	zone, betweenModes := r.cfg.ID.Zone(), entry.Modes.In != 0
	if betweenModes && !r.StepsGoAhead() {
		return
	}
	onlyFirst := betweenModes && !r.link.Slow(node.Agent(zone, c.Leader))
	for i := range c.Movers(r.signed.groups) {
		r.link.Send(now, entry.Stints.Of(i).Node(zone, i), &wire.Signed{Epoch: c.Epoch, Term: c.Term, Signature: signature})
		if onlyFirst {
			return
		}
	}
}
