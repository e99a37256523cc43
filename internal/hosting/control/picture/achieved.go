package picture

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Planned is how the zone stands with every relay on its group for a mode.
func (z *Zone) Planned(mode int) achieved.Standing {
	if _, known := z.standings[mode]; !known {
		z.standings[mode] = achieved.Planned(z.Plan, mode)
	}
	return z.standings[mode]
}

// AtRest reports whether the zone's log is known to be in a mode, and not between two.
func (z *Zone) AtRest() bool {
	return z.View != nil && !z.View.Modes.Unknown && z.View.Modes.Phase == node.Closed && !z.View.Ahead
}

// Standing is what a zone at rest has of its mode, by what its relays last said.
func (z *Zone) Standing() achieved.Standing {
	m := z.View.Modes
	s := z.Planned(m.In).Declared(z.Book.Abnormal().IDs())
	inOrderedMode := m.In != 0 && z.Plan.Modes[m.In-1].Kind == plan.Ordered
	putOff := m.Ordered != 0 && !m.Kept && z.Goal() != m.Ordered
	if !inOrderedMode && putOff {
		s.Ordered = z.Plan.OrderOf(m.Ordered)
		s = s.With(achieved.Shortfall{Code: achieved.Switch, Text: "a transfer or an island comes first", Remedy: "return it"})
	}
	for r, end := range z.Plan.Ends(m.In) {
		// Every group of a ladder is normal's, and a relay that is not heard falls back to one, unless it is a person's.
		heard, word := &z.View.Relays[r], &z.Words[r]
		mayStray := heard.Local && (word.Group > end || word.Silent || heard.Unreadable)
		if m.In == 0 && !mayStray && r != z.Out() {
			continue
		}
		if shortfall, short := z.Shortfall(r, end); short {
			s = s.With(shortfall)
		}
	}
	return s
}

// Shortfall says why a relay cannot be counted on to be on a group.
func (z *Zone) Shortfall(r int, want plan.Group) (_ achieved.Shortfall, short bool) {
	heard, word, wait := &z.View.Relays[r], &z.Words[r], z.Trouble(r)
	group := heard.Group
	if heard.Unheard { // a new leader has yet to hear it, so its last word stands
		group = word.Group
	}
	switch {
	case word.Fuse:
	case r == z.Out():
		return achieved.Of(wait.Name, achieved.Bypassed, "is bypassed", "reinstate it"), true
	case heard.Settings == device.OtherSettings:
		return achieved.Of(wait.Name, achieved.WrongSettings, wait.Why, wait.Remedy), true
	case word.Silent || heard.Unreadable:
		return achieved.Of(wait.Name, achieved.Unheard, wait.Why, wait.Remedy), true
	case word.outdated:
		return achieved.Of(wait.Name, achieved.Unheard, "has not been read lately", "wait for the leader to hear it"), true
	case group != want:
		return achieved.Of(wait.Name, achieved.OtherGroup, fmt.Sprintf("is on group %d, and not on %d", group, want), wait.Remedy), true
	case heard.Unvouched:
		return achieved.Of(wait.Name, achieved.Unheard, UnvouchedText, UnvouchedRemedy), true
	}
	return achieved.Shortfall{}, false
}

// Mode is the one that the feeder has. It is nil if that is not known.
func (z *Zone) Mode() *string {
	switch {
	case z.AtRest():
		return new(z.Standing().Mode())
	case z.View == nil || z.View.Modes.Unknown:
		return nil
	}
	return new(Changing)
}

// OrderedMode is the name of the last order that the zone's log has. It is nil while a new log has none.
func (z *Zone) OrderedMode() *string {
	if z.View == nil || (z.View.Modes.Unknown && !z.View.Modes.Stated) {
		return nil
	}
	return new(z.Plan.OrderOf(z.AskedMode()))
}

// Shortfalls go with the mode. Partial names none, so in a zone that has yet to cross they have each relay that is still to move.
func (z *Zone) Shortfalls() []achieved.Shortfall {
	if !z.AtRest() {
		return nil
	}
	s := z.Standing()
	if s.Mode() != achieved.Partial || !z.yetToCross() {
		return s.Shortfalls
	}
	has := z.Plan.Ends(z.View.Modes.In)
	for r, ordered := range z.Plan.Ends(z.Goal()) {
		if _, named := z.Shortfall(r, has[r]); !named && ordered != has[r] {
			s = s.With(achieved.Of(z.Plan.Relays[r].Name, achieved.OtherGroup, "is still on its group for "+s.Gives, "see what the change waits for"))
		}
	}
	return s.Shortfalls
}

// announceStanding tells of a mode that the zone has come to rest in, and of each change in what the feeder has of it.
func (z *Zone) announceStanding(in span, arrived bool) {
	before := z.announced
	z.announced = ""
	if !z.AtRest() {
		return
	}
	z.announced = z.Standing().String()
	if arrived || (before != "" && z.announced != before) {
		z.Notable(Event{At: in.to, Doubt: in.doubt(), Kind: "mode", Epoch: z.View.Certificate.Epoch, Text: "the feeder is " + z.announced})
	}
}

// What is said of a relay whose readings nothing vouches for.
const (
	UnvouchedText   = "may be answered for by a converter's store"
	UnvouchedRemedy = "give its profile alive, or direct = true if there is no converter"
)
