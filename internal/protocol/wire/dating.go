package wire

import "github.com/epochrelay/epochrelay/internal/protocol/codec"

// Dating places an order among those of other operators.
type Dating struct {
	// Seen is a Rivals.Ordered that the operator had heard of by an instant at which the order's client still wanted it.
	Seen uint64
	// Key, unless it is 0, is the client's own number for the order, which is the same at every operator that it tries.
	Key uint64
	// First is set in an order that may have been tried before.
	First *Giving
}

// Giving has the zone's epoch when an order was first given, and when those that crossed it had been taken.
type Giving struct{ Epoch, Crossed uint64 }

func dating(c *codec.Codec, d *Dating) {
	codec.Whole(c, &d.Seen)
	codec.Whole(c, &d.Key)
	codec.Optional(c, &d.First, func(c *codec.Codec, g *Giving) {
		codec.Whole(c, &g.Epoch)
		codec.Whole(c, &g.Crossed)
	})
}

// Rivals has the epoch of the last order that any other operator has had certified, and of the last about a pass.
type Rivals struct{ Ordered, Passed uint64 }

func (r *Rivals) fields(c *codec.Codec) {
	codec.Whole(c, &r.Ordered)
	codec.Whole(c, &r.Passed)
}
