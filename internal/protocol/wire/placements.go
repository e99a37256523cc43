package wire

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Placements is one agent's word to another of the relays' nodes that its folder has as moved.
type Placements struct {
	// Edition rises whenever Moved changes in the sender's boot. Has is the receiver's edition that the sender has.
	Edition, Has uint64
	Moved        []node.Placement
	// Reply is set in the answer to one.
	Reply bool
}

// Fields implements codec.Value.
func (m *Placements) Fields(c *codec.Codec) {
	kindPlacements.fields(c)
	codec.Whole(c, &m.Edition)
	codec.Whole(c, &m.Has)
	codec.List(c, &m.Moved, func(c *codec.Codec, p *node.Placement) {
		codec.Whole(c, &p.Node)
		codec.Whole(c, &p.Moves)
	})
	codec.Flags(c, &m.Reply)
}
