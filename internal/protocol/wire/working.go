package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Working says that a relay's node has the grant (Term, Number), and that only its device keeps the answer back.
type Working struct {
	Term, Number uint64
	// Reading is how long the device takes to answer, or 0 if it is quick.
	Reading time.Duration
	// Overdue says that the device has taken too long over one answer to pass for being in reach.
	Overdue bool
	// Once says that one of its last two answers was far quicker, so this may be only a pause.
	Once bool
}

// Within is how soon the node will answer, or say this again.
func (m *Working) Within() time.Duration { return min(2*m.Reading, 500*time.Millisecond) }

// Fields implements codec.Value.
func (m *Working) Fields(c *codec.Codec) {
	kindWorking.fields(c)
	codec.Whole(c, &m.Term)
	codec.Whole(c, &m.Number)
	codec.Whole(c, &m.Reading)
	codec.Flags(c, &m.Overdue, &m.Once)
}
