package wire

import "github.com/epochrelay/epochrelay/internal/protocol/codec"

// Dating places an order among those of other operators.
type Dating struct {
	// Seen is a Rivals.Ordered that the operator had heard of by an instant at which the order's client still wanted it.
	Seen uint64
	// Key, unless it is 0, is the client's own number for the order, which is the same at every operator that it tries.
	Key uint64
}

func dating(c *codec.Codec, d *Dating) {
	codec.Whole(c, &d.Seen)
	codec.Whole(c, &d.Key)
}

// Rivals has the epoch of the last order that any other operator has had certified, and of the last about a pass.
type Rivals struct{ Ordered, Passed uint64 }

func (r *Rivals) fields(c *codec.Codec) {
	codec.Whole(c, &r.Ordered)
	codec.Whole(c, &r.Passed)
}
