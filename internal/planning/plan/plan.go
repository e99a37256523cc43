// Package plan is what the planner hands to the running system: ladders of setting groups
// and the coordination table, as plain data.
package plan

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Version is the version of the plan format.
const Version = 1

// Proof counts the releases that have mended a proof which could be false. A zone from before the last is Outdated.
const Proof = 2

// Group numbers a rung of a relay's ladder from 1, the fastest, up to the default.
type Group uint8

// Inactive stands for a relay that is on no group and trips nothing.
const Inactive Group = 0

// Plan covers a whole utility.
type Plan struct {
	Version int `json:"version"`
	// Digest is the SHA-256 of the rest, in hex. Nodes with different digests do not work together.
	Digest string `json:"digest"`
	// Grid is the digest of the grid that it was proven for, and no part of its own. Earlier releases' plans have none.
	Grid string `json:"grid,omitempty"`
	// Scheme names the way of adapting that it was planned for, and is no part of its digest either. Plans from a table, and earlier releases', have none.
	Scheme string `json:"scheme,omitempty"`
	// EveryGroup goes with Scheme. It says that groups were kept however little they buy.
	EveryGroup bool `json:"every_group,omitempty"`
	// Sites lists the grid's sites in order, then its transfers, and then the boundaries of its islands.
	Sites []Site `json:"sites"`
	// Zones has one zone for each of the grid's feeders, in order.
	Zones []*Zone `json:"zones"`
}

// Zone is one feeder's share of the plan, and all that its agents need.
type Zone struct {
	Index  int     `json:"index"`
	Name   string  `json:"name"`
	Agents int     `json:"agents"`
	Relays []Relay `json:"relays"`
	// Sites are those that report to this zone. It counts all others at nameplate.
	Sites  []Site  `json:"sites"`
	Bounds []Bound `json:"bounds"`
	// Pairs are those whose backup is in this zone.
	Pairs []Pair `json:"pairs"`
	// Modes are those besides normal.
	Modes []Mode `json:"modes,omitempty"`
	// Lacks names each mode that the grid asks for and that could not be proven, with the reason.
	Lacks []string `json:"lacks,omitempty"`
	// Remedy says what would give it the fast trip that it lacks.
	Remedy string `json:"remedy,omitempty"`
	// LongestS is the longest clearing time on normal's defaults. It is 0 in a plan of an earlier release, which proved none.
	LongestS float64 `json:"longest_s,omitempty"`
	// Compared says that its relays have their best fixed settings. An older plan's baselines lacked a mode's freedoms, and flatter it.
	Compared bool `json:"compared,omitempty"`
	// Outdated says that only an earlier release has proven it or imported its grid, or that nobody has accepted its ordered pairs.
	// The file keeps that in its header, outside the digest.
	Outdated bool `json:"-"`
	// Retired is set by a Roster, for a feeder that the plan does not have. Its agents only keep its record.
	Retired bool `json:"retired,omitempty"`
}

// RelayNamed returns nil if the zone has no such relay.
func (z *Zone) RelayNamed(name string) *Relay {
	if i := slices.IndexFunc(z.Relays, func(r Relay) bool { return r.Name == name }); i >= 0 {
		return &z.Relays[i]
	}
	return nil
}

// Relay is a relay's ladder and timing.
type Relay struct {
	// Name is the relay's name in the grid.
	Name string `json:"name"`
	// Ladder[g-1] is group g. A higher group is nowhere faster or more sensitive than a lower one.
	Ladder []protection.Settings `json:"ladder"`
	// Others are the groups numbered after the ladder: the defaults of other modes, and the bridges to them.
	// One with no element trips nothing.
	Others []protection.Settings `json:"others,omitempty"`
	// Band is set for a fuse that the relays before it need not trail at low currents.
	Band *Band `json:"band,omitempty"`
	// Stamp is entered with those groups.
	Stamp Stamp `json:"stamp,omitempty"`
	// Baseline is the best fixed setting for all of the feeder's topologies, and Selective the best with which every relay trips in
	// normal running. Each is absent if it is the default. Only reports use them, and only if the zone has `compared`.
	Baseline  *protection.Settings `json:"baseline,omitempty"`
	Selective *protection.Settings `json:"selective,omitempty"`
	// Valid[g-1] is what group g needs, whatever its neighbours are on. The default needs nothing.
	Valid []Conditions `json:"valid"`
	// Lease is the longest lease that the relay takes.
	Lease time.Duration `json:"hold_ns"`
	// Stagger is the longest that a pickup can delay its fallback.
	Stagger time.Duration `json:"stagger_ns"`
	// SwitchTime is how long it is blind when it changes group.
	SwitchTime time.Duration `json:"switch_time_ns"`
	// BlindExposes says that no mode's margins allow for that time, which the grid accepts.
	BlindExposes bool `json:"blind_exposes,omitempty"`
	// OnTie says that its line is open in the normal topology.
	OnTie bool `json:"on_tie,omitempty"`
	// Pin is what keeps it from having other modes' groups: "fixed", "one_group" or "blind". Like OnTie, it is given only in a zone with
	// fire risk.
	Pin Pin `json:"pin,omitempty"`
	// Full says that it lacks a side step because it has no group to spare.
	Full bool `json:"full,omitempty"`
	// Gateway is the grid's key for a relay that a gateway switches. Its Stagger allows for that.
	Gateway string `json:"gateway,omitempty"`
	// Dwell is the least time on a group before a move down; 0 is no limit.
	Dwell time.Duration `json:"dwell_ns,omitempty"`
	// DailySwitches is the budget of group changes for any 24 hours; 0 is no limit.
	DailySwitches int `json:"daily_switches,omitempty"`
	// Timeout is T: with no pulse for this long, the relay's own logic leaves a leased group for
	// the default. A relay without one is never leased.
	Timeout time.Duration `json:"timeout_ns,omitempty"`
	// WriteBound is W: a write takes effect within it, or never.
	WriteBound time.Duration `json:"write_bound_ns,omitempty"`
	// Boot is the least time from a loss of power to protecting again.
	Boot time.Duration `json:"boot_ns,omitempty"`
}

// Fixed is the best fixed setting, in a zone that is Compared.
func (r *Relay) Fixed() *protection.Settings { return cmp.Or(r.Baseline, r.Settings(r.Default())) }

// FixedSelective is the best with which every relay trips in normal running, in a zone that is Compared.
func (r *Relay) FixedSelective() *protection.Settings {
	return cmp.Or(r.Selective, r.Settings(r.Default()))
}

// Default is the top of the ladder, which holds in every state of normal.
func (r *Relay) Default() Group { return Group(len(r.Ladder)) }

// Settings returns those of any group.
func (r *Relay) Settings(g Group) *protection.Settings {
	if g > r.Default() {
		return &r.Others[g-r.Default()-1]
	}
	return &r.Ladder[g-1]
}

// Leased reports whether the relay may leave its default. One with a ladder and no timeout is
// from a plan made for a countdown, which no relay has.
func (r *Relay) Leased() bool { return r.Timeout > 0 }

// Leases reports whether any of the zone's relays is Leased.
func (z *Zone) Leases() bool {
	return slices.ContainsFunc(z.Relays, func(r Relay) bool { return r.Leased() })
}

// IsFuse reports whether the device is a fuse. Settings.Fuse alone only says that it has no direction,
// but in a plan with no write bounds that always meant a fuse.
func (r *Relay) IsFuse() bool {
	return r.Ladder[0].IsFuse() || r.Ladder[0].Fuse && r.Groups() == 1 && r.WriteBound == 0
}

// OpensIn is the time from its trip until the current stops, given a breaker's. A fuse's trip is the end of its arc.
func (r *Relay) OpensIn(breaker time.Duration) time.Duration {
	if r.Ladder[0].IsFuse() {
		return 0
	}
	return breaker
}

// Pair is a primary and its backup.
//
// A pair is listed in its backup's zone. With its primary on group `p` and its backup on `b`, it needs all of
// `compatible[p-1][b-1]`.
//
//reference:history The plan's table
type Pair struct {
	// PrimaryZone differs from the backup's zone only across a tie or a busbar.
	PrimaryZone int `json:"primary_zone"`
	// Primary and Backup index the relays of their zones.
	Primary int `json:"primary"`
	Backup  int `json:"backup"`
	// Ordered pairs lie within one zone and form no cycle. In any other pair, each valid group
	// of the backup is compatible with the primary's default.
	Ordered bool `json:"ordered"`
	// Cut is set if a group of the backup relies on the primary's, and the pair cannot be ordered. That group is then valid less often, or never.
	Cut bool `json:"cut,omitempty"`
	// Compatible[p-1][b-1] is what the primary on group p and the backup on group b need in
	// order to keep the margin. Whatever allows (p, b) allows a lower p and a higher b.
	Compatible [][]Conditions `json:"compatible"`
}

// Bound is an upper bound on one current over an envelope, in amps.
//
// A zone's `bounds` are currents. Each is `base` plus, for each of its `terms`, `amps[level-1]` at that site's level. `site`
// and `transfer` index the zone's own `sites`.
//
//reference:history The plan's table
type Bound struct {
	// Name says what is bounded, for people.
	Name string `json:"name"`
	// Transfer, if set, indexes the zone's sites. While that transfer's cap is 0 its topology
	// cannot arise, and every condition on this bound holds.
	Transfer *int   `json:"transfer,omitempty"`
	Base     int32  `json:"base"`
	Terms    []Term `json:"terms,omitempty"`
}

// Term is what one of the zone's sites adds to a bound.
type Term struct {
	Site int `json:"site"`
	// Amps[l-1] is added at cap l, and nothing at cap 0. It never falls as l rises.
	Amps []int32 `json:"amps"`
}

// Conditions hold if each of them does, so an empty list always holds.
type Conditions []Condition

// Condition holds while a bound is at most AtMost amps.
//
// The condition `{"b":2,"max":900}` holds while bound 2 is at most 900 A, or while that bound's `transfer` is at level 0. With
// a `b` of -1 it never holds. Group `g` of a relay needs all of `valid[g-1]`.
//
//reference:history The plan's table
type Condition struct {
	// Bound indexes the zone's bounds, or is Never.
	Bound  int32 `json:"b"`
	AtMost int32 `json:"max"`
}

// Never in place of a bound makes a condition that never holds.
const Never = -1

// imply reports whether others hold wherever these do.
func (these Conditions) imply(others Conditions) bool {
	for _, other := range others {
		if !slices.ContainsFunc(these, func(c Condition) bool {
			return c.Bound == Never || c.Bound == other.Bound && c.AtMost <= other.AtMost
		}) {
			return false
		}
	}
	return true
}
