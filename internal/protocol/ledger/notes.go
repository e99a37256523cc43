package ledger

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Annotated returns the notes of some holds, with a nameless one for each hold that has none.
func Annotated(holds []wire.Hold, notes []wire.Note) []wire.Note {
	notes = slices.Clone(notes)
	for _, h := range holds {
		if !slices.ContainsFunc(notes, func(n wire.Note) bool { return n.Hold == h }) {
			notes = append(notes, wire.Note{Hold: h})
		}
	}
	return notes
}

// Without removes one person's part in a hold.
func Without(notes []wire.Note, hold wire.Hold, by string) []wire.Note {
	return slices.DeleteFunc(notes, func(n wire.Note) bool { return n.Hold == hold && n.By == by })
}

// With adds one, unless that person has it already. A repeat may bring a reason.
func With(notes []wire.Note, note wire.Note) []wire.Note {
	i := slices.IndexFunc(notes, func(n wire.Note) bool { return n.Hold == note.Hold && n.By == note.By })
	if i < 0 {
		return append(notes, note)
	}
	if note.Reason != "" {
		notes[i].Reason = note.Reason
	}
	return notes
}

// HoldsOf returns the holds that some notes amount to.
func HoldsOf(notes []wire.Note) (holds []wire.Hold) {
	for _, n := range notes {
		if n.Subject != wire.ModeOrder && !slices.Contains(holds, n.Hold) {
			holds = append(holds, n.Hold)
		}
	}
	return holds
}

// Relearned is the hold on a zone whose log was lost.
var Relearned = wire.Note{Author: wire.Author{Reason: "its log was lost, and other holds may have been lost with it"}}
