// Package ledger is what a zone's log records: each site's newest status, the operators'
// holds, the relays' passes, the mode, and the assignment that follows from them.
package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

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
	// Passes are those that change, in order of relay.
	Passes []wire.Pass
	// Orders are those that change, of each operator's last.
	Orders []Order
	// Precedents are those that are new.
	Precedents Precedents
	// Began is the base of the log. Only its first snapshot has it.
	Began uint64
	Modes node.Modes
	// Notes are those that change. They say whose the holds are.
	Notes Book
	// Chosen has, for each relay, the group that a person has left it on, Manned or Inactive. It is empty if there is none.
	Chosen []plan.Group
	// Released has the releases that stand, in order of relay.
	Released []Release
	// Switches has each that is served, or is not idle at home.
	Switches []Switch
	// Origin is set while a change of mode is open.
	Origin Origin
	// Absent is the agent that is out, or 0. The other two then make up every majority.
	Absent node.ID
	// Unbriefed is set from a time with no leader until the zone has all that it missed. That time ended at Resumed.
	Unbriefed bool
	Resumed   wire.Point
	// Alone says that the zone has an order that a clock could end, and had stopped hearing any API before any such time.
	Alone bool
	// Left is a mode that limits reclosing, from when no order asks for it until the relays are out of it and no switch is served.
	// A hold keeps the zone in it. It is otherwise 0, as it is once a supervisor has overridden the holds.
	Left int
	// Stops are zero unless they change.
	Stops Stops
	// Hazards are all that stand, in order of relay.
	Hazards    []Hazard
	Countdowns Countdowns
	// Lineage has the reigns that are new. Witnessed ends it, since every witness has borne it out.
	Lineage   Lineage
	Witnessed bool
	// Stints says which node serves each relay that has two. A new log has none.
	Stints Stints
	// Right is the longest that a node of such a relay may be given to write. It is 0 for the shortest.
	Right time.Duration
	// Withheld are the nodes of such relays that are given no right.
	Withheld Withheld
	// HoldStarts are those that change. A hold on a relay that has none may have had a visit.
	HoldStarts HoldStarts
	// TagPoints has one for each relay. It is empty unless some relay has such a point.
	TagPoints []TagPoint

	// allNotes is set in an entry of version 2 that has an order, since its notes replace all others.
	allNotes bool
}

// Origin is where a change of mode set out from.
type Origin struct {
	// Epoch is the last before the change.
	Epoch uint64
	// Groups has each relay's default as of then, or Inactive if that was not known.
	Groups []plan.Group
	// Later, unless it is empty, has for each relay how many more epochs are known not to have taken it off that.
	Later []uint64
}

// Manned stands in Chosen for a relay that a person has, on a group that needs no release. No relay has such a group.
const Manned plan.Group = 255

// Unexplained is added to a group in Chosen if nobody was seen at the relay. No relay has so many groups.
const Unexplained plan.Group = 128

// Release is an operator's word to undo one choice, which a boot of the relay's node has numbered.
type Release struct {
	Relay         int
	Boot, Choices uint64
}

// Order is an operator's order, and what came of it.
type Order struct {
	// From is 0 in an order from version 2, which kept one for all operators.
	From         node.ID
	Boot, Number uint64
	Outcome      wire.Outcome
	// Noted is the Placed of the note that it was about, if any.
	Noted uint64
}

// Orders returns a list with some orders in place of the last from the same operators.
func Orders(last []Order, later ...Order) []Order {
	for _, o := range later {
		last = append(slices.DeleteFunc(slices.Clone(last), func(old Order) bool { return old.From == o.From || old.Boot == o.Boot }), o)
	}
	return last
}

// LastOrder returns the last order from a boot of an operator, or the zero one.
func LastOrder(orders []Order, boot uint64) Order {
	if i := slices.IndexFunc(orders, func(o Order) bool { return o.Boot == boot }); i >= 0 {
		return orders[i]
	}
	return Order{}
}

// Fields implements codec.Value. It writes version 4 of the encoding, and reads versions 2 and 3 too.
func (e *Entry) Fields(c *codec.Codec) {
	v, old := 4, second{}
	codec.Whole(c, &v)
	c.Require(v >= 2 && v <= 4)
	if v >= 4 {
		codec.Whole(c, &e.Absent) // first, for AbsentIn
	}
	(*First)(e).Fields(c)
	wire.Passes(c, &e.Passes)
	if v == 2 {
		codec.Whole(c, &old.Boot)
		codec.Whole(c, &old.Number)
	}
	codec.Whole(c, &e.Began)
	chosen, origin, preceded := len(e.Chosen) > 0, e.Origin.Epoch != 0, len(e.Precedents) > 0
	later, resumed := len(e.Origin.Later) > 0, e.Resumed.Term != 0
	hazards, counting := len(e.Hazards) > 0, e.Countdowns != Countdowns{}
	reigns, stints := len(e.Lineage) > 0, len(e.Stints) > 0
	diverted, summed, stops, left := false, false, e.Stops != Stops{}, e.Left != 0
	visited, right, tagPoints, holdStarts := false, e.Right != 0, len(e.TagPoints) > 0, len(e.HoldStarts) > 0
	withheld := len(e.Withheld) > 0
	codec.Flags(c, &old.declined, &chosen, &origin, &summed, &hazards, &e.Unbriefed, &counting, &later, &resumed, &reigns, &e.Witnessed, &diverted, &e.Alone, &stops, &left, &stints, &visited, &right, &tagPoints, &holdStarts, &preceded, &withheld)
	wire.Modes(c, &e.Modes)
	if v == 2 {
		codec.List(c, &old.notes, wire.NoteHead)
		if c.Reading() {
			old.convert(e)
		}
	}
	if chosen {
		wire.Groups(c, &e.Chosen)
	}
	if origin {
		codec.Whole(c, &e.Origin.Epoch)
		wire.Groups(c, &e.Origin.Groups)
	}
	if v >= 3 {
		wire.Notes(c, (*[]wire.Note)(&e.Notes))
		codec.List(c, &e.Orders, func(c *codec.Codec, o *Order) {
			codec.Whole(c, &o.From)
			codec.Whole(c, &o.Boot)
			codec.Whole(c, &o.Number)
			codec.Whole(c, &o.Outcome)
			codec.Whole(c, &o.Noted)
		})
		codec.List(c, &e.Released, func(c *codec.Codec, r *Release) {
			codec.Whole(c, &r.Relay)
			codec.Whole(c, &r.Boot)
			codec.Whole(c, &r.Choices)
		})
		codec.List(c, &e.Switches, switchFields)
	}
	if v < 4 {
		e.Notes.disclaim()
	}
	if summed {
		codec.List(c, (*[]Precedent)(&e.Precedents), summedPrecedentFields)
	}
	if preceded {
		codec.List(c, (*[]Precedent)(&e.Precedents), precedentFields)
	}
	if hazards {
		codec.List(c, &e.Hazards, hazardFields)
	}
	if later {
		codec.Plain(c, &e.Origin.Later, codec.Whole)
		c.Require(len(e.Origin.Later) == len(e.Origin.Groups))
	}
	if counting {
		e.Countdowns.fields(c)
	}
	if resumed {
		e.Resumed.Fields(c)
	}
	if diverted {
		codec.Whole(c, new(uint64)) // only earlier releases wrote it
	}
	if reigns {
		codec.List(c, (*[]Reign)(&e.Lineage), reignFields)
	}
	if stops {
		e.Stops.fields(c)
	}
	if left {
		codec.Whole(c, &e.Left)
	}
	if stints {
		codec.Plain(c, (*[]Stint)(&e.Stints), codec.Whole)
	}
	if visited {
		codec.Plain(c, new([]uint64), codec.Whole) // only earlier builds wrote it
	}
	if right {
		codec.Whole(c, &e.Right)
	}
	if tagPoints {
		codec.Plain(c, &e.TagPoints, codec.Whole)
	}
	if holdStarts {
		codec.List(c, (*[]HoldStart)(&e.HoldStarts), holdStartFields)
	}
	if withheld {
		codec.List(c, (*[]Withholding)(&e.Withheld), withholdingFields)
	}
}

// AbsentIn returns the Absent of a well-formed entry, without decoding the rest.
func AbsentIn(entry []byte) node.ID {
	if entry[0] < 4 {
		return 0
	}
	absent, _ := binary.Uvarint(entry[1:])
	return node.ID(absent)
}

// second is what version 2 has in place of Orders and Notes.
type second struct {
	Order
	declined bool
	notes    []wire.Note
}

func (old *second) convert(e *Entry) {
	if old.declined {
		old.Outcome = wire.Impossible
	}
	if old.Order != (Order{}) {
		e.Orders, e.allNotes = []Order{old.Order}, true
	}
	for _, n := range old.notes {
		if n.Subject == wire.ModeOrder {
			n.Index = e.Modes.Ordered
		}
		e.Notes = append(e.Notes, numbered(n, e.Notes.Count()))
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

// HadPass reports whether a relay's pass has ever changed.
func (e *Entry) HadPass(relay int) bool {
	_, found := e.findPass(relay)
	return found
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
	if later.allNotes {
		e.Notes = nil
	}
	e.Orders, e.Notes = Orders(e.Orders, later.Orders...), e.Notes.With(later.Notes...)
	e.Precedents = e.Precedents.With(later.Precedents...)
	e.Holds, e.Floors, e.Groups, e.Modes, e.Chosen = later.Holds, later.Floors, later.Groups, later.Modes, later.Chosen
	e.Released, e.Switches, e.Origin = later.Released, later.Switches, later.Origin
	e.Unbriefed, e.Resumed, e.Left = later.Unbriefed, later.Resumed, later.Left
	e.Alone, e.Stops = later.Alone, cmp.Or(later.Stops, e.Stops)
	e.Absent, e.Stints, e.Right = later.Absent, later.Stints, later.Right
	if len(later.Notes)+len(later.HoldStarts) > 0 {
		e.HoldStarts = e.HoldStarts.With(e.Notes, later.HoldStarts...)
	}
	e.Hazards, e.Countdowns, e.TagPoints = later.Hazards, later.Countdowns, later.TagPoints
	e.Lineage = e.Lineage.With(later.Lineage...)
	e.Withheld = later.Withheld
	if later.Witnessed {
		e.Lineage = nil
	}
}
