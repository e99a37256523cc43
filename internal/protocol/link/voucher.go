package link

import (
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// voucherDomain starts what a voucher's MAC covers. A datagram starts with its version, which is
// never zero, so neither kind of MAC can stand in for the other.
const voucherDomain = 0

// Claim is what an agent tells one relay of an epoch: the part of its certificate that concerns
// that relay.
type Claim struct {
	Epoch, Term uint64
	// Leader is the index of the agent that leads in that term.
	Leader int
	Group  plan.Group
}

// ClaimOf returns what a certificate says of one relay.
func ClaimOf(c *node.Certificate, relay int) Claim {
	return Claim{Epoch: c.Epoch, Term: c.Term, Leader: c.Leader, Group: c.Groups[relay]}
}

// Voucher is an agent's word on a claim, which another node can carry and only the relay can check.
// It is 64 bits of HMAC under each secret that the two share, of which there is a second only
// while keys rotate. A forger cannot test a guess except by sending it.
//
// A relay that need not move takes a new epoch from its leader, with the vouchers of enough followers to make a majority. A
// follower gives one only with its signature on that epoch. A voucher moves no relay, extends no lease and proves no leader.
//
//reference:security Vouchers
type Voucher [2]uint64

// Vouch returns this agent's voucher for a relay. A stranger's is zero.
//
// A voucher is the first 64 bits of an HMAC-SHA256, under the secret of the follower and the relay. It covers the plan's
// digest, both names, the epoch, its term and leader, and the relay's group. Its input starts with a zero byte, which no
// datagram does.
//
//reference:security Vouchers
func (l *Link) Vouch(relay node.ID, claim Claim) (v Voucher) {
	if p := l.peer(relay); p != nil {
		for i := range p.secrets {
			v[i] = l.vouch(&p.secrets[i], l.cfg.ID, relay, claim)
		}
	}
	return v
}

// Vouched reports whether an agent made this voucher for this relay.
//
// The leader can neither make nor check a voucher. Guessing one takes the leader's key and a datagram for each try, with odds
// of 1 in 2^62 at best.
//
//reference:security Vouchers
func (l *Link) Vouched(agent node.ID, claim Claim, v Voucher) bool {
	if p := l.peer(agent); p != nil {
		for i := range p.secrets {
			if right := l.vouch(&p.secrets[i], agent, l.cfg.ID, claim); v[0] == right || v[1] == right {
				return true
			}
		}
	}
	return false
}

func (l *Link) vouch(s *secret, agent, relay node.ID, c Claim) uint64 {
	l.covered = append(append(l.covered[:0], voucherDomain, version), l.cfg.Plan[:]...)
	for _, n := range [...]uint64{uint64(agent), uint64(relay), c.Epoch, c.Term, uint64(c.Leader), uint64(c.Group)} {
		l.covered = binary.AppendUvarint(l.covered, n)
	}
	return binary.BigEndian.Uint64(s.tag(l.covered, nil))
}
