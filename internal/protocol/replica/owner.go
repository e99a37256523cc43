package replica

import (
	"encoding/binary"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Terms come from the time of day, so a stranger's log would often outrank the zone's own. Each stored
// state therefore says whose it is. Those of earlier releases do not, and are judged by the company that they keep.

// labelledVersion is that of a blob with a Label, after which a durable follows.
const labelledVersion = 3

// Label says whose a stored thing is. Deployment is empty if it is not known.
type Label struct {
	Deployment string `json:"deployment,omitempty"`
	Feeder     string `json:"feeder,omitempty"`
	// Key names the agent's key. A deployment with no identity has not changed its keys since its upgrade, since that gives it one.
	Key string `json:"-"`
	// Moves counts the machines that the agent had before. It tells its folder from one that it has left behind.
	Moves uint64 `json:"-"`
}

// Owner is whom an agent keeps its state for.
type Owner struct {
	Label
	// Upgraded says that the deployment is older than its identity, so that what has none may be its own.
	Upgraded bool
}

// Disowns reports whether a label is a stranger's.
func (o Owner) Disowns(l Label) bool {
	if l.Feeder != "" && l.Feeder != o.Feeder {
		return true
	}
	if o.Deployment == "" && l.Deployment != "" { // it is this agent's if an older configuration has been put back
		return l.Key != o.Key
	}
	return l.Deployment != o.Deployment && (l.Deployment != "" || !o.Upgraded)
}

// labelled is a blob as it goes to disk.
type labelled struct {
	Label
	state []byte
}

func (l *labelled) Fields(c *codec.Codec) {
	version := uint64(labelledVersion)
	codec.Whole(c, &version)
	for _, text := range []*string{&l.Deployment, &l.Feeder, &l.Key} {
		raw := []byte(*text)
		codec.Bytes(c, &raw)
		*text = string(raw)
	}
	codec.Bytes(c, &l.state)
	if c.Reading() || l.Moves > 0 {
		codec.Whole(c, &l.Moves)
	}
}

// decodeStored reads a blob of this version or an earlier one.
func decodeStored(blob []byte) (Label, *durable, error) {
	l := labelled{state: blob}
	if version, _ := binary.Uvarint(blob); version == labelledVersion && (new(codec.Scratch).DecodeRecord(blob, &l) != nil || len(l.state) == 0) {
		return Label{}, nil, errUnreadable
	}
	d, err := decodeDurable(l.state)
	return l.Label, d, err
}

// LabelOf says whose a stored blob is.
func LabelOf(blob []byte) (Label, error) {
	label, _, err := decodeStored(blob)
	return label, err
}

// stored is the log as it goes to disk.
func (l *log) stored(label Label) []byte {
	l.encoded = codec.Append(l.encoded[:0], l.durable())
	return codec.Append(nil, &labelled{label, l.encoded})
}

// Own says whom the agent works for. A stranger's stored state counts as none. Call it before the first step.
func (r *Replica) Own(owner Owner) {
	if !r.log.durable().isBlank() && owner.Disowns(r.label) {
		r.log, r.label = newLog(blank(), r.agents), Label{}
	}
	r.recovery.labelled = owner.Deployment != "" && r.label.Deployment == owner.Deployment || owner.Key != "" && r.label.Key == owner.Key
	r.label = owner.Label
}

// Relabel has the state stored again if its label has changed, as when a running agent is given an identity or a new key.
func (r *Replica) Relabel(label Label) {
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
		if a != nil && a.labelled && r.trusts(a.state, a.distrusted) {
			bases = append(bases, a.state.state.Began)
		}
	}
	for _, a := range all {
		if a == nil || a.labelled || a.recovered || a.state.isBlank() || len(bases) == 0 {
			continue
		}
		// The first release's logs all have the base 0. Once a majority can do without one, it is not risked.
		began := a.state.state.Began
		foreign := !slices.Contains(bases, began)
		if !foreign && (began != 0 || len(bases) < node.Majority(r.agents)) {
			continue
		}
		a.state = blank()
		if a.state.term = a.promised; a == own {
			a.state.term = r.promise.base
			r.log, r.recovery.distrusted = newLog(a.state, r.agents), false
			if foreign {
				r.cfg.Outside.Emit(node.Disowned{})
			}
		}
	}
}
