package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check/figures"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// This file measures whole changes.

// wholeFeeder is the least number of relays in a change that settle_ms.feeder times.
const wholeFeeder = 12

// switchover is one change of a zone, until the last relay that it moves has moved.
type switchover struct {
	cause  string
	relays int
	// due counts the relays that have yet to move, and behind those that could not be reached meanwhile.
	due, behind       int
	waves, leaseWaves int
	// modal is set for a change of mode, from one to another.
	modal    bool
	from, to int
	figures.Outcome
}

func (s *site) cause() string {
	switch {
	case s == nil:
		return "order"
	case s.Island:
		return "island"
	case s.restores():
		return "restoration"
	case s.Transfer:
		return "transfer"
	case slices.Contains(s.part.header.Rotating, node.Site(s.Index)):
		return "machine"
	}
	return "site"
}

func (s *site) restores() bool {
	return !s.Island && slices.ContainsFunc(s.links, func(l *link) bool { return l.zone.needs(s) > 0 })
}

// chain is the longest run of ordered pairs among some of the zone's relays.
func (z *zone) chain(among func(*relay) bool) (longest int) {
	var from func(r *relay) int
	from = func(r *relay) (length int) {
		if !among(r) {
			return 0
		}
		for _, primary := range r.primaries {
			length = max(length, from(primary))
		}
		return length + 1
	}
	for i := range z.relays {
		longest = max(longest, from(&z.relays[i]))
	}
	return longest
}

// measureWaves counts those of a change that has just begun, from a mode.
func (z *zone) measureWaves(s *switchover, from int) {
	if s.modal {
		s.waves, s.leaseWaves = z.routes[from].waves+z.routes[z.goal].waves, z.chain((*relay).leased)
		return
	}
	s.waves = z.chain(func(r *relay) bool { return len(r.moves) > 0 && r.moves[len(r.moves)-1].switchover == s })
}

// moved takes in the end of one relay's move.
func (s *switchover) moved(r *relay, at time.Duration, o figures.Outcome) {
	z, f := r.zone, &r.zone.part.figures
	s.Took, s.Blocked, s.Unfinished = max(s.Took, o.Took), s.Blocked || o.Blocked, s.Unfinished || o.Unfinished
	if r.away.since(at) {
		s.behind++
	}
	if s.due--; s.due > 0 || !z.covers(at) {
		return
	}
	if s.relays >= wholeFeeder {
		f.Feeder.Add(s.Outcome)
		z.sample(Feeder, at, s.Outcome)
	}
	figures.TallyOf(&f.Switches, s.cause).Add(&figures.SwitchTally{Sizes: map[int]int{s.relays: 1}, Switches: report.Switches{WavesMax: s.waves, LeaseWaves: s.leaseWaves, LeftBehindMax: s.behind}})
}
