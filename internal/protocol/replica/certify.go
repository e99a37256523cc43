package replica

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// flight is the one entry that a leader is gathering signatures for.
type flight struct {
	certificate node.Certificate
	statement   []byte
	// outvoted is when a majority had signed without the leader.
	outvoted node.Time
}

// signed is an agent's latest signature, kept in case the acknowledgement is repeated.
type signed struct {
	index, term uint64
	signature   *node.Signature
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
	r.drain(now)
	c, _ := r.unsigned(r.log.last())
	r.flight = &flight{certificate: c, statement: c.Statement(r.cfg.Plan, r.cfg.ID.Zone()), outvoted: node.Never}
}

// Certified returns the certificate of the entry in flight, once, when it is complete.
// Signatures are given only in the entry's own term, so it shows that the entry is committed.
func (r *Replica) Certified() *node.Certificate {
	f := r.flight
	if f == nil || !f.complete(r.agents) {
		return nil
	}
	r.flight = nil
	slices.SortFunc(f.certificate.Signatures, func(a, b node.Endorsement) int { return a.Agent - b.Agent })
	return &f.certificate
}

func (f *flight) signedBy(agent int) bool {
	return slices.ContainsFunc(f.certificate.Signatures, func(e node.Endorsement) bool { return e.Agent == agent })
}

func (f *flight) complete(agents int) bool {
	return len(f.certificate.Signatures) >= node.Majority(agents) && f.signedBy(f.certificate.Leader)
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

// sign signs an entry that the disk has and this agent is acknowledging, if both the entry
// and the acknowledgement are of its current term.
func (r *Replica) sign(index, term uint64) *node.Signature {
	if term != r.log.term {
		return nil
	}
	if r.signed.index != index || r.signed.term != term {
		c, ok := r.unsigned(index)
		if !ok {
			return nil
		}
		r.signed = signed{index, term, new(r.cfg.Keys.Sign(c.Statement(r.cfg.Plan, r.cfg.ID.Zone())))}
	}
	return r.signed.signature
}

func (r *Replica) collect(now node.Time, from node.ID, index uint64, signature *node.Signature) {
	f := r.flight
	if f == nil || signature == nil || index != f.certificate.Epoch || f.complete(r.agents) || f.signedBy(from.Index()) ||
		from != r.cfg.ID && !r.cfg.Keys.Verify(from, f.statement, *signature) {
		return
	}
	f.certificate.Signatures = append(f.certificate.Signatures, node.Endorsement{Agent: from.Index(), Signature: *signature})
	if len(f.certificate.Signatures) == node.Majority(r.agents) {
		f.outvoted = now
	}
}
