// Package ledger is what a zone's log records: each site's newest status, the operators'
// holds, the relays' passes, the mode, and the assignment that follows from them.
package ledger

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// version is that of an entry's encoding, on disk and between agents.
const version = 2

// Entry is one epoch: a batch of changes, and the resulting assignment. Folding entries
// together gives another Entry, which is the zone's whole state and its snapshot.
type Entry struct {
	// Changes are in order of site, one for each at most.
	Changes []node.Change
	Holds   []wire.Hold
	// Floors keeps each relay at or above a group, whatever the table allows; 0 is no floor.
	Floors []plan.Group
	Groups []plan.Group
	// Passes are those that change, in order of relay.
	Passes []wire.Pass
	// Order is the operator's last that was carried out, or zero if this entry has none.
	Order Order
	// Began is the base of the log. Only its first snapshot has it.
	Began uint64
	Modes node.Modes
	// Notes say whose the holds are. Only an entry with an Order has them, and then it has all.
	Notes []wire.Note
	// Chosen has, for each relay, the group that a person has left it on or Inactive. It is empty if there is none.
	Chosen []plan.Group
}

// Order names an operator's order.
type Order struct {
	Boot, Number uint64
	// Declined says that the zone could not carry it out.
	Declined bool
}

// Fields implements codec.Value.
func (e *Entry) Fields(c *codec.Codec) {
	v := version
	codec.Whole(c, &v)
	c.Require(v == version)
	(*First)(e).Fields(c)
	wire.Passes(c, &e.Passes)
	codec.Whole(c, &e.Order.Boot)
	codec.Whole(c, &e.Order.Number)
	codec.Whole(c, &e.Began)
	chosen := len(e.Chosen) > 0
	codec.Flags(c, &e.Order.Declined, &chosen)
	wire.Modes(c, &e.Modes)
	wire.Notes(c, &e.Notes)
	if chosen {
		wire.Groups(c, &e.Chosen)
	}
}

// First is an entry in its first encoding, which has no version.
type First Entry

// Fields implements codec.Value.
func (e *First) Fields(c *codec.Codec) {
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

func (e *Entry) findPass(relay int) (int, bool) {
	return slices.BinarySearchFunc(e.Passes, relay, func(p wire.Pass, relay int) int { return cmp.Compare(p.Relay, relay) })
}

// Pass returns a relay's pass. One that was never commissioned has the digest 0.
func (e *Entry) Pass(relay int) wire.Pass {
	if i, ok := e.findPass(relay); ok {
		return e.Passes[i]
	}
	return wire.Pass{Relay: relay}
}

// PutPass replaces a relay's pass.
func (e *Entry) PutPass(p wire.Pass) {
	if i, ok := e.findPass(p.Relay); ok {
		e.Passes[i] = p
	} else {
		e.Passes = slices.Insert(e.Passes, i, p)
	}
}

// Clone returns a copy that later entries can be folded into.
func (e *Entry) Clone() *Entry {
	clone := *e
	clone.Changes, clone.Passes = slices.Clone(e.Changes), slices.Clone(e.Passes)
	return &clone
}

// Follows reports whether an entry may come after a state: no site's status in it is older than the state's.
func (e *Entry) Follows(state *Entry) bool {
	return !slices.ContainsFunc(e.Changes, func(c node.Change) bool {
		was := state.Site(c.Site)
		return c.Incarnation < was.Incarnation || c.Incarnation == was.Incarnation && (c.Boot != was.Boot || c.Seq < was.Seq)
	})
}

// Fold applies a later entry.
func (e *Entry) Fold(later *Entry) {
	for _, c := range later.Changes {
		e.Put(c)
	}
	for _, p := range later.Passes {
		e.PutPass(p)
	}
	if later.Order != (Order{}) {
		e.Order, e.Notes = later.Order, later.Notes
	}
	e.Holds, e.Floors, e.Groups, e.Modes, e.Chosen = later.Holds, later.Floors, later.Groups, later.Modes, later.Chosen
}
