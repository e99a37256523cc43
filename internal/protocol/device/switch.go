package device

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// SwitchCommand is one request to the switchgear of a transfer or an island. A node has at most one
// unanswered. A move takes effect within the write bound, or never, and goes to Open or from it. An island's may also go
// straight between Home and Away, where gear that cannot synchronise passes through Open by itself.
type SwitchCommand struct {
	Move bool
	To   plan.Position
	// Ask passes on an operator's request: the switchgear is to want To, which is Home or Away. It moves nothing.
	Ask bool `json:",omitempty"`
	// By is the last time at which a write may be sent, since it rests on a reading.
	By node.Time `json:",omitempty"`
}

// Writes reports whether the command is more than a read.
func (c SwitchCommand) Writes() bool { return c.Move || c.Ask }

// Shown reports whether a reading shows that a write has taken effect.
func (c SwitchCommand) Shown(r SwitchReading) bool {
	return c.Move && r.Position == c.To || c.Ask && r.Asks == (c.To == plan.Away)
}

// SwitchReading is the state of switchgear. By itself it only ever opens, or forms an island.
type SwitchReading struct {
	Position plan.Position
	// Asks says that its control system wants it Away, and not Home.
	Asks bool
	// Local says that a person has control, or that protection has locked it out.
	Local bool `json:",omitempty"`
}

// SwitchEvents is what switchgear has reported over some time. Readings at both ends of that time may show none of it.
type SwitchEvents struct {
	// Visited says that the signal for a person or a lockout came on.
	Visited bool `json:",omitempty"`
	// Reached is set for each position that it came to, and Last is the last of those, if there is any.
	Reached [plan.Away + 1]bool `json:",omitzero"`
	Last    plan.Position       `json:",omitempty"`
}

// Add takes in later events.
func (e *SwitchEvents) Add(later SwitchEvents) {
	e.Visited = e.Visited || later.Visited
	for position, reached := range later.Reached {
		e.Reached[position] = e.Reached[position] || reached
	}
	if later.moved() {
		e.Last = later.Last
	}
}

func (e *SwitchEvents) moved() bool { return slices.Contains(e.Reached[:], true) }

// Beyond gives the last move, if a reading does not show it. That event may be newer than the reading.
func (e *SwitchEvents) Beyond(read plan.Position) (ahead SwitchEvents) {
	if e.moved() && e.Last != read {
		ahead.Reached[e.Last], ahead.Last = true, e.Last
	}
	return ahead
}

// Strayed reports whether the switchgear came to a position that is not on the way between two readings and its last move.
func (e *SwitchEvents) Strayed(from, to plan.Position) bool {
	lowest, highest := min(from, to, e.Last), max(from, to, e.Last)
	return slices.Contains(e.Reached[:lowest], true) || slices.Contains(e.Reached[highest+1:], true)
}

// SwitchAnswer ends a command, as Answer does.
type SwitchAnswer struct {
	Outcome Outcome
	Reading *SwitchReading
	// Unfenced says that a converter may hold a write. No select counts, since nothing tests that of switchgear.
	Unfenced bool `json:",omitempty"`
	// Local says that there is no reading, as in travel, but that the signal for a person or a lockout is on.
	Local bool `json:",omitempty"`
	// Travels says that there is no reading only because no position shows.
	Travels bool `json:",omitempty"`
	// Events are what it has reported since the last answer.
	Events SwitchEvents `json:",omitzero"`
}

// Switch takes commands. Do neither blocks nor calls back into the node.
type Switch interface{ Do(SwitchCommand) }

// SwitchNode is what a driver feeds the switchgear's words to. It steps the node after each.
type SwitchNode interface {
	Answered(now node.Time, answer SwitchAnswer)
	// Changed passes on a report that the reading has changed. It only makes the node read.
	Changed(now node.Time)
}
