package ledger

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Switch is how a transfer or an island last stood. It goes by its name, which outlasts a change of plan.
type Switch struct {
	Name     string
	Position plan.Position
	node.Course
	// Served marks the one that Modes.Serves numbers.
	Served bool
	Cut    node.Cut
	// Attended says that it has no switchgear.
	Attended bool
	// Reported is when an operator said that it is closed, in milliseconds since 1970, unless its node has said so too or it has been withdrawn.
	Reported int64
}

func switchFields(c *codec.Codec, s *Switch) {
	wire.Text(c, &s.Name)
	codec.Whole(c, &s.Position)
	wire.Course(c, &s.Course)
	// The cut is among the flags, so that entries from before it still open.
	follows, opened, lockedOut := s.Cut == node.Follows, s.Cut == node.Opened, s.Cut == node.LockedOut
	reported := s.Reported != 0
	codec.Flags(c, &s.Served, &follows, &opened, &lockedOut, new(bool), &s.Attended, &reported) // the fifth is no longer used
	if reported {
		codec.Whole(c, &s.Reported)
	}
	if c.Reading() {
		s.Cut = node.Cut(max(0, slices.Index([]bool{false, follows, opened, lockedOut}, true)))
	}
}

// Switch returns the switch of a name. One that is not listed is idle at home, unless the log is an older release's.
func (e *Entry) Switch(name string) (s Switch, listed bool) {
	if i := slices.IndexFunc(e.Switches, func(s Switch) bool { return s.Name == name }); i >= 0 {
		return e.Switches[i], true
	}
	return Switch{Name: name}, false
}
