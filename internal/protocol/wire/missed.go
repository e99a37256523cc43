package wire

import (
	"cmp"
	"math"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Missed is about standing orders that a zone could not be given. An API warns the zone's relays' nodes of them,
// and a leader asks whether one has. A node answers both with what it knows.
type Missed struct {
	// Warned is set by an API, and by a node that has had a warning since it started.
	Warned bool
	// Said is that of the newest order that a warning was about. Without Warned, an API says that it is no longer owed.
	Said int64
	// From and Until are the first start and the last end of those orders, in milliseconds since 1970.
	From, Until int64
	// Since is the first epoch that the node took up after its start and its last warning, if it has any.
	Since Point
}

// Fields implements codec.Value.
func (m *Missed) Fields(c *codec.Codec) {
	kindMissed.fields(c)
	codec.Flags(c, &m.Warned)
	m.Since.Fields(c)
	codec.Whole(c, &m.Said)
	codec.Whole(c, &m.From)
	codec.Whole(c, &m.Until)
}

// WarningOf returns the warning of one order.
func WarningOf(order Note) Missed {
	return Missed{Warned: true, Said: order.Said, From: order.From, Until: cmp.Or(order.Until, math.MaxInt64)}
}

// Add takes in another warning.
func (m *Missed) Add(other Missed) {
	if m.Said == 0 {
		*m = other
	}
	*m = Missed{Warned: true, Said: max(m.Said, other.Said), From: min(m.From, other.From), Until: max(m.Until, other.Until)}
}

// Point is a place in a zone's history. With no Epoch it is the start of its term, and with no Term it is unknown.
type Point struct{ Term, Epoch uint64 }

// Before reports whether a point is known to lie before another.
func (p Point) Before(other Point) bool {
	return p.Term != 0 && (p.Term < other.Term || p.Term == other.Term && p.Epoch < other.Epoch)
}

// Fields implements codec.Value.
func (p *Point) Fields(c *codec.Codec) {
	codec.Whole(c, &p.Term)
	codec.Whole(c, &p.Epoch)
}
