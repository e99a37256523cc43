// Package ledger is what a zone's log records: each site's newest status, the operators'
// holds, and the assignment that follows from them.
package ledger

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Entry is one epoch: a batch of changes, and the resulting assignment. Folding entries
// together gives another Entry, which is the zone's whole state and its snapshot.
type Entry struct {
	// Changes are in order of site, one for each at most.
	Changes []node.Change
	Holds   []wire.Hold
	// Floors keeps each relay at or above a group, whatever the table allows; 0 is no floor.
	Floors []plan.Group
	Groups []plan.Group
}

// Fields implements codec.Value.
func (e *Entry) Fields(c *codec.Codec) {
	codec.List(c, &e.Changes, wire.Change)
	wire.Holds(c, &e.Holds)
	wire.Groups(c, &e.Floors)
	wire.Groups(c, &e.Groups)
}

func (e *Entry) find(site int) (int, bool) {
	return slices.BinarySearchFunc(e.Changes, site, func(c node.Change, site int) int { return cmp.Compare(c.Site, site) })
}

// Site returns a site's status. One that was never heard from is unbound.
func (e *Entry) Site(site int) node.Change {
	if i, ok := e.find(site); ok {
		return e.Changes[i]
	}
	return node.Change{Site: site, Unbound: true}
}

// Put replaces a site's status.
func (e *Entry) Put(c node.Change) {
	if i, ok := e.find(c.Site); ok {
		e.Changes[i] = c
	} else {
		e.Changes = slices.Insert(e.Changes, i, c)
	}
}

// Fold applies a later entry.
func (e *Entry) Fold(later *Entry) {
	for _, c := range later.Changes {
		e.Put(c)
	}
	e.Holds, e.Floors, e.Groups = later.Holds, later.Floors, later.Groups
}
