package wire

import (
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// MovedUnder gives a new leader the certificate of a relay's last move, for the record.
type MovedUnder struct{ Certificate node.Certificate }

// Fields implements codec.Value.
func (m *MovedUnder) Fields(c *codec.Codec) {
	kindMovedUnder.fields(c)
	certificate(c, &m.Certificate)
}
