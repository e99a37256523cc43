package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Canvass is a leader's word to count how well a follower reaches the relays and sites. The
// follower's has the result.
type Canvass struct {
	// With the Number 0 nothing is counted, and a follower answers only if more APIs reach it.
	Term, Number uint64
	// Done marks the result: how many answers came from relays, and from sites.
	Done    bool
	Answers [2]int
	// Offer is a starved leader's call. The follower counts alone, and names itself the Heir if it finds itself fit.
	Offer bool
	// Operators is how many APIs reach the sender: in a result, the fewer of those before and after the count.
	// With an Heir or an Offer, it is how many must still reach that one.
	Operators int
	// Heir is the follower for which the leader is about to make way. An answer repeats it.
	Heir node.ID
	// Fit has the heir, and any follower that would do as well.
	Fit []node.ID
	// Trip is the leader's round trip to the field, which sets the pace of the count.
	Trip time.Duration
	// Caller, from a follower, is a site or an operator that has long been waiting for the leader.
	Caller node.ID
	// Spared are idle relays on metered links or, in an Offer, the nodes that the leader misses. Nobody asks them, and all count them as answering.
	Spared []node.ID
	// Unreached, in a result, is how many of the relays' nodes gave no answer at all.
	Unreached int
}

// Fields implements codec.Value.
func (m *Canvass) Fields(c *codec.Codec) {
	kindCanvass.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
	codec.Flags(c, &m.Done, &m.Offer)
	codec.Whole(c, &m.Answers[0])
	codec.Whole(c, &m.Answers[1])
	codec.Whole(c, &m.Heir)
	codec.List(c, &m.Fit, codec.Whole[node.ID])
	codec.Whole(c, &m.Trip)
	codec.Whole(c, &m.Caller)
	codec.List(c, &m.Spared, codec.Whole[node.ID])
	codec.Whole(c, &m.Operators)
	codec.Whole(c, &m.Unreached)
}
