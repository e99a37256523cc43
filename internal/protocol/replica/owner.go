package replica

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// stored is the log as it goes to disk.
func (l *log) stored(label durable.Label) []byte {
	l.encoded = codec.Append(l.encoded[:0], l.fill(&l.whole))
	return label.Wrap(l.encoded)
}

// Own says whom the agent works for. A stranger's stored state counts as none. Call it before the first step.
func (r *Replica) Own(owner durable.Owner) {
	if !r.log.durable().IsBlank() && owner.Disowns(r.label) {
		r.log, r.label = newLog(durable.Blank(), r.agents), durable.Label{}
	}
	r.recovery.labelled = owner.Deployment != "" && r.label.Deployment == owner.Deployment || owner.Key != "" && r.label.Key == owner.Key
	r.label = owner.Label
}

// Relabel has the state stored again if its label has changed, as when a running agent is given an identity or a new key.
func (r *Replica) Relabel(label durable.Label) {
	if label != r.label && r.Recovered() {
		r.label, r.writer.dirty = label, true
	}
}

// logIsLabelled reports whether this agent's log is known to be the zone's.
func (r *Replica) logIsLabelled() bool {
	return r.recovery.labelled || r.role != asking && (r.label.Deployment != "" || r.label.Key != "")
}

// passOverStrangers takes a log with no label for none, if labelled ones show that it is not the zone's.
// One that a running agent has is the zone's.
func (r *Replica) passOverStrangers() {
	own := &answer{state: r.log.durable(), labelled: r.recovery.labelled, distrusted: r.recovery.distrusted}
	all := append([]*answer{own}, r.recovery.answers...)
	var bases []uint64
	for _, a := range all {
		if a != nil && a.labelled && countsAsALog(a.state, a.distrusted, r.oldestBase) {
			bases = append(bases, a.state.State.Began)
		}
	}
	for _, a := range all {
		if a == nil || a.labelled || a.recovered || a.state.IsBlank() || len(bases) == 0 {
			continue
		}
		// The first release's logs all have the base 0. Once a majority can do without one, it is not risked.
		began := a.state.State.Began
		foreign := !slices.Contains(bases, began)
		if !foreign && (began != 0 || len(bases) < node.Majority(r.agents)) {
			continue
		}
		a.state = durable.Blank()
		if a.state.Term = a.promised; a == own {
			a.state.Term = r.promise.base
			r.log, r.recovery.distrusted = newLog(a.state, r.agents), false
			if foreign {
				r.cfg.Outside.Emit(node.Disowned{})
			}
		}
	}
}
