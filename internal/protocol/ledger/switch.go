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
	Remarked
}

// Remarked is what an operator last said of a switch's position, in a remark for the record.
type Remarked struct {
	// RemarkedAt is that remark's time, in milliseconds since 1970, or 0.
	RemarkedAt int64
	// Reported says that it has the switch closed, and that its node has not said so too.
	Reported bool
}

func switchFields(c *codec.Codec, s *Switch) {
	wire.Text(c, &s.Name)
	codec.Whole(c, &s.Position)
	wire.Course(c, &s.Course)
	// The cut is among the flags, so that entries from before it still open.
	follows, opened, lockedOut := s.Cut == node.Follows, s.Cut == node.Opened, s.Cut == node.LockedOut
	remarked := s.RemarkedAt != 0
	codec.Flags(c, &s.Served, &follows, &opened, &lockedOut, new(bool), &s.Attended, &s.Reported, &remarked) // the fifth is no longer used
	if remarked {
		codec.Whole(c, &s.RemarkedAt)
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
