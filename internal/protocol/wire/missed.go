package wire

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Missed is about standing orders that a zone could not be given. An API warns the zone's relays' nodes of them,
// and a leader asks whether one has. A node answers both with what it knows.
type Missed struct {
	// Warned is set by an API, and by a node that has had a warning since it started.
	Warned bool
	// Orders are those that it is about. Without Warned, they are no longer owed.
	Orders []MissedOrder
	// Since is the first epoch that the node took up after its start and its last new warning, if it has any.
	Since Point
}

// MissedOrder is part of a Note.
type MissedOrder struct {
	Edition               uint64
	At, Said, From, Until int64
}

// Missed returns what a warning says of a standing order.
func (n Note) Missed() MissedOrder { return MissedOrder{n.Edition, n.At, n.Said, n.From, n.Until} }

// MostMissed is how many orders one warning names.
const MostMissed = 16

// Fields implements codec.Value.
func (m *Missed) Fields(c *codec.Codec) {
	kindMissed.fields(c)
	codec.Flags(c, &m.Warned)
	m.Since.Fields(c)
	codec.List(c, &m.Orders, func(c *codec.Codec, o *MissedOrder) {
		codec.Whole(c, &o.Edition)
		codec.Whole(c, &o.At)
		codec.Whole(c, &o.Said)
		codec.Whole(c, &o.From)
		codec.Whole(c, &o.Until)
	})
}

// Add takes in the warning of an order, and reports whether it is news. Past MostMissed,
// the last entry stands for every further one, under an edition that no log has.
func (m *Missed) Add(order MissedOrder) (news bool) {
	m.Warned = true
	i := slices.IndexFunc(m.Orders, func(o MissedOrder) bool { return o.Edition == order.Edition })
	if i < 0 && len(m.Orders) < MostMissed {
		m.Orders = append(m.Orders, order)
		return true
	}
	if i < 0 {
		i, order.Edition = MostMissed-1, 0
	}
	was := m.Orders[i]
	m.Orders[i] = MissedOrder{order.Edition, max(was.At, order.At), max(was.Said, order.Said), min(was.From, order.From), max(was.Until, order.Until)}
	if was.Until == 0 || order.Until == 0 {
		m.Orders[i].Until = 0
	}
	return m.Orders[i] != was
}

// Drop takes out an order that is no longer owed, unless it has been given again since.
func (m *Missed) Drop(order MissedOrder) {
	m.Orders = slices.DeleteFunc(m.Orders, func(o MissedOrder) bool { return o.Edition == order.Edition && o.Said <= order.Said })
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
