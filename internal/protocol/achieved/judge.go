package achieved

import (
	"fmt"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Evidence is all that bears on what a feeder has of its mode.
type Evidence struct {
	// Planned is how it would stand if all were as its plan has it.
	Planned Standing
	Switching
	// Relays are those whose groups bear on the mode.
	Relays []Relay
}

// Switching is what may feed a feeder's lines otherwise than its groups are proven for.
type Switching struct {
	// Declared has the IDs under which it is declared abnormal. Uncovered is as the function of that name returns it.
	Declared, Uncovered []string
}

// Relay is what is known of one.
type Relay struct {
	Name string
	// Group is the one that it was last read on, and Wanted the one that the mode needs.
	Group, Wanted plan.Group
	// Doubt is empty if it can be counted on to be on Group. Why then follows its name, as "is silent" does.
	Doubt       Code
	Why, Remedy string
	// Past says that this is from the record.
	Past bool
}

// Judge says what a feeder has, and why it falls short. Every answer about that comes from here, live or from the record.
func Judge(e Evidence) Standing {
	s := e.Planned
	for _, shortfall := range e.Shortfalls(s.Gives) {
		s = s.With(shortfall)
	}
	for _, relay := range e.Relays {
		if shortfall, short := relay.Shortfall(); short {
			s = s.With(shortfall)
		}
	}
	return s
}

// Shortfall says why the relay cannot be counted on to be on the group that is wanted.
func (r Relay) Shortfall() (_ Shortfall, short bool) {
	switch {
	case r.Doubt != "":
		return Of(r.Name, r.Doubt, r.Why, r.Remedy), true
	case r.Group != r.Wanted:
		verb := map[bool]string{false: "is", true: "was"}[r.Past]
		return Of(r.Name, OtherGroup, fmt.Sprintf("%s on group %d, and not on %d", verb, r.Group, r.Wanted), r.Remedy), true
	}
	return Shortfall{}, false
}

// Shortfalls are those that the switching leaves of a mode.
func (s Switching) Shortfalls(mode string) (all []Shortfall) {
	const unproven = ", so its margins and clearing times are not proven"
	if len(s.Declared) > 0 {
		text := "it is declared abnormal (" + strings.Join(s.Declared, ", ") + ")" + unproven
		if plan.ForFire(mode) {
			text += ", and added load may trip it"
		}
		all = append(all, Shortfall{Code: Abnormal, Text: text, Remedy: "switch it back, and release that id"})
	}
	for _, name := range s.Uncovered {
		all = append(all, Shortfall{Code: Abnormal, Text: name + " is closed without its settings" + unproven, Remedy: "switch it back, and report that"})
	}
	return all
}
