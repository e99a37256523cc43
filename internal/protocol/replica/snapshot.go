package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Heartbeats and grants would wait for seconds behind a long snapshot on a narrow link. So it goes
// as Pieces too, each once the follower has said that it has the one before.

// offer is a snapshot on its way to a follower.
type offer struct {
	// heard is set once the follower has spoken since the last piece.
	heard bool
	fetch
}

// snapshots sends a leader's to the followers that are too far behind for entries.
type snapshots struct {
	raft   *raft.RawNode
	link   *link.Link
	pieces *pieces
	// sendPiece also warns the followers of it.
	sendPiece func(now node.Time, to node.ID, piece *wire.Piece)
	// offers are by agent.
	offers []offer
}

// heard takes in that a follower has spoken in the term.
func (s *snapshots) heard(agent int) { s.offers[agent].heard = true }

// send sends the message that has a snapshot, or keeps it for offerPieces.
func (s *snapshots) send(now node.Time, to node.ID, message *wire.Raft) {
	o := &s.offers[to.Index()]
	if len(message.Message) <= link.LeastPortion {
		s.link.Send(now, to, message)
		s.endOffer(to)
		return
	}
	o.fetch = fetch{number: s.pieces.number(), bytes: codec.AppendMessage(nil, message)}
}

// endOffer has Raft go on as if the snapshot had arrived. If it has not, the follower's next refusal brings another.
func (s *snapshots) endOffer(to node.ID) {
	s.offers[to.Index()].fetch = fetch{}
	s.raft.ReportSnapshot(raftID(to.Index()), raft.SnapshotFinish)
}

// offerPieces sends the pieces that are due, and returns when more are.
func (s *snapshots) offerPieces(now node.Time, followers []node.ID) node.Time {
	next := node.Never
	for _, id := range followers {
		switch o := &s.offers[id.Index()]; {
		case o.number == 0 || !o.heard:
		case now < o.againAt:
			next = min(next, o.againAt)
		default:
			o.heard, o.againAt = false, now+max(s.link.Patience(id), longestRecoveryRetry)
			piece := s.pieces.next(now, &o.fetch, id)
			piece.Snapshot = true
			s.sendPiece(now, id, piece)
		}
	}
	return next
}

// takeReceipt takes in how much of a snapshot a follower has.
func (s *snapshots) takeReceipt(m *link.Message, receipt *wire.Piece) {
	switch o := &s.offers[m.From.Index()]; {
	case receipt.Fetch != o.number || receipt.Offset <= o.offset:
	case receipt.Offset >= len(o.bytes):
		s.endOffer(m.From)
	default:
		o.heard, o.againAt = true, m.Arrived
		wide := o.advance(m.Arrived, receipt.Offset)
		if !wide {
			o.rest(m, s.link)
		}
	}
}

// takeSnapshot takes in a piece of a snapshot. The whole is then one message that was slow.
func (r *Replica) takeSnapshot(now node.Time, m *link.Message, piece *wire.Piece) {
	f := &r.pieces.arriving[m.From.Index()]
	if !r.Recovered() || piece.Fetch < f.number {
		return
	}
	if piece.Fetch > f.number {
		*f = fetch{number: piece.Fetch}
	}
	whole := f.add(piece)
	r.link.Send(now, m.From, &wire.Piece{Receipt: true, Fetch: f.number, Offset: len(f.bytes)})
	if message := new(wire.Raft); whole && codec.DecodeMessage(f.bytes, message) == nil {
		r.takeRaft(now, m, message)
	}
}
