package record

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An epoch says which mode the log was in. The feeder had that mode only if each of its relays vouches
// for its group then, and a relay may tell of a person's move long afterwards. So that is judged at the search.

// These stand for a mode that is none of the plan's.
const (
	ModeChanging = "changing"
	ModeUnknown  = "unknown"
)

// Terms say what a mode took and gave, by the plan of that time.
type Terms struct {
	achieved.Standing
	// Relays has each one's name, or "" if it has no node. Groups has its group for the mode.
	Relays []string `json:"relays"`
	Groups []int    `json:"groups"`
	// Switched marks the mode of a transfer or an island, which no order names.
	Switched bool `json:"switched,omitzero"`
}

// TermsOf is nil for normal.
func TermsOf(zone *plan.Zone, mode int, out node.ID) *Terms {
	if mode == 0 {
		return nil
	}
	t := &Terms{Standing: achieved.Planned(zone, mode), Relays: make([]string, len(zone.Relays)), Switched: zone.Modes[mode-1].Kind != plan.Ordered}
	for r, end := range zone.Ends(mode) {
		t.Groups = append(t.Groups, int(end))
		switch relay := &zone.Relays[r]; {
		case node.Relay(zone.Index, r) == out:
			t.Standing = t.With(achieved.Of(relay.Name, achieved.Bypassed, "was bypassed", ""))
		case !relay.IsFuse():
			t.Relays[r] = relay.Name
		}
	}
	return t
}

// ExceptionsToNormal are those that an epoch's log has. Normal has no terms, since its many epochs would each repeat them.
func ExceptionsToNormal(zone *plan.Zone, e *node.Certified) (exceptions []achieved.Shortfall) {
	for r := range zone.Relays {
		switch name := zone.Relays[r].Name; {
		case node.Relay(zone.Index, r) == e.Modes.Out:
			exceptions = append(exceptions, achieved.Of(name, achieved.Bypassed, "was bypassed", ""))
		case slices.Contains(e.Strays, r):
			exceptions = append(exceptions, achieved.Of(name, achieved.OtherGroup, "was last read on a group which is not one of normal's", ""))
		}
	}
	return exceptions
}
