package replica

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// If most of a zone's agents have no log, those that do may lack entries that were confirmed, and
// nobody knows which epochs were used. A new zone looks the same. So it waits for an operator, who
// gives one agent a base: a number above every term and epoch that can have been used.
//
// That agent is then like the leader of the term with that number, elected by all. Each agent
// promises the term to it alone, leaves the terms below, and shows its log. The founder's one entry
// is a snapshot with the base as its index. To Raft that is an entry like any other: it replaces
// every older log, and nothing that is committed in a later term. So orders to begin may be
// repeated, late or concurrent, and an old disk may come back.

// promise is the last base that this boot has granted.
type promise struct {
	base uint64
	to   node.ID
}

// awaits reports whether a log is the one that was promised. A boot that has made the promise, and
// has yet to recover, has lost nothing of that log.
func (p promise) awaits(d *durable.Log) bool { return p.base != 0 && d.State.Began == p.base }

type founding struct {
	at    uint64
	holds []wire.Note
	modes node.Modes
}

func (f *founding) base() uint64 {
	if f == nil {
		return 0
	}
	return f.at
}

// spoiledBy reports whether an agent can no longer promise the base, since it has restarted or been asked for a higher one.
func (f *founding) spoiledBy(a *answer) bool {
	return a != nil && (a.state.Term > f.at || a.state.Term == f.at && a.promised != f.at)
}

func (f *founding) unpromisedBy(a *answer) bool { return a != nil && a.promised != f.at }

// Unbegun reports whether every agent has answered, and most of them have no log.
func (r *Replica) Unbegun() bool {
	t := r.tally()
	return r.role == asking && t.everyone && t.unbegun && !t.survived
}

// Founding reports whether this agent has a part in a founding that can still succeed. With a long log that may take minutes.
func (r *Replica) Founding() bool { return r.recovery.founding != nil || r.recovery.expects }

// watchFounder takes in the base that an agent is now trying to found, or 0.
func (rec *recovery) watchFounder(p promise, agent node.ID, base uint64) {
	if agent == p.to {
		rec.expects = base == p.base
	}
}

// Highest returns the highest term or index that an agent is known to have, and that agent.
func (r *Replica) Highest() (by node.ID, highest uint64) {
	by, highest = r.cfg.ID, max(r.log.term, r.log.last())
	for i, a := range r.recovery.answers {
		if a != nil && max(a.state.Term, a.state.LastIndex()) > highest {
			by, highest = node.Agent(r.cfg.ID.Zone(), i), max(a.state.Term, a.state.LastIndex())
		}
	}
	return by, highest
}

// Found starts to found a log at a base, with some holds, unless this agent has recovered meanwhile.
func (r *Replica) Found(now node.Time, base uint64, holds []wire.Note, modes node.Modes) {
	if rec := &r.recovery; r.role == asking {
		r.promiseTo(now, r.cfg.ID, base)
		rec.founding, rec.askAt, rec.asked = &founding{base, holds, modes}, now, 0
		clear(r.pieces.fetching) // answers that are on their way have no promise
	}
}

// promiseTo grants a base, if this agent is still in a term below it.
func (r *Replica) promiseTo(now node.Time, founder node.ID, base uint64) {
	if base <= max(r.log.term, r.log.last()) || base >= wire.MaxBase {
		return
	}
	r.promise, r.recovery.expects = promise{base, founder}, founder != r.cfg.ID
	r.log.setHardState(base, r.id, r.log.committed)
	if !r.Recovered() {
		r.recovery.askAt, r.recovery.asked = now, 0
		return
	}
	r.writer.dirty = true
	r.startRaft(now) // which reads its term from the log
}

// found writes the first snapshot, once every agent has promised its term and none has left it.
func (r *Replica) found(now node.Time, t *tally) {
	f := r.recovery.founding
	if f == nil {
		return
	}
	if r.promise.base != f.at || slices.ContainsFunc(r.recovery.answers, f.spoiledBy) {
		r.recovery.founding = nil
		return
	}
	promisedByAll := r.promise.to == r.cfg.ID && !slices.ContainsFunc(r.recovery.answers, f.unpromisedBy)
	if !promisedByAll || t.term != f.at {
		return
	}
	// Statuses, holds and hazards carry over from a log that is left, and a bypass as a doubt. Passes do not: a revocation may be lost.
	left, holds := t.best.Head(), f.holds
	if !t.best.IsBlank() && t.best.LastIndex() > left.Began {
		holds = append(holds, ledger.Relearned)
	}
	state := ledger.Entry{Changes: left.Changes, Began: f.at, Modes: f.modes, Hazards: left.Hazards}
	state.Modes.Doubted = cmp.Or(f.modes.Doubted, left.Modes.Out, left.Modes.Doubted)
	state.Modes.Plain = cmp.Or(f.modes.Plain, left.Modes.LastPlain())
	state.Notes = ledger.Carried(left, holds, state.Modes.Plain)
	state.Holds = state.Notes.Holds()
	state.Modes.Standing = len(state.Notes.Followed()) > 0 || state.Modes.Plain != 0
	r.adopt(&durable.Log{Index: f.at, LogTerm: f.at, State: state}, f.at)
	for _, id := range r.others {
		r.serve(now, id, new(wire.Recover))
	}
}
