package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// This file times a move to a faster group from when the inverters have obeyed. Until then each counts at the level
// that it had. It is given only the time that it takes, so a node that is slow to write a limit is not excused.

// leaveWish is called before a site's wish changes, which may take back the room that a move has had.
func (s *site) leaveWish() {
	if s.part.header.Obey == 0 {
		return
	}
	for _, l := range s.links {
		for i := range l.zone.relays {
			r := &l.zone.relays[i]
			for m := range r.moves {
				r.moves[m].hadRoom = r.hadRoom(r.moves[m])
			}
		}
	}
	if s.wishedUntil == nil {
		s.wishedUntil = slices.Repeat([]time.Duration{longAgo}, len(s.Bands)+1)
	}
	s.wishedUntil[s.wish] = s.part.now
}

// highestSince is the highest level at which an oracle has counted the site since a moment, if it has an inverter.
func (s *site) highestSince(at time.Duration) plan.Level {
	level := s.counted()
	for l, until := range s.wishedUntil {
		if until >= at && s.equipped && s.Control == plan.Permit {
			level = max(level, plan.Level(l))
		}
	}
	return level
}

// hadRoom reports whether the inverters have left a move room for all the time that it may take.
func (r *relay) hadRoom(m move) bool {
	z, p := r.zone, r.zone.part
	if m.hadRoom || p.now-m.at <= settleWithin {
		return m.hadRoom
	}
	envelope, groups := z.wished.Clone(), make([]plan.Group, len(z.relays))
	for _, l := range z.links {
		envelope.Set(l.index, l.site.highestSince(p.now-settleWithin-p.slack-p.header.Obey))
	}
	envelope.Fastest(groups)
	// A later change may have sent it further, or a primary that goes first. No epoch then names the group on the way.
	lacksRoom := func(other *relay) bool { return other.zone == z && groups[other.index] > other.lowestLately() }
	return groups[r.index] <= m.to && !r.anyAhead(false, lacksRoom)
}

// lowestLately is the fastest group that the oracle has picked in the time that a move may take.
func (r *relay) lowestLately() plan.Group {
	for g := plan.Group(1); g < r.oracle; g++ {
		if r.lastRight[g] > r.zone.part.now-settleWithin {
			return g
		}
	}
	return r.oracle
}

// awaitedInverters reports whether a move to a faster group has been waiting for an inverter to obey.
func (r *relay) awaitedInverters(m move) bool {
	return r.zone.part.header.Obey > 0 && m.faster && !r.hadRoom(m)
}
