package ledger

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// HoldStart dates a hold on a relay by the clock of that relay's node, which can then say whether a person has been there since.
type HoldStart struct {
	// Placed is the hold's.
	Placed uint64
	// After is a time before it, on the clock of the node's Boot. A change that has 0 withdraws the hold's start.
	Boot  uint64
	After node.Time
}

func holdStartFields(c *codec.Codec, s *HoldStart) {
	codec.Whole(c, &s.Placed)
	codec.Whole(c, &s.Boot)
	codec.Whole(c, &s.After)
}

// HoldStarts are in the order in which they last changed. The list is never written to, so it can be shared.
type HoldStarts []HoldStart

// With returns the list after some later changes, less those whose holds a book no longer has in force.
func (hs HoldStarts) With(book Book, later ...HoldStart) (kept HoldStarts) {
	for _, s := range slices.Concat(hs, later) {
		kept = slices.DeleteFunc(kept, func(old HoldStart) bool { return old.Placed == s.Placed })
		_, stands := book.Find(func(n wire.Note) bool { return n.Placed == s.Placed && n.Stands() })
		if stands && s.After != 0 {
			kept = append(kept, s)
		}
	}
	return kept
}

// Of returns a hold's, if it has one.
func (hs HoldStarts) Of(hold wire.Note) (HoldStart, bool) {
	i := slices.IndexFunc(hs, func(s HoldStart) bool { return s.Placed == hold.Placed })
	if i < 0 {
		return HoldStart{}, false
	}
	return hs[i], true
}
