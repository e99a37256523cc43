package wire

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Modes lays out a zone's modes as the log holds them.
func Modes(c *codec.Codec, m *node.Modes) {
	codec.Whole(c, &m.Ordered)
	codec.Whole(c, &m.In)
	codec.Whole(c, &m.Phase)
	codec.Whole(c, &m.Serves)
	out, doubted := m.Out != 0, m.Doubted != 0
	if codec.Flags(c, &m.Away, &m.Locked, &m.Unknown, &m.Returning, &out, &doubted, &m.Stated, &m.Standing, &m.Kept, &m.ByBegin); out {
		codec.Whole(c, &m.Out)
	}
	if doubted {
		codec.Whole(c, &m.Doubted)
	}
	if m.Standing {
		codec.Whole(c, &m.Plain)
	}
}

// Permits are all that a zone allows a switch. They stand, with no end, until a later grant's replace them.
type Permits struct {
	Home, Away bool
	// Taken says that the leader serves this switch, Accepted that the zone has logged that, and Declined why it will not.
	Taken, Accepted bool
	Declined        node.Reason
	// FromFastTrip says that the zone serves it in a mode that starts from fast trip, and so does not reclose.
	FromFastTrip bool
	// Barred says that another switch may need this one's section open. Obstructed says that a relay could not follow if it opened.
	Barred, Obstructed bool
	// Shared says that other switchgear may be on its line. Kept says that another switch is left open, or cannot be heard.
	Shared, Kept bool
	// Logged is for a switch that is Unrecalled. It is that too, unless the leader is sure of its log.
	Logged node.Course
	// Cleared is its last call since which the zone has heard all that these permits rest on. Roll rises when it must answer another's, with a new reading.
	Cleared, Roll uint64
	Lead          Lead
	// Hold numbers the newest hold on the feeder or a relay, released or not, if the switch needs a mode. Held says that one stands.
	Hold uint64
	Held bool
	// Fire says that a mode for fire is ordered. Fired numbers the newest such order, ended or not.
	Fire  bool
	Fired uint64
	// Closed says that the zone has it Away, though its node presumes otherwise.
	Closed bool
	// Relearned says that the zone has lost a log, which may have been serving it.
	Relearned bool
}

// Lead says whether another switch may have opened a switch's line. With 0, none has.
type Lead uint8

// The leads.
const (
	Opening Lead = iota + 1
	StillOpen
)

// Course lays out a switch's state.
func Course(c *codec.Codec, v *node.Course) {
	codec.Whole(c, &v.State)
	codec.Whole(c, &v.Reason)
}

// Text lays out a string.
func Text(c *codec.Codec, s *string) { text(c, s) }

// SwitchGrant is the part of a SiteGrant that only a switch gets. Numbers rise within a term.
type SwitchGrant struct {
	Number uint64
	// HeldFor is the least time since the newest hold was placed, and FiredFor since a mode for fire was ordered.
	HeldFor, FiredFor node.Time
	// HoldDated and FireDated say that those are about the true times.
	HoldDated, FireDated bool
	Permits
}

func switchGrant(c *codec.Codec, g *SwitchGrant) {
	codec.Whole(c, &g.Number)
	codec.Flags(c, &g.Home, &g.Away, &g.Accepted, &g.Barred, &g.Obstructed, &g.Shared, &g.Kept, &g.Relearned)
	codec.Whole(c, &g.Declined)
	Course(c, &g.Logged)
	codec.Whole(c, &g.Cleared)
	codec.Whole(c, &g.Roll)
	codec.Whole(c, &g.Lead)
	codec.Flags(c, &g.Taken, &g.FromFastTrip, &g.Closed, &g.Held, &g.Fire, &g.HoldDated, &g.FireDated)
	codec.Whole(c, &g.HeldFor)
	codec.Whole(c, &g.FiredFor)
	codec.Whole(c, &g.Hold)
	codec.Whole(c, &g.Fired)
}

// SwitchReport is the part of a SiteReport that only a switch gives. No move of its own is on its way,
// and none will be made but by the permits of the grant Answered or a later one.
type SwitchReport struct {
	Answered uint64
	Position plan.Position
	// Asking says that it is this zone's turn to take up its request.
	Asking bool
	node.Course
	Cut node.Cut
	// Call numbers its last call of the roll.
	Call uint64
	// Attended says that it has no switchgear. One that does not know its position says only that, in a report of no term.
	Attended bool
	// Supplied says that its section is in another zone.
	Supplied bool
	// Presumed says that it has no switchgear, and is taken to be open only because it has been asked for. That may have been a repeat.
	Presumed bool
	// Left is when it was seen to leave home, on its node's clock. It is 0 at home, and if this life did not see that.
	Left node.Time
}

func switchReport(c *codec.Codec, r *SwitchReport) {
	codec.Whole(c, &r.Answered)
	codec.Whole(c, &r.Position)
	codec.Flags(c, &r.Asking, &r.Attended, &r.Supplied, &r.Presumed)
	Course(c, &r.Course)
	codec.Whole(c, &r.Cut)
	codec.Whole(c, &r.Call)
	codec.Whole(c, &r.Left)
}
