package wire

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// NodeCheck asks a leader which nodes of its paired relays answer it, and is also the reply.
// An operator first sends an empty one. It then repeats the Term and Since of the last reply.
type NodeCheck struct {
	Term uint64
	// Since is when the check began, on the leader's clock.
	Since node.Time
	// Answered lists the nodes that have answered the leader since then.
	Answered []node.ID
	// Over says that the others have had their time.
	Over bool
}

// Fields implements codec.Value.
func (m *NodeCheck) Fields(c *codec.Codec) {
	kindNodeCheck.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Since)
	codec.Plain(c, &m.Answered, codec.Whole)
	codec.Flags(c, &m.Over)
}

// Spare is what a leader knows of the node that does not serve a relay.
type Spare uint8

// The states of a spare.
const (
	// NoSpare is for a relay that the leader takes to have one node.
	NoSpare Spare = iota
	// SpareUnheard has yet to answer this leader, and has not been given up.
	SpareUnheard
	// SpareAnswers could take the relay over.
	SpareAnswers
	// SpareSilent has left the leader's calls unanswered.
	SpareSilent
)
