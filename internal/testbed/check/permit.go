package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
)

// This file measures what waiting for permits costs the sites, and checks that it ends (P6).

// catchUp settles the accounts for the time since the site last changed.
func (s *site) catchUp() {
	p := s.part
	if s.chosen && !s.Transfer && s.giving() && !s.owned && s.status.Connected && s.status.Output > 0 {
		weight := p.covered(s.accounted).Seconds()
		if s.Index < len(p.header.SiteKW) {
			weight *= p.header.SiteKW[s.Index]
		}
		p.figures.Available += weight * float64(s.status.Output)
		p.figures.Withheld += weight * float64(s.withheld(s.status))
	}
	s.accounted = p.now
	s.judgeIsolation()
}

func (s *site) reviewContact() {
	s.catchUp()
	reached := slices.ContainsFunc(s.links, func(l *link) bool { return !l.zone.gone.on })
	if s.isolated.set(s.away.on || !reached, s.part.now) {
		s.judged, s.failed = false, nil
	}
}

// After 15 s without a coordinator, every relay must be on a default, and no site may be held back. A switch never frees
// itself.
//
//reference:report P6
func (s *site) judgeIsolation() {
	p := s.part
	if !s.isolated.on || !s.equipped && !s.running() || len(s.links) == 0 || s.Control == plan.Switched {
		return
	}
	if s.position == plan.Away {
		return // a transfer that is in force waits for nothing, whatever its restarted node may permit
	}
	since := max(s.isolated.edge, s.overruled.edge)
	// A node that starts with no device assumes a whole promise. An inverter that lost power with its node stays off as long.
	if !s.equipped || s.limit == 0 {
		since = max(since, s.awoke)
	}
	if s.overruled.on {
		return
	}
	for _, l := range s.links {
		since = max(since, l.contact.last(p))
		// Its node went on hearing the zone without the device, and may now pass on the last word.
		if gone := l.zone.gone; gone.on && gone.edge < s.reconnected && s.isolated.edge < s.reconnected {
			heard := gone.edge
			if s.severed.on {
				heard = min(heard, s.severed.edge)
			}
			since = max(since, heard)
		}
	}
	if p.now-since <= releaseWithin+p.slack {
		return
	}
	if !s.judged {
		s.judged = true
		p.verdicts[p6].Checked++
	}
	if s.held.on && s.failed != nil {
		s.failed()
	} else if s.held.on && p.now-s.held.edge > p.lag {
		s.failed = s.links[0].zone.violateOn(p6, max(since+releaseWithin, s.held.edge), "%s was still held to level %d after %v without a coordinator",
			s, s.limit, (p.now - since).Round(time.Millisecond))
	}
}

// hindered reports whether the site or any of its zones has been out of reach since a moment.
func (s *site) hindered(since time.Duration) bool {
	return s.away.since(since) || slices.ContainsFunc(s.links, func(l *link) bool { return l.zone.stalled.since(since) })
}

func (s *site) riseEnds(r rise, unfinished bool) {
	p := s.part
	if !s.chosen || !p.covers(r.at) {
		return
	}
	o := figures.Outcome{Took: p.now - r.at, Unfinished: unfinished, Blocked: s.hindered(r.at)}
	for _, l := range s.links {
		for i := range l.zone.relays {
			// Only a relay that has had to move up can have kept the site waiting.
			relay := &l.zone.relays[i]
			o.Blocked = o.Blocked || relay.hindered(r.at) && relay.below.since(r.at)
		}
	}
	if s.Transfer {
		p.figures.Transfer.Add(o)
		for _, l := range s.links[:min(1, len(s.links))] {
			l.zone.sample(Permit, r.at, o)
		}
	} else {
		p.figures.Permit.Add(o)
	}
}

func (s *site) sweep() {
	p := s.part
	s.catchUp()
	s.publish()
	s.expire()
	since := s.held.edge
	if s.Control == plan.Switched {
		since = max(since, s.asked) // each request has its own wait, for one position or the other
	}
	restless := func(l *link) bool { return !l.zone.overdue(since) || l.zone.faulted.since(p.now-aftermath) }
	if s.held.on && s.stuck != nil {
		s.stuck()
	} else if s.held.on && len(s.links) > 0 && !slices.ContainsFunc(s.links, restless) {
		s.stuck = s.links[0].zone.violateOn(convergence, p.now, "%s has been held to level %d since %.3f s", s, s.limit, p.seconds(since))
	}
}

// expire gives up on stale rises and reports.
func (s *site) expire() {
	s.rises = slices.DeleteFunc(s.rises, func(r rise) bool {
		stale := s.part.stale(r.at)
		if stale {
			s.riseEnds(r, true)
		}
		return stale
	})
	// The newest stays, since a restarted site will report it.
	for len(s.unreported) > 1 && s.part.stale(s.unreported[0].at) {
		s.unreported = s.unreported[1:]
	}
}
