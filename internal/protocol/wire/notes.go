package wire

import (
	"strings"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Subject is what an operator's hold applies to, or what else a note is about.
type Subject uint8

// The subjects.
const (
	// WholeZone keeps every relay of the zone on its default.
	WholeZone Subject = iota
	// OneRelay keeps a relay, by its index in the zone, on its default.
	OneRelay
	// OneSite counts a site, by its index in the plan, at nameplate whatever it reports.
	OneSite
	// ModeOrder is no hold, and nor is any up to OverrideOrder. It notes an order for the mode of that number.
	ModeOrder
	// OutOrder, BackOrder and InServiceOrder note the three kinds of Bypass of a relay.
	OutOrder
	BackOrder
	InServiceOrder
	// RestoreOrder notes the release of a relay that a person had moved.
	RestoreOrder
	// StandingOrder is an order for a mode that lasts until it is cancelled or its time is up.
	StandingOrder
	// OverrideOrder notes a supervisor's word to restore reclosing despite holds.
	OverrideOrder
	// Abnormal declares that the feeder is switched as its plan does not foresee. It is placed and released as a hold is, and ends
	// leases as one does. But it stands for no crew, so it keeps no mode, and stops no switch that is under way.
	Abnormal
	// Tag is a hot-line tag that a relay has shown. Only the leader places and lifts it. It keeps a mode as a crew's hold does, and does nothing else.
	Tag
)

// IsOperators reports whether it is what an operator knows as a hold.
func (s Subject) IsOperators() bool { return s < ModeOrder }

// IsHold reports whether a note on it stands until it is lifted.
func (s Subject) IsHold() bool { return s.IsOperators() || s == Abnormal || s == Tag }

// IsCrews reports whether it is a hold on the feeder or one of its relays.
func (s Subject) IsCrews() bool { return s == WholeZone || s == OneRelay }

// KeepsMode reports whether it keeps a feeder from restoring reclosing.
func (s Subject) KeepsMode() bool { return s.IsCrews() || s == Tag }

// Hold takes something out of adaptive service.
type Hold struct {
	Subject Subject
	Index   int
}

// Thing is what it is on. A declaration is on the feeder, and shares its IDs with the holds there, so a release names only one.
func (h Hold) Thing() Hold {
	if h.Subject == Abnormal {
		return Hold{Subject: WholeZone}
	}
	return h
}

func hold(c *codec.Codec, h *Hold) {
	codec.Whole(c, &h.Subject)
	codec.Whole(c, &h.Index)
}

// Holds lays out a list of holds.
func Holds(c *codec.Codec, holds *[]Hold) { codec.List(c, holds, hold) }

// Pick is the thing that an order is about. It picks a hold on that by its ID or by its author.
type Pick struct {
	On     Hold
	By, ID string
}

// PickFields lays one out.
func PickFields(c *codec.Codec, p *Pick) {
	hold(c, &p.On)
	text(c, &p.By)
	text(c, &p.ID)
}

// Author says who gave an order, why, and when. Each may be empty.
type Author struct {
	By, Reason string
	// At is in seconds since 1970.
	At int64
}

// Checked begins the name of a person whom a token has identified. Any other name came with the shared token.
const Checked = "user:"

// Unchecked is put before such a name if it could pass for a person's.
const Unchecked = "shared token: "

// IsPerson reports whether the name is a Checked one.
func (a Author) IsPerson() bool { return strings.HasPrefix(a.By, Checked) }

// Is reports whether two authors are the same. No two people's names differ only in their letter case, but one person's tokens may.
func (a Author) Is(other Author) bool {
	return a.By == other.By || (a.IsPerson() && other.IsPerson() && strings.EqualFold(a.By, other.By))
}

// Deed is the author as the record has it.
func (a Author) Deed() node.Deed {
	return node.Deed{By: a.By, Reason: a.Reason, At: node.FromMillis(1000 * a.At)}
}

// Note is one hold, or the memory of another order. A thing stays held while any note on it stands.
type Note struct {
	Hold
	Author
	// ID tells a hold from the others on the same thing.
	ID string
	// Placed and Lifted are its places in the count of all that operators have done in this log. Lifted is 0 until Lifter releases it.
	Placed, Lifted uint64
	Lifter         Author

	// Only a standing order has the rest. Started is its place in the count once the zone follows it. Lapsed says that its time, and no Lifter, has ended it.
	Terms
	Started uint64
	Lapsed  bool
	// Words are the requests that have given it or cancelled it. A cancelling ends only the givings that it has seen.
	Words Words
	// Repeated is the place of the last repeat, of the order or of its cancelling.
	Repeated uint64
	// Said is when a person last gave or cancelled it, in milliseconds since 1970. It is by their API's clock, but
	// always after all that the API knew of the ID. So clocks compare only words that were said unaware of each other.
	Said int64
	// Forgot, in the oldest of a book's ended orders, is the latest At of any that the book has dropped.
	// ForgotCancelled is the latest Said of those among them that were cancelled.
	Forgot, ForgotCancelled int64
}

// Stands reports whether a note is a hold that is in force.
func (n Note) Stands() bool { return n.Subject.IsHold() && n.Lifted == 0 }

// HoldsRelays reports whether a note is a hold on the feeder or one of its relays, in force or not.
func (n Note) HoldsRelays() bool { return n.Subject.IsCrews() }

// Lasts reports whether a note is a hold or a standing order that has not ended, and so may not be forgotten.
func (n Note) Lasts() bool { return n.Stands() || n.Orders() }

// Changed is the place of the last that was done to it.
func (n Note) Changed() uint64 { return max(n.Placed, n.Started, n.Repeated, n.Lifted) }

// Ordered is Changed, but for an end by the clock, which nobody has ordered.
func (n Note) Ordered() uint64 {
	if n.Lapsed {
		n.Lifted = 0
	}
	return n.Changed()
}

func text(c *codec.Codec, s *string) { codec.Text(c, s) }

func author(c *codec.Codec, a *Author) {
	text(c, &a.By)
	text(c, &a.Reason)
	codec.Whole(c, &a.At)
}

// NoteHead lays out what a note says of itself, which is all that version 2 of an entry has.
func NoteHead(c *codec.Codec, n *Note) {
	hold(c, &n.Hold)
	author(c, &n.Author)
}

// Notes lays out a list of notes.
func Notes(c *codec.Codec, notes *[]Note) { codec.List(c, notes, note) }

func note(c *codec.Codec, n *Note) {
	NoteHead(c, n)
	text(c, &n.ID)
	codec.Whole(c, &n.Placed)
	codec.Whole(c, &n.Lifted)
	author(c, &n.Lifter)
	if n.Subject == StandingOrder {
		standingOrder(c, n)
	}
}

// Outcome is what a zone made of an order.
type Outcome uint8

// The outcomes. Those from Impossible on are refusals.
const (
	// Taken says that the zone has done it.
	Taken Outcome = iota
	// Needless says that the hold stood already, or that there was none to release.
	Needless
	// Impossible says that the zone cannot take that mode or bypass now, or has no such thing to hold.
	Impossible
	// NoRoom says that it has all the holds, or standing orders, that it may.
	NoRoom
	// Ambiguous says that a release fits several holds.
	Ambiguous
	// Another says that the hold with that ID is another person's, or has other words.
	Another
	// Spent says that the hold with that ID has been placed and released.
	Spent
	// Overtaken says that another operator's order on the topic may have come between. Noted is then the epoch of that.
	Overtaken
	// Opposed says that a standing order asks for another mode.
	Opposed
	// Outdated says that the order is a repeat, and that another on its topic may have been taken since it was first given.
	Outdated
	// Unread says that a release with no ID needs a new reading of its relay, which has been asked for. A repeat quotes Noted as its Inspection.
	Unread
)

// Refused reports whether the zone turned the order down.
func (o Outcome) Refused() bool { return o >= Impossible }

// Mark says how much of a log's notes an asker has: all that had changed by the count Upto.
type Mark struct{ Began, Upto uint64 }

// Page says which of a log's notes a view has: those that changed after the count After, as far as Upto.
type Page struct {
	After, Upto uint64
	// Standing is the Placed of every hold in force, since a note that is lifted is not kept for ever.
	Standing []uint64
	// Dates are those that this leader knows, in order.
	Dates []Date
}

// Date says that the counts above After, as far as Upto, were certified in an epoch, at a time on the leader's clock.
type Date struct {
	After, Upto, Epoch uint64
	At                 node.Time
}

func page(c *codec.Codec, p *Page) {
	codec.Whole(c, &p.After)
	codec.Whole(c, &p.Upto)
	codec.Plain(c, &p.Standing, codec.Whole)
	codec.List(c, &p.Dates, func(c *codec.Codec, d *Date) {
		codec.Whole(c, &d.After)
		codec.Whole(c, &d.Upto)
		codec.Whole(c, &d.Epoch)
		codec.Whole(c, &d.At)
	})
}
