package wire

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Proof shows that an epoch is committed: to anyone by its certificate, and more cheaply to each
// relay by the vouchers of followers that signed it.
type Proof struct {
	Certificate node.Certificate
	Followers   []follower
}

type follower struct {
	agent    int
	vouchers []link.Voucher
}

// AddVouchers takes a follower's, one for each relay.
func (p *Proof) AddVouchers(agent int, vouchers []link.Voucher) {
	p.Followers = append(p.Followers, follower{agent, vouchers})
}

// KeepFollowers drops all but the first few, and puts those in order.
func (p *Proof) KeepFollowers(count int) {
	p.Followers = p.Followers[:count]
	slices.SortFunc(p.Followers, func(a, b follower) int { return a.agent - b.agent })
}

// Notice fills in the notice for one relay.
func (p *Proof) Notice(relay int, n *Notice) {
	n.Claim, n.Vouchers = link.ClaimOf(&p.Certificate, relay), n.Vouchers[:0]
	for _, f := range p.Followers {
		n.Vouchers = append(n.Vouchers, AgentVoucher{Agent: f.agent, Voucher: f.vouchers[relay]})
	}
}
