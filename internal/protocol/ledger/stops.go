package ledger

import "github.com/epochrelay/epochrelay/internal/protocol/codec"

// Stops has the counts of the last deeds that stop a switch's waiting order, since the book forgets those once they are over.
type Stops struct {
	// Hold is that of a hold on the zone or a relay, and Fire that of an order for fire. Each is 0 if there has been none.
	Hold, Fire uint64
}

func (s *Stops) fields(c *codec.Codec) {
	codec.Whole(c, &s.Hold)
	codec.Whole(c, &s.Fire)
}
