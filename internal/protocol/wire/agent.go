package wire

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Raft carries one Raft message between agents.
type Raft struct {
	// Term is the sender's at the moment of sending, which may be later than the message's own.
	Term    uint64
	Message []byte
	// Assent is to the entry that the message acknowledges.
	Assent *Assent
}

// Fields implements codec.Value.
func (m *Raft) Fields(c *codec.Codec) {
	kindRaft.fields(c)
	codec.Whole(c, &m.Term)
	codec.Bytes(c, &m.Message)
	codec.Optional(c, &m.Assent, assent)
}

// Probe asks the leader for a heartbeat.
type Probe struct{}

// Fields implements codec.Value.
func (*Probe) Fields(c *codec.Codec) { kindProbe.fields(c) }

// Recover asks another agent for its log. The asker's boot id is the nonce.
type Recover struct{}

// Fields implements codec.Value.
func (*Recover) Fields(c *codec.Codec) { kindRecover.fields(c) }

// Recovery answers Recover.
type Recovery struct {
	Recovered, Leads bool
	// State is in the form that goes to disk.
	State []byte
}

// Fields implements codec.Value.
func (m *Recovery) Fields(c *codec.Codec) {
	kindRecovery.fields(c)
	codec.Flags(c, &m.Recovered, &m.Leads)
	codec.Bytes(c, &m.State)
}
