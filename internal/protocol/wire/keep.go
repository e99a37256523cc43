package wire

import "github.com/epochrelay/epochrelay/internal/protocol/codec"

// Keep asks that a witness's disk show an epoch. It goes from an operator to the leader, which adds its term, and on to the relays.
// On the way back it says that one does. With no term, it says that none is in reach.
type Keep struct{ Term, Epoch uint64 }

// Fields implements codec.Value.
func (m *Keep) Fields(c *codec.Codec) {
	kindKeep.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Epoch)
}
