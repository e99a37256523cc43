package check

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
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
	outcome
}

// switchTally sums up the changes of one cause.
type switchTally struct {
	// sizes counts them by the number of relays moved.
	sizes map[int]int
	report.Switches
}

func (t *switchTally) add(other *switchTally) {
	if t.sizes == nil {
		t.sizes = map[int]int{}
	}
	for size, count := range other.sizes {
		t.sizes[size] += count
		t.Count, t.RelaysMax = t.Count+count, max(t.RelaysMax, size)
	}
	t.WavesMax, t.LeaseWaves = max(t.WavesMax, other.WavesMax), max(t.LeaseWaves, other.LeaseWaves)
	t.LeftBehindMax = max(t.LeftBehindMax, other.LeftBehindMax)
}

func (t *switchTally) report() report.Switches {
	for rank := (t.Count + 1) / 2; rank > 0; rank -= t.sizes[t.RelaysP50] {
		t.RelaysP50++
	}
	return t.Switches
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
func (s *switchover) moved(r *relay, at time.Duration, o outcome) {
	z, f := r.zone, &r.zone.part.figures
	s.took, s.blocked, s.unfinished = max(s.took, o.took), s.blocked || o.blocked, s.unfinished || o.unfinished
	if r.away.since(at) {
		s.behind++
	}
	if s.due--; s.due > 0 || !z.covers(at) {
		return
	}
	if s.relays >= wholeFeeder {
		f.feeder.add(s.outcome)
		z.sample(Feeder, at, s.outcome)
	}
	tallyOf(&f.switches, s.cause).add(&switchTally{sizes: map[int]int{s.relays: 1}, Switches: report.Switches{WavesMax: s.waves, LeaseWaves: s.leaseWaves, LeftBehindMax: s.behind}})
}

// tallyOf returns a map's tally for a key, making either if need be.
func tallyOf[T any](tallies *map[string]*T, key string) *T {
	if *tallies == nil {
		*tallies = map[string]*T{}
	}
	if (*tallies)[key] == nil {
		(*tallies)[key] = new(T)
	}
	return (*tallies)[key]
}

func (f *figures) fillModes(r *report.Report) {
	var all switchTally
	r.Switches.ByCause, r.ByMode = map[string]report.Switches{}, map[string]*report.Mode{}
	for cause, t := range f.switches {
		all.add(t)
		r.Switches.ByCause[cause] = t.report()
	}
	r.Switches.Switches = all.report()
	for mode, t := range f.modes {
		r.ByMode[mode] = t.report()
	}
	if f.tied.faults > 0 {
		r.ByMode[plan.Normal].Tied = f.tied.report()
	}
	r.SettleMs.Feeder, r.SettleMs.FeederWithBlocked = f.feeder.report(), f.feeder.whole()
}
