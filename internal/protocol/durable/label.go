package durable

import (
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Terms come from the time of day, so a stranger's log would often outrank the zone's own. Each stored
// state therefore says whose it is. Those of earlier releases do not, and are judged by the company that they keep.

// labelledVersion is that of a blob with a Label, after which a Log follows.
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
		codec.Text(c, text)
	}
	codec.Bytes(c, &l.state)
	if c.Reading() || l.Moves > 0 {
		codec.Whole(c, &l.Moves)
	}
}

// DecodeLabelled reads a blob of this version or an earlier one.
func DecodeLabelled(blob []byte) (Label, *Log, error) {
	l := labelled{state: blob}
	if version, _ := binary.Uvarint(blob); version == labelledVersion && (new(codec.Scratch).DecodeRecord(blob, &l) != nil || len(l.state) == 0) {
		return Label{}, nil, errUnreadable
	}
	d, err := Decode(l.state)
	return l.Label, d, err
}

// LabelOf says whose a stored blob is.
func LabelOf(blob []byte) (Label, error) {
	label, _, err := DecodeLabelled(blob)
	return label, err
}

// Wrap returns the blob that goes to disk, given an encoded Log.
func (l Label) Wrap(encoded []byte) []byte {
	const numbers = 6 * binary.MaxVarintLen32
	size := numbers + len(l.Deployment) + len(l.Feeder) + len(l.Key) + len(encoded)
	return codec.Append(make([]byte, 0, size), &labelled{l, encoded})
}
