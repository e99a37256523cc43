package replica

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A long answer would overrun a narrow link's queue at each try, and be another by the next. So it
// is kept as it was, and fetched a piece at a time. To recovery it is then one message that was slow.

// pieceSize fills four datagrams.
const pieceSize = 4200

// fetch is a long answer on its way, at either end.
type fetch struct {
	number uint64
	// started is when the asker first gave the number, and so before the answer was made.
	started node.Time
	bytes   []byte
}

// ask sends an agent the question, or asks for the next piece of its answer.
func (r *Replica) ask(now node.Time, id node.ID) {
	f := &r.fetching[id.Index()]
	if f.number == 0 || f.started < r.recovery.met {
		r.fetches++
		*f = fetch{number: r.fetches, started: now}
	}
	r.link.Send(now, id, &wire.Recover{Base: r.recovery.founding.base(), OldestBase: r.oldestBase, Fetch: f.number, Offset: len(f.bytes)})
}

// serve answers a question, whole if that is short or the asker is of an earlier release.
func (r *Replica) serve(now node.Time, to node.ID, asked *wire.Recover) {
	f := &r.served[to.Index()]
	if asked.Fetch == 0 || asked.Fetch > f.number {
		reply := r.recoveryAnswer(to)
		if asked.Fetch == 0 || len(reply.State) <= pieceSize {
			r.link.Send(now, to, reply)
			return
		}
		*f = fetch{number: asked.Fetch, bytes: codec.AppendMessage(nil, reply)}
	}
	if rest := f.bytes[min(asked.Offset, len(f.bytes)):]; asked.Fetch == f.number {
		r.link.Send(now, to, &wire.Piece{Fetch: f.number, Offset: asked.Offset, Bytes: rest[:min(len(rest), pieceSize)], Last: len(rest) <= pieceSize})
	}
}

func (r *Replica) takePiece(now node.Time, from node.ID, piece *wire.Piece) {
	f := &r.fetching[from.Index()]
	if r.recovery.adopted || piece.Fetch != f.number || piece.Offset != len(f.bytes) {
		return
	}
	if f.bytes = append(f.bytes, piece.Bytes...); !piece.Last {
		r.ask(now, from)
		return
	}
	whole, answer := *f, new(wire.Recovery)
	if *f = (fetch{}); codec.DecodeMessage(whole.bytes, answer) == nil {
		r.takeRecovery(now, &link.Message{From: from, SentAfter: whole.started}, answer)
	}
}
