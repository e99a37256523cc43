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
}

func switchFields(c *codec.Codec, s *Switch) {
	wire.Text(c, &s.Name)
	codec.Whole(c, &s.Position)
	wire.Course(c, &s.Course)
	bits := uint8(s.Cut) << 1 // the cut shares a field with the flag, so entries from before it still open
	if s.Served {
		bits |= 1
	}
	if codec.Whole(c, &bits); c.Reading() {
		s.Served, s.Cut = bits&1 == 1, node.Cut(bits>>1)
	}
}

// Switch returns the switch of a name. One that is not listed is idle at home, unless the log is an older release's.
func (e *Entry) Switch(name string) (s Switch, listed bool) {
	if i := slices.IndexFunc(e.Switches, func(s Switch) bool { return s.Name == name }); i >= 0 {
		return e.Switches[i], true
	}
	return Switch{Name: name}, false
}
