package replica

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Proof shows that an epoch is committed: to anyone by its certificate, and more cheaply to each
// relay by the vouchers of the followers that signed it.
type Proof struct {
	Certificate node.Certificate
	followers   []follower
}

type follower struct {
	agent    int
	vouchers []link.Voucher
}

// Notice fills in the notice for one relay.
func (p *Proof) Notice(relay int, n *wire.Notice) {
	n.Claim, n.Witnesses = link.ClaimOf(&p.Certificate, relay), n.Witnesses[:0]
	for _, f := range p.followers {
		n.Witnesses = append(n.Witnesses, wire.Witness{Agent: f.agent, Voucher: f.vouchers[relay]})
	}
}

// flight is the one entry that a leader is gathering signatures for.
type flight struct {
	Proof
	statement []byte
	// outvoted is when a majority had signed without the leader.
	outvoted node.Time
}

// signed is an agent's latest assent, kept in case the acknowledgement is repeated.
type signed struct {
	index, term uint64
	groups      []plan.Group
	assent      *wire.Assent
}

// Head is the state with every entry in the log, committed or not. All of it is committed
// along with a leader's first entry.
func (r *Replica) Head() *ledger.Entry {
	head := r.log.state
	head.Changes = slices.Clone(head.Changes)
	for _, e := range r.log.unapplied() {
		fold(&head, e)
	}
	return &head
}

// Propose starts to certify an entry. The replica must lead, with no other entry in flight.
func (r *Replica) Propose(now node.Time, entry *ledger.Entry) {
	must(r.raft.Propose(codec.Append(nil, entry)))
	r.hasten(now)
	r.drain(now)
	c, _ := r.unsigned(r.log.last())
	r.flight = &flight{Proof: Proof{Certificate: c}, statement: c.Statement(r.cfg.Plan, r.cfg.ID.Zone()), outvoted: node.Never}
}

// Certified returns the proof of the entry in flight, once, when it is complete.
// Signatures are given only in the entry's own term, so it shows that the entry is committed.
func (r *Replica) Certified() *Proof {
	f := r.flight
	if f == nil || !f.complete(r.agents) {
		return nil
	}
	r.flight = nil
	slices.SortFunc(f.Certificate.Signatures, func(a, b node.Endorsement) int { return a.Agent - b.Agent })
	slices.SortFunc(f.followers, func(a, b follower) int { return a.agent - b.agent })
	return &f.Proof
}

func (f *flight) signedBy(agent int) bool {
	return slices.ContainsFunc(f.Certificate.Signatures, func(e node.Endorsement) bool { return e.Agent == agent })
}

func (f *flight) complete(agents int) bool {
	return len(f.Certificate.Signatures) >= node.Majority(agents) && f.signedBy(f.Certificate.Leader)
}

// unsigned returns the certificate for an epoch of the current term.
func (r *Replica) unsigned(index uint64) (node.Certificate, bool) {
	if index > r.log.last() {
		return node.Certificate{}, false
	}
	entries, err := r.log.Entries(index, index+1, 1<<62)
	if err != nil || entries[0].GetTerm() != r.log.term || len(entries[0].GetData()) == 0 || r.lead == 0 {
		return node.Certificate{}, false
	}
	data := entries[0].GetData()
	return node.Certificate{
		Epoch: index, Term: r.log.term, Leader: agentIndex(r.lead), Entry: digest(data), Groups: decodeEntry(data).Groups,
	}, true
}

// sign signs and vouches for an entry that the disk has and this agent is acknowledging, if both
// the entry and the acknowledgement are of its current term.
func (r *Replica) sign(now node.Time, index, term uint64) *wire.Assent {
	if term != r.log.term {
		return nil
	}
	if r.signed.index != index || r.signed.term != term {
		c, ok := r.unsigned(index)
		if !ok {
			return nil
		}
		zone := r.cfg.ID.Zone()
		assent := &wire.Assent{Signature: r.cfg.Keys.Sign(c.Statement(r.cfg.Plan, zone))}
		if !r.leads {
			r.tellMovers(now, &c, assent.Signature)
			assent.Vouchers = make([]link.Voucher, len(c.Groups))
			for i := range assent.Vouchers {
				assent.Vouchers[i] = r.link.Vouch(node.Relay(zone, i), link.ClaimOf(&c, i))
			}
		}
		r.signed = signed{index, term, c.Groups, assent}
	}
	return r.signed.assent
}

func (r *Replica) collect(now node.Time, from node.ID, index uint64, assent *wire.Assent) {
	f := r.flight
	if f == nil || assent == nil || index != f.Certificate.Epoch || f.complete(r.agents) || f.signedBy(from.Index()) {
		return
	}
	if from != r.cfg.ID {
		if len(assent.Vouchers) != len(f.Certificate.Groups) || !r.cfg.Keys.Verify(from, f.statement, assent.Signature) {
			return
		}
		f.followers = append(f.followers, follower{from.Index(), assent.Vouchers})
	}
	f.Certificate.Signatures = append(f.Certificate.Signatures, node.Endorsement{Agent: from.Index(), Signature: assent.Signature})
	if len(f.Certificate.Signatures) == node.Majority(r.agents) {
		f.outvoted = now
	}
}

// Ahead returns the certificate in flight while the leader alone has signed it.
func (r *Replica) Ahead() *node.Certificate {
	if f := r.flight; f != nil && len(f.Certificate.Signatures) == 1 && f.signedBy(f.Certificate.Leader) {
		return &f.Certificate
	}
	return nil
}

// tellMovers sends a follower's signature to each relay whose group differs from the last epoch
// that it signed.
func (r *Replica) tellMovers(now node.Time, c *node.Certificate, signature node.Signature) {
	for i, group := range c.Groups {
		if i < len(r.signed.groups) && group != r.signed.groups[i] {
			r.link.Send(now, node.Relay(r.cfg.ID.Zone(), i), &wire.Signed{Epoch: c.Epoch, Term: c.Term, Signature: signature})
		}
	}
}
