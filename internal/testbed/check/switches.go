package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// This file measures whole changes, and what each mode does for the faults that strike in it.

// wholeFeeder is the least number of relays in a change that settle_ms.feeder times.
const wholeFeeder = 12

// switchover is one change of a zone, until the last relay that it moves has moved.
type switchover struct {
	cause  string
	relays int
	// due counts the relays that have yet to move, and behind those that could not be reached meanwhile.
	due, behind       int
	waves, leaseWaves int
	// modal is set for a change of mode.
	modal bool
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
	}
	tallyOf(&f.switches, s.cause).add(&switchTally{sizes: map[int]int{s.relays: 1}, Switches: report.Switches{WavesMax: s.waves, LeaseWaves: s.leaseWaves, LeftBehindMax: s.behind}})
}

// modeTally sums up the faults of one mode. Its arrays follow the system, the fixed setting, and normal's alone.
type modeTally struct {
	faults              int
	longestS, customers float64
	clearingS           [3]float64
	missed              [3]int
}

func (t *modeTally) add(other *modeTally) {
	t.faults, t.longestS, t.customers = t.faults+other.faults, max(t.longestS, other.longestS), t.customers+other.customers
	for i := range t.missed {
		t.clearingS[i] += other.clearingS[i]
		t.missed[i] += other.missed[i]
	}
}

func (t *modeTally) report() *report.Mode {
	m := &report.Mode{Faults: t.faults, LongestS: t.longestS, CustomersShare: t.customers / float64(t.faults)}
	mean := func(i int) float64 { return share(t.clearingS[i], float64(t.faults-t.missed[i])) }
	m.ClearingS = report.Compared[float64]{System: mean(0), Fixed: mean(1), NormalOnly: mean(2)}
	m.Missed = report.Compared[int]{System: t.missed[0], Fixed: t.missed[1], NormalOnly: t.missed[2]}
	return m
}

// measureMode times a fault under each scheme, by the first relay on its path that trips in that scheme.
func (f *fault) measureMode() {
	z, p := f.zone, f.zone.part
	if len(f.path) > 0 && (!f.path[0].working || f.path[0].exposed) {
		return
	}
	breakerS := p.header.Breaker.Seconds()
	// With no such relay, the source clears it: an island's battery has its own protection.
	bySourceS := (p.now - f.at).Seconds() - breakerS
	if len(f.path) > 0 {
		bySourceS = math.Inf(1)
	}
	t, operateS := modeTally{faults: 1, customers: 1}, [3]float64{bySourceS, bySourceS, bySourceS}
	for i, w := range slices.Backward(f.passed) {
		if len(f.path) > 0 && w == f.path[0] {
			if operateS[0] = w.operateS; i < len(f.Customers) {
				t.customers = f.Customers[i]
			}
		}
		normal := &w.Ladder[w.top-1]
		for scheme, settings := range [...]*protection.Settings{1: cmp.Or(w.Baseline, normal), 2: normal} {
			if scheme > 0 && trips(settings) {
				operateS[scheme] = w.narrow(settings).Time(w.currents)
			}
		}
	}
	for scheme, s := range operateS {
		if math.IsInf(s, 1) || f.LimitS > 0 && s > f.LimitS+roundingS {
			t.missed[scheme] = 1
		} else {
			t.clearingS[scheme] = s + breakerS
		}
	}
	t.longestS = min(operateS[0]+breakerS, report.Infinite)
	tallyOf(&p.figures.modes, f.mode).add(&t)
	if f.mode == plan.Normal && slices.ContainsFunc(z.Modes, func(m plan.Mode) bool { return m.Kind == plan.Restoration && m.Isolated }) {
		p.figures.tied.add(&t)
	}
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
