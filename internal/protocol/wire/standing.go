package wire

import (
	"iter"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Terms are what a standing order says. Every log that has the order has all of them, so any can pass it on.
type Terms struct {
	// Edition is drawn when the order is first given. It tells the order from others that have had its ID.
	Edition uint64
	// Mode is a name, which outlasts a change of plan.
	Mode  string
	Zones ZoneSet
	// All says that those were all that had the mode, since it named none.
	All bool
	// From and Until are in milliseconds since 1970, or 0 for no start and no end.
	From, Until int64
	// Turn makes it a waiver: an order for normal that outranks all others, until the zone has been through the change of plan of that number.
	Turn int
	// Change tells that from an abandoned one, which had the same number.
	Change uint64
}

// Waives reports whether the order is a waiver.
func (t Terms) Waives() bool { return t.Turn != 0 }

// ZoneSet has a bit for each zone's index. It is a string so that notes can be compared.
type ZoneSet string

// SetOf returns the set of some zones.
func SetOf(zones ...int) ZoneSet {
	var bits []byte
	for _, zone := range zones {
		bits = append(bits, make([]byte, max(0, zone/8+1-len(bits)))...)
		bits[zone/8] |= 1 << (zone % 8)
	}
	return ZoneSet(bits)
}

// Has reports whether a zone is in the set.
func (s ZoneSet) Has(zone int) bool { return zone/8 < len(s) && s[zone/8]>>(zone%8)&1 == 1 }

// All yields the zones in order.
func (s ZoneSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for zone := range 8 * len(s) {
			if s.Has(zone) && !yield(zone) {
				return
			}
		}
	}
}

// Orders reports whether a note is a standing order that has not ended. It may have yet to start.
func (n Note) Orders() bool { return n.Subject == StandingOrder && n.Lifted == 0 }

// Cancelled reports whether a note is a standing order that a person has ended.
func (n Note) Cancelled() bool { return n.Subject == StandingOrder && n.Lifted != 0 && !n.Lapsed }

// CancelledAgain reports whether the last that was done to an order was to cancel it when it had already ended.
func (n Note) CancelledAgain() bool { return n.Lifted != 0 && n.Repeated > n.Lifted }

// OrderName is how people know a standing order. APIs that do not hear of each other give one name several editions.
type OrderName struct{ ID, Owner string }

// Name returns that of a standing order.
func (n Note) Name() OrderName { return OrderName{n.ID, n.By} }

// Unwanted reports whether people's last word in a note is a cancelling.
func (n Note) Unwanted() bool { return n.Cancelled() || n.CancelledAgain() }

// Blank reports whether a note is the cancelling of an ID that its API did not know. It only has another API give up an order that no log has.
func (n Note) Blank() bool { return n.Cancelled() && n.Zones == "" }

// Overrules reports whether a note shows that an order's name was cancelled after the order was last given.
func (n Note) Overrules(order Note) bool {
	return n.Unwanted() && n.Name() == order.Name() && (n.Said > order.Said || n.Spends(order))
}

// Spends reports whether a note has ended every request that gave an order, though perhaps in another edition.
func (n Note) Spends(order Note) bool {
	return n.Unwanted() && order.Words.stand(nil) && !order.Words.stand(n.Words)
}

// Outdates reports whether a note on a standing order changes another on the same: it has a new giving, or it
// is a cancelling that leaves none.
func (n Note) Outdates(other Note) bool {
	if joined := other.Words.With(n.Words...); joined.stand(nil) {
		return joined.stand(other.Words)
	}
	return n.Cancelled() && !other.Cancelled()
}

// Cancelling returns what tells a zone that someone has cancelled a standing order.
func (n Note) Cancelling(who Author) Note {
	n.Lifted, n.Lifter, n.Lapsed, n.Words = 1, who, false, n.Words.Ended()
	return n
}

func standingOrder(c *codec.Codec, n *Note) {
	codec.Whole(c, &n.Edition)
	text(c, &n.Mode)
	text(c, (*string)(&n.Zones))
	codec.Whole(c, &n.From)
	codec.Whole(c, &n.Until)
	codec.Whole(c, &n.Started)
	dated, worded, forgot := n.Said != 0, len(n.Words) > 0, n.Forgot != 0
	forgotCancelled := n.ForgotCancelled != 0
	codec.Flags(c, &n.Lapsed, &dated, &worded, &forgot, &n.All, &forgotCancelled)
	if forgotCancelled {
		codec.Whole(c, &n.ForgotCancelled)
	}
	if dated {
		codec.Whole(c, &n.Said)
	}
	var repeats uint32
	if codec.Whole(c, &repeats); repeats > 0 {
		n.Words = CountedWords(repeats, n.Cancelled())
	}
	codec.Whole(c, &n.Repeated)
	codec.Whole(c, &n.Turn)
	if n.Waives() {
		codec.Whole(c, &n.Change)
	}
	if worded {
		codec.List(c, (*[]Word)(&n.Words), word)
	}
	if forgot {
		codec.Whole(c, &n.Forgot)
	}
}
