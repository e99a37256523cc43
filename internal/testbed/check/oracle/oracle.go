// Package oracle reads a plan's coordination table for the checker. It takes the plan's data
// and none of its methods, so that a mistake in the running system's reading cannot hide here.
package oracle

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Band is the level that a site needs for a status, given the one that it needed before.
func Band(site *plan.Site, before plan.Level, status plan.Status) plan.Level {
	if !status.Connected {
		return 0
	}
	size := max(int(status.Output), -int(status.Output))
	fits := func(room int) plan.Level {
		level := len(site.Bands)
		for level > 1 && int(site.Bands[level-2]) >= size+room {
			level--
		}
		return plan.Level(level)
	}
	return min(fits(plan.Hysteresis), max(fits(0), before))
}

// Envelope is a cap for each of a zone's sites, with the bounds on currents that follow.
type Envelope struct {
	zone *plan.Zone
	caps []plan.Level
	amps []int32
	// shares lists, for each site, the bounds to which it adds.
	shares [][]share
}

type share struct {
	bound int
	amps  []int32
}

// NewEnvelope returns a zone's envelope with every site off.
func NewEnvelope(zone *plan.Zone) *Envelope {
	e := &Envelope{
		zone:   zone,
		caps:   make([]plan.Level, len(zone.Sites)),
		amps:   make([]int32, len(zone.Bounds)),
		shares: make([][]share, len(zone.Sites)),
	}
	for b := range zone.Bounds {
		e.amps[b] = zone.Bounds[b].Base
		for _, term := range zone.Bounds[b].Terms {
			e.shares[term.Site] = append(e.shares[term.Site], share{b, term.Amps})
		}
	}
	return e
}

// Clone returns a copy that changes on its own.
func (e *Envelope) Clone() *Envelope {
	return &Envelope{e.zone, append([]plan.Level(nil), e.caps...), append([]int32(nil), e.amps...), e.shares}
}

// Cap returns the cap of one of the zone's sites.
func (e *Envelope) Cap(site int) plan.Level { return e.caps[site] }

// Set changes the cap of one of the zone's sites, and reports whether it differs.
func (e *Envelope) Set(site int, level plan.Level) bool {
	before := e.caps[site]
	if before == level {
		return false
	}
	e.caps[site] = level
	for _, s := range e.shares[site] {
		if before > 0 {
			e.amps[s.bound] -= s.amps[before-1]
		}
		if level > 0 {
			e.amps[s.bound] += s.amps[level-1]
		}
	}
	return true
}

func (e *Envelope) meets(c plan.Condition) bool {
	if c.Bound == plan.Never {
		return false
	}
	if e.amps[c.Bound] <= c.AtMost {
		return true
	}
	transfer := e.zone.Bounds[c.Bound].Transfer
	return transfer != nil && e.caps[*transfer] == 0
}

// Allows reports whether every condition holds.
func (e *Envelope) Allows(conditions plan.Conditions) bool {
	for _, c := range conditions {
		if !e.meets(c) {
			return false
		}
	}
	return true
}

// Objection says why the envelope does not allow some conditions.
func (e *Envelope) Objection(conditions plan.Conditions) string {
	for _, c := range conditions {
		if c.Bound != plan.Never && !e.meets(c) {
			return fmt.Sprintf("%s can reach %d A against a limit of %d A", e.zone.Bounds[c.Bound].Name, e.amps[c.Bound], c.AtMost)
		}
	}
	return "no grid state allows it"
}

// Fastest fills groups with the lowest that the table allows for each of the zone's relays.
// Primaries in other zones count as on their defaults.
//
// The **oracle** knows every change at its scheduled time. It picks the lowest groups that the table allows, or those of the
// mode that has been asked for and not refused.
//
//reference:report Samples
func (e *Envelope) Fastest(groups []plan.Group) {
	relays := e.zone.Relays
	raise := func(r int, also []plan.Conditions) (raised bool) {
		for g := &groups[r]; int(*g) < len(relays[r].Ladder); *g++ {
			if e.Allows(also[*g-1]) && (!raised || e.Allows(relays[r].Valid[*g-1])) {
				break
			}
			raised = true
		}
		return raised
	}
	for r := range relays {
		groups[r] = 1
		raise(r, relays[r].Valid)
	}
	for again := true; again; {
		again = false
		for i := range e.zone.Pairs {
			pair := &e.zone.Pairs[i]
			row := len(pair.Compatible)
			if pair.PrimaryZone == e.zone.Index {
				row = int(groups[pair.Primary])
			}
			again = raise(pair.Backup, pair.Compatible[row-1]) || again
		}
	}
}
