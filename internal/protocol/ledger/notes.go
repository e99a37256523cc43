package ledger

import (
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// MostHolds and mostBytes, which is of the holds as they are stored, keep a zone's whole state small enough to send often.
	MostHolds = 100
	mostBytes = 128 << 10
	// KeptPast is how many released holds and other orders are remembered, for readers that were cut off.
	KeptPast = 32
)

// Relearned is the hold on a zone whose log was lost.
var Relearned = wire.Note{ID: "lost-log", Author: wire.Author{Reason: "its log was lost, and other holds may have been lost with it"}}

// Unconfirmed is the hold on a zone that has started from its agents' disks, until enough other nodes have shown those to lack no hold.
var Unconfirmed = wire.Note{ID: "unconfirmed-log", Author: wire.Author{
	Reason: "its agents have restarted, and a hold may be missing if their disks are old; this ends once both nodes of each relay have answered, or one of each and every API",
}}

// IsUnconfirmed reports whether a note is on that hold.
func IsUnconfirmed(n wire.Note) bool {
	return n.Hold == Unconfirmed.Hold && n.ID == Unconfirmed.ID && n.Author == Unconfirmed.Author
}

// IsReserved reports whether an ID is that of a hold which a zone places itself.
func IsReserved(id string) bool { return id == Relearned.ID || id == Unconfirmed.ID }

// Book is a zone's holds, its standing orders and its operators' latest deeds, in the order in which they last changed.
// It is never written to, so it can be shared.
type Book []wire.Note

// Count is the number of deeds in the log so far.
func (b Book) Count() uint64 {
	if len(b) == 0 {
		return 0
	}
	return b[len(b)-1].Changed()
}

// Is reports whether two books are one and the same, without reading them.
func (b Book) Is(other Book) bool { return len(b) == len(other) && (len(b) == 0 || &b[0] == &other[0]) }

// Since returns the notes that have changed after a count.
func (b Book) Since(count uint64) Book {
	return b.where(func(n wire.Note) bool { return n.Changed() > count })
}

func (b Book) where(keep func(wire.Note) bool) (kept Book) {
	for _, n := range b {
		if keep(n) {
			kept = append(kept, n)
		}
	}
	return kept
}

// Standing returns the holds in force, oldest first.
func (b Book) Standing() Book { return b.where(wire.Note.Stands) }

// On returns those on one thing.
func (b Book) On(hold wire.Hold) Book {
	return b.where(func(n wire.Note) bool { return n.Stands() && n.Hold == hold })
}

// Abnormal returns the declarations in force.
func (b Book) Abnormal() Book { return b.On(wire.Hold{Subject: wire.Abnormal}) }

// IDs lists those of its notes.
func (b Book) IDs() (ids []string) {
	for i := range b {
		ids = append(ids, b[i].ID)
	}
	return ids
}

// Holds returns the things that are held.
func (b Book) Holds() (holds []wire.Hold) {
	for _, n := range b {
		if n.Stands() && !slices.Contains(holds, n.Hold) {
			holds = append(holds, n.Hold)
		}
	}
	return holds
}

// Find returns the last note that fits, or the zero note.
func (b Book) Find(fits func(wire.Note) bool) (wire.Note, bool) {
	for _, n := range slices.Backward(b) {
		if fits(n) {
			return n, true
		}
	}
	return wire.Note{}, false
}

// LastMode returns the note on the last order for a mode, which is never forgotten.
func (b Book) LastMode() (wire.Note, bool) {
	return b.Find(func(n wire.Note) bool { return n.Subject == wire.ModeOrder })
}

// LastModes returns the notes on that order and on those for the same mode just before it, oldest first.
// The first is never forgotten either, since it says why the feeder went there.
func (b Book) LastModes() (run Book) {
	for _, n := range b {
		switch {
		case n.Subject != wire.ModeOrder:
		case len(run) > 0 && run[0].Index == n.Index && !IsCarriedMode(run[0]):
			run = append(run, n)
		default:
			run = append(run[:0], n)
		}
	}
	return run
}

// With returns the book after some later changes, less what is too old to remember.
func (b Book) With(changed ...wire.Note) Book {
	if len(changed) == 0 {
		return b
	}
	all := append(b.where(func(old wire.Note) bool {
		return !slices.ContainsFunc(changed, func(n wire.Note) bool { return n.Placed == old.Placed })
	}), changed...)
	var firstMode, mode wire.Note
	if run := all.LastModes(); len(run) > 0 {
		firstMode, mode = run[0], run[len(run)-1]
	}
	// A leader goes by these two as well, for as long as a node may remember a lost log.
	relearned, _ := all.withID(Relearned.Hold, Relearned.ID)
	inService, _ := all.Find(func(n wire.Note) bool { return n.Subject == wire.InServiceOrder })
	excessEnded := all.forgetEnded()
	excess := len(all) - len(all.Standing()) - len(all.StandingOrders()) - KeptPast
	return all.where(func(n wire.Note) bool {
		if n.Lasts() {
			return true
		}
		if n.Subject == wire.StandingOrder {
			excessEnded--
			return excessEnded < 0
		}
		excess--
		return excess < 0 || slices.Contains([]uint64{firstMode.Placed, mode.Placed, relearned.Placed, inService.Placed}, n.Placed)
	})
}

// Place says what would come of a hold, and returns the note that stands for it. Only one with its ID is taken to be the same.
func (b Book) Place(hold wire.Note) (wire.Note, wire.Outcome) {
	switch old, found := b.withID(hold.Hold, hold.ID); {
	case hold.Subject == wire.Abnormal && IsReserved(hold.ID):
		return wire.Note{}, wire.Impossible
	case !old.Stands() && IsRelearned(hold): // a log can go back more than once
	case !old.Stands() && IsUnconfirmed(hold): // and needs no room
		hold.Placed = b.Count() + 1
		return hold, wire.Taken
	case found && !old.Stands():
		return old, wire.Spent
	case found && old.Hold == hold.Hold && old.Is(hold.Author) && old.Reason == hold.Reason:
		return old, wire.Needless
	case found:
		return old, wire.Another
	}
	// A full zone can still be made safe: each thing has room for one hold with no name, and at worst with no reason.
	_, nameless := b.On(hold.Hold).Find(func(n wire.Note) bool { return n.By == "" })
	if len(b.Standing()) >= MostHolds && (hold.By != "" || nameless) || hold.Reason != "" && append(b.Standing(), hold).size() > mostBytes {
		return wire.Note{}, wire.NoRoom
	}
	hold.Placed = b.Count() + 1
	return hold, wire.Taken
}

// Fields implements codec.Value.
func (b *Book) Fields(c *codec.Codec) { wire.Notes(c, (*[]wire.Note)(b)) }

func (b Book) size() int { return len(codec.Append(nil, &b)) }

func (b Book) withID(hold wire.Hold, id string) (wire.Note, bool) {
	named := func(n wire.Note) bool { return n.Thing() == hold.Thing() && n.ID == id }
	// A new log may have carried over both a hold and a declaration with that ID.
	if note, found := b.Standing().Find(named); found {
		return note, true
	}
	return b.Find(named)
}

// MayEnd reports whether someone may end a hold or a standing order. What has no name is the shared token's,
// except for the holds Relearned and Unconfirmed, which are nobody's.
func MayEnd(note wire.Note, who wire.Author, anyones bool) bool {
	if anyones || who.Is(note.Author) {
		return true
	}
	return note.By == "" && (!who.IsPerson() || IsRelearned(note) || IsUnconfirmed(note))
}

// IsRelearned reports whether a note is on the hold Relearned.
func IsRelearned(n wire.Note) bool { return n.Hold == Relearned.Hold && n.ID == Relearned.ID }

// Lift says what would come of a release, and returns the note that it is about. With no ID, that is the
// releaser's only hold on the thing. Another person's is lifted only by its ID, and with anyones.
func (b Book) Lift(hold wire.Hold, id string, who wire.Author, anyones bool) (wire.Note, wire.Outcome) {
	note, found := b.withID(hold, id)
	if id == "" {
		own := b.On(hold).where(func(n wire.Note) bool { return who.Is(n.Author) })
		if len(own) > 1 {
			return wire.Note{}, wire.Ambiguous
		}
		note, found = own.Find(wire.Note.Stands)
	}
	switch {
	case !found || !note.Stands():
		return note, wire.Needless
	case !MayEnd(note, who, anyones):
		return note, wire.Another
	}
	note.Lifted, note.Lifter = b.Count()+1, who
	return note, wire.Taken
}

// Unnoted returns a nameless note for each hold that has none, as in a log from before there were notes.
func (b Book) Unnoted(holds []wire.Hold) (notes Book) {
	for _, h := range holds {
		if len(b.On(h)) == 0 {
			notes = append(notes, numbered(wire.Note{Hold: h}, b.Count()+uint64(len(notes))))
		}
	}
	return notes
}

// numbered gives an older log's note the count after one, and an ID. Such a log has one hold on a thing
// for each name, so the name gives an ID on which every agent, and every zone of a site, agrees.
func numbered(n wire.Note, after uint64) wire.Note {
	n.Placed, n.ID = after+1, fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte("hold by "+n.By)))
	return n
}

// Carried is the book that a new log starts with: the holds and standing orders of a log that is left, and some more, once each.
// It also says who ordered the mode plain, which is the last with no ID that is remembered.
func Carried(left *Entry, more []wire.Note, plain int) Book {
	b := carriedMode(left, more, plain)
	for _, n := range slices.Concat(left.Notes, left.Notes.Unnoted(left.Holds), more) {
		_, found := b.Find(func(had wire.Note) bool { return had.Hold == n.Hold && had.ID == n.ID && had.Edition == n.Edition })
		if n.Lasts() && !found && !IsUnconfirmed(n) {
			n.Placed = b.Count() + 1
			n.Started, n.Repeated = min(n.Started, 1)*n.Placed, 0
			b = append(b, n)
		}
	}
	return b
}

// CarriedMark begins the reason of a note that IsCarriedMode.
const CarriedMark = "(a later order may have been lost with the log) "

func carriedMode(left *Entry, more Book, plain int) Book {
	note, _ := left.Notes.LastMode()
	if other, found := more.LastMode(); found && other.At >= note.At {
		note = other
	}
	if plain == 0 || note.Index != plain {
		return nil
	}
	if !IsCarriedMode(note) {
		note.Reason = CarriedMark + note.Reason
	}
	return Book{{Hold: note.Hold, Author: note.Author, ID: Relearned.ID, Placed: 1}}
}

// IsCarriedMode reports whether a note is on an order for a mode in a lost log. It only names someone, and the order may have ended since.
func IsCarriedMode(n wire.Note) bool { return n.Subject == wire.ModeOrder && n.ID == Relearned.ID }
