package rival

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Feeder releases a zone's moves in the plan's order: each as soon as those that it waits for are confirmed.
type Feeder struct {
	Zone     *plan.Zone
	Relays   []Standing
	Defaults []plan.Group
	// routes[mode-1] is a mode's order.
	routes []route
}

// Standing is what is known of a relay. The zero value is one that has not answered.
type Standing struct {
	// On is its last confirmed group, and Released the last that it was told to take.
	On, Released plan.Group
	// It is on a group from low to high.
	low, high plan.Group
}

// Settled reports whether the relay can only be where it was last confirmed.
func (s *Standing) Settled() bool { return s.On != plan.Inactive && s.low == s.high }

// Confirm takes in an answer to the newest release.
func (s *Standing) Confirm(g plan.Group) { *s = Standing{g, g, g, g} }

func (s *Standing) release(g plan.Group) {
	s.Released, s.low, s.high = g, min(s.low, g), max(s.high, g)
}

type route struct {
	paths [][]plan.Group
	ends  []plan.Group
	moves []move
}

// move takes a relay to a step of its path.
type move struct {
	relay, step   int
	after, before []int
}

// NewFeeder returns a feeder of which nothing is known.
func NewFeeder(zone *plan.Zone) *Feeder {
	f := &Feeder{Zone: zone, Relays: make([]Standing, len(zone.Relays))}
	for r := range zone.Relays {
		f.Defaults = append(f.Defaults, zone.Relays[r].Default())
	}
	for i := range zone.Modes {
		w := route{paths: zone.Paths(&zone.Modes[i])}
		for _, path := range w.paths {
			w.ends = append(w.ends, path[len(path)-1])
		}
		for m, planned := range zone.Modes[i].Moves {
			w.moves = append(w.moves, move{relay: planned.Relay, step: slices.Index(w.paths[planned.Relay], planned.To), after: planned.After})
			for _, earlier := range planned.After {
				w.moves[earlier].before = append(w.moves[earlier].before, m)
			}
		}
		f.routes = append(f.routes, w)
	}
	return f
}

// Ends gives each relay's group in a mode other than normal.
func (f *Feeder) Ends(mode int) []plan.Group { return f.routes[mode-1].ends }

// At reports whether every relay has settled on these groups.
func (f *Feeder) At(groups []plan.Group) bool {
	return slices.EqualFunc(f.Relays, groups, func(s Standing, g plan.Group) bool { return s.Settled() && s.On == g })
}

// Unmoved reports whether no relay can be on a group of another mode than normal.
func (f *Feeder) Unmoved() bool {
	return slices.EqualFunc(f.Relays, f.Defaults, func(s Standing, g plan.Group) bool { return s.On != plan.Inactive && s.high <= g })
}

func (f *Feeder) leased() bool {
	return !slices.EqualFunc(f.Relays, f.Defaults, func(s Standing, g plan.Group) bool { return s.low >= g })
}

// Release calls move for each relay whose turn has come. The relays stand on the order of the mode in, and make for its
// end if they are entering. Otherwise they go back, and then down their ladders to targets. Leases end before a mode begins.
func (f *Feeder) Release(in int, entering bool, table *plan.Table, targets []plan.Group, move func(relay int)) {
	switch {
	case entering && f.leased():
		f.climb(table, f.Defaults, move)
	case entering || in > 0 && !f.Unmoved():
		f.follow(&f.routes[in-1], entering, move)
	default:
		f.climb(table, targets, move)
	}
}

// follow releases each move that waits for no other, or on the way back undoes each that none rests on.
func (f *Feeder) follow(w *route, entering bool, released func(int)) {
	pending := func(i int) bool {
		m := &w.moves[i]
		s, path := &f.Relays[m.relay], w.paths[m.relay]
		reached := func(g plan.Group) bool { return slices.Index(path, g) >= m.step }
		return s.On == plan.Inactive || reached(s.On) != entering || reached(s.Released) != entering
	}
	for _, m := range w.moves {
		from, to, waits := w.paths[m.relay][m.step-1], w.paths[m.relay][m.step], m.after
		if !entering {
			from, to, waits = to, from, m.before
		}
		if s := &f.Relays[m.relay]; s.Settled() && s.On == from && !slices.ContainsFunc(waits, pending) {
			s.release(to)
			released(m.relay)
		}
	}
}

// climb releases each relay whose neighbours are out of its way.
func (f *Feeder) climb(table *plan.Table, targets []plan.Group, released func(int)) {
	for r, target := range targets {
		s := &f.Relays[r]
		free := s.On != plan.Inactive && target != s.Released && s.high <= f.Defaults[r]
		for i := 0; free && i < len(f.Zone.Pairs); i++ {
			switch p := &f.Zone.Pairs[i]; {
			case p.Ordered && p.Primary == r && target > s.low:
				free = f.Relays[p.Backup].low >= table.Least(i, target)
			case p.Ordered && p.Backup == r && target < s.high:
				free = target >= table.Least(i, f.slowest(p.Primary))
			}
		}
		if free {
			s.release(target)
			released(r)
		}
	}
}

// slowest is the highest rung that a relay may be on.
func (f *Feeder) slowest(r int) plan.Group {
	if s := &f.Relays[r]; s.On != plan.Inactive {
		return min(s.high, f.Defaults[r])
	}
	return f.Defaults[r]
}

// Covers reports whether all that the relays may be on is safe under a table.
func (f *Feeder) Covers(table *plan.Table) bool {
	for r := range f.Relays {
		if f.Relays[r].low < table.Floor[r] {
			return false
		}
	}
	for i := range f.Zone.Pairs {
		if p := &f.Zone.Pairs[i]; p.Ordered && f.Relays[p.Backup].low < table.Least(i, f.slowest(p.Primary)) {
			return false
		}
	}
	return true
}

// Assignment is a zone's table and lowest groups for an envelope.
type Assignment struct {
	Table  *plan.Table
	Groups []plan.Group
	caps   plan.Envelope
}

// Set brings the assignment up to date with an envelope, which it does not keep. It leaves the old Groups as they were.
func (a *Assignment) Set(zone *plan.Zone, caps plan.Envelope) {
	if a.Table == nil {
		a.Table = zone.NewTable()
	} else if slices.Equal(caps, a.caps) {
		return
	}
	a.caps, a.Groups = append(a.caps[:0], caps...), make([]plan.Group, len(zone.Relays))
	a.Table.Evaluate(caps)
	a.Table.Assign(a.Groups)
}
