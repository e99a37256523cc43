package wire

import "github.com/epochrelay/epochrelay/internal/protocol/codec"

// Working says that a relay's node has the grant (Term, Number), and that only its device keeps the answer back.
type Working struct{ Term, Number uint64 }

// Fields implements codec.Value.
func (m *Working) Fields(c *codec.Codec) {
	kindWorking.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
}
