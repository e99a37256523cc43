package opendss

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// profile is a load's courses, as shares of its peak.
type profile [4]course

// use is a load's courses from one of the script's cases on.
type use struct {
	solves  int
	courses profile
	// status says how it follows LoadMult.
	status int
}

// Loads of one habit rise and fall together. It has a use for each case in which they change. With none, they may be anywhere.
type habit []use

// always is the habit of a machine's load.
func always(courses profile) habit { return habit{{courses: courses, status: machine}} }

// with adds a case in which a load's courses are for some share of its peak.
func (h habit) with(u use, share float64) habit {
	for i := range u.courses {
		u.courses[i].kw = draft.Round(u.courses[i].kw * math.Round(1000*share) / 1000)
	}
	if share == 0 {
		u = use{solves: u.solves}
	}
	if last := len(h) - 1; last >= 0 && h[last].courses == u.courses && h[last].status == u.status {
		return h
	}
	return append(h, u)
}

// leastShare is the least share of its peak that a load of the habit draws.
func (h habit) leastShare() float64 {
	if h == nil {
		return 0
	}
	share := 1.0
	for _, u := range h {
		least, _ := extremes(u.courses[:]...)
		share = min(share, least)
	}
	return share
}

func (h habit) in(solves int) *use {
	return &h[sort.Search(len(h), func(i int) bool { return h[i].solves > solves })-1]
}

// twins has one shape for all that have the same points.
type twins struct {
	distinct []*shape
	of       map[*shape]*shape
}

// plain gives a profile in a form that is equal for all that run alike, whatever their shapes are called.
func (t *twins) plain(p profile) profile {
	for i, c := range p {
		s := c.shape
		if s == nil {
			continue
		}
		if t.of[s] == nil {
			at := slices.IndexFunc(t.distinct, func(other *shape) bool { return other.clock == s.clock && slices.Equal(other.p, s.p) })
			if at < 0 {
				at, t.distinct = len(t.distinct), append(t.distinct, s)
			}
			t.of[s] = t.distinct[at]
		}
		p[i].shape = t.of[s]
	}
	return p
}

// setProfiles tells the loads that keep different hours apart. Only those that return through the neutral can unbalance a feeder by it.
//
// Loads on one or two phases, or behind open banks, unbalance the feeder differently at other hours. They get a `profile` for each
// course, and the grid their `profile_spread`, if their shapes differ or they are added or changed unequally between solutions.
// `LoadMult` and `Year` do that if some loads are `fixed`, `exempt`, motors or on shapes in kW.
//
//reference:opendss Loads
func (b *builder) setProfiles() {
	var habits []habit
	names, given, shapes := map[string]string{}, map[int]string{}, twins{of: map[*shape]*shape{}}
	levels := b.levels()
	// An open bank puts a three-phase load on two phases and the neutral.
	open := slices.ContainsFunc(b.Transformers, func(t grid.Transformer) bool {
		return len(t.Windings[0].Legs) < 3 && slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return w.Legs[0].BetweenPhases() })
	})
	for i, own := range b.habits {
		load := &b.Loads[i]
		if len(load.Legs) >= 3 && !open {
			continue
		}
		var h habit
		name := "steady"
		if len(own) != 1 {
			name = load.Name
		}
		for _, u := range own {
			if u.courses = shapes.plain(u.courses); levels == 0 {
				u.status = 0
			}
			if at := slices.IndexFunc(u.courses[:], func(c course) bool { return c.shape != nil }); at >= 0 {
				name = u.courses[at].shape.name
			}
			h = h.with(u, 1)
		}
		key := fmt.Sprint(h)
		if h == nil {
			key = load.Name
		}
		if names[key] == "" {
			names[key], habits = b.Unique("profile", name), append(habits, h)
		}
		given[i] = names[key]
	}
	if b.Limits.ProfileSpread = min(1, math.Ceil(100*widest(habits, levels))/100); b.Limits.ProfileSpread > 0 {
		for i, name := range given {
			b.Loads[i].Profile = name
		}
	}
}

// has says whether any load ever has a status.
func (b *builder) has(status int) bool {
	return slices.ContainsFunc(b.habits, func(h habit) bool {
		return slices.ContainsFunc(h, func(u use) bool { return u.status%metered == status })
	})
}

// levels bounds how far LoadMult and growth move the loads that follow them from those that do not.
func (b *builder) levels() float64 {
	multipliers, growths := append(slices.Clone(b.script.Multipliers), b.script.LoadMultiplier), b.growths()
	if b.script.Unmultiplied || b.has(exempt) {
		multipliers = append(multipliers, 1) // an exempt load follows LoadMult in a yearly run, and stays at 1 in any other
	}
	if b.script.DurationCurves != nil {
		return 1
	} else if most := slices.Max(multipliers) * slices.Max(growths); most > 0 {
		return 1 - slices.Min(multipliers)*slices.Min(growths)/most
	}
	return 0
}

// widest bounds how far loads of some habits are apart, at any hour of any case.
func widest(habits []habit, levels float64) (apart float64) {
	const mostUses = 100_000 // beyond that, the answer is not worth its time
	var cases []int
	for _, h := range habits {
		if h == nil {
			return 1
		}
		for _, u := range h {
			cases = append(cases, u.solves)
		}
	}
	slices.Sort(cases)
	if cases = slices.Compact(cases); len(cases) > 1 && len(cases)*len(habits) > mostUses {
		return 1
	}
	for _, solves := range cases {
		var byStatus float64
		for mode := range len(profile{}) {
			var courses []course
			for _, h := range habits {
				if courses = append(courses, h.in(solves).courses[mode]); h.in(solves).status != habits[0].in(solves).status {
					byStatus = levels
				}
			}
			apart = max(apart, spread(courses)+byStatus)
		}
	}
	return apart
}

// spread is the most by which two courses differ at one time. If their points fall at different times, any two may meet.
func spread(courses []course) (widest float64) {
	clock, points := "", 1
	for _, c := range courses {
		if c.shape == nil {
			continue
		}
		if clock != "" && clock != c.shape.clock {
			least, most := extremes(courses...)
			return most - least
		}
		clock, points = c.shape.clock, len(c.shape.p)
	}
	for point := range points {
		least, most := math.Inf(1), math.Inf(-1)
		for _, c := range courses {
			least, most = min(least, c.at(point)), max(most, c.at(point))
		}
		widest = max(widest, most-least)
	}
	return widest
}
