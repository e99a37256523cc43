package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A release with no ID has two meanings: it lifts its author's hold, and takes the relay back from a person. That person is
// usually the crew that the hold is for. So it lifts no hold during which a person was at the relay, however often it is repeated.

// noteVisits brings the list of such holds up to date.
func (d *desk) noteVisits() {
	atAHeldRelay := func(h wire.Hold) bool { return h.Subject == wire.OneRelay && d.people.have(h.Index) }
	if len(d.visited) == 0 && !slices.ContainsFunc(d.holds, atAHeldRelay) {
		return
	}
	var visited []uint64
	for i := range d.book {
		note := &d.book[i]
		if note.Stands() && (atAHeldRelay(note.Hold) || slices.Contains(d.visited, note.Placed)) {
			visited = append(visited, note.Placed)
		}
	}
	d.visited = visited
}

// takeRelease lifts the hold that a release is about, unless it may only be meant to take the relay back.
func (d *desk) takeRelease(ask *wire.Ask, h wire.Hold) {
	d.noteVisits()
	ownAndUnvisited := func(n wire.Note) bool { return ask.Author.Is(n.Author) && !slices.Contains(d.visited, n.Placed) }
	if ask.ID == "" && !slices.ContainsFunc(d.book.On(h), ownAndUnvisited) {
		d.decide(wire.Note{}, wire.Needless)
		return
	}
	d.decide(d.book.Lift(h, ask.ID, ask.Author, ask.Anyones))
}
