package device

import (
	"cmp"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// MostGroups is more than any relay has. A higher number is some other register's.
const MostGroups = 64

// Groups is a set of a relay's groups.
type Groups uint64

// GroupsOf ignores a number that is no group.
func GroupsOf(groups ...plan.Group) (set Groups) {
	for _, g := range groups {
		if g != plan.Inactive && g <= MostGroups {
			set |= 1 << (g - 1)
		}
	}
	return set
}

// Has reports whether a group is in the set.
func (set Groups) Has(g plan.Group) bool { return set&GroupsOf(g) != 0 }

// Events is what a relay has reported over some time. Readings at both ends of that time may show none of it.
type Events struct {
	// Groups has each that the relay has gone to, and Last is the last of them.
	Groups Groups     `json:",omitempty"`
	Last   plan.Group `json:",omitempty"`
	// Visited says that local control came on, and Tagged that a hot-line tag did.
	Visited bool `json:",omitempty"`
	Tagged  bool `json:",omitempty"`
	// Incomplete says that some may have been lost.
	Incomplete bool `json:",omitempty"`
}

// WentTo is the event of a change of group.
func WentTo(g plan.Group) Events { return Events{Groups: GroupsOf(g), Last: g} }

// Add takes in later events.
func (e *Events) Add(later Events) {
	e.Groups, e.Last = e.Groups|later.Groups, cmp.Or(later.Last, e.Last)
	e.Visited, e.Tagged = e.Visited || later.Visited, e.Tagged || later.Tagged
	e.Incomplete = e.Incomplete || later.Incomplete
}

// Left reports whether the relay has gone to a group, and then on to another.
func (e *Events) Left(g plan.Group) bool { return e.Groups.Has(g) && e.Last != g }
