package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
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
	mayHideAVisit := h.Subject == wire.OneRelay && Holdable(d.zone, h) && !d.zone.Relays[h.Index].IsFuse() && d.leases.unseen(h.Index)
	if ask.ID == "" && (mayHideAVisit || !slices.ContainsFunc(d.book.On(h), ownAndUnvisited)) {
		d.decide(wire.Note{}, wire.Needless)
		return
	}
	d.decide(d.book.Lift(h, ask.ID, ask.Author, ask.Anyones))
}

// regainsReclosing reports whether a relay that does not reclose on one group does on another. An open tie's does not count.
func regainsReclosing(relay *plan.Relay, from, to plan.Group) bool {
	planned := func(group plan.Group) bool { return group != plan.Inactive && group <= relay.Groups() }
	return planned(from) && planned(to) && !relay.OnTie && !relay.Settings(from).Recloses() && relay.Settings(to).Recloses()
}

// KeepsChoice reports whether holds keep a released relay on a person's group, since a crew may count on it not to reclose.
func KeepsChoice(zone *plan.Zone, r int, held bool, m node.Modes, from, to plan.Group) bool {
	return held && regainsReclosing(&zone.Relays[r], from, to) && !passesHolds(zone, m)
}

// passesHolds reports whether a held zone is restoring reclosing at a supervisor's word, or has yet to reach a switch's mode.
func passesHolds(zone *plan.Zone, m node.Modes) bool {
	if inASwitchsMode := m.In != 0 && zone.Modes[m.In-1].Kind != plan.Ordered; inASwitchsMode {
		return m.Phase == node.Entering
	}
	overridden := m.Phase == node.Leaving && !m.Kept && RestoresReclosing(zone, m.In, m.Ordered)
	return overridden || m.Serves != 0
}
