package opendss

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// profile is a load's courses, as shares of its peak.
type profile [4]course

// history is how a load's power differs between a script's solutions. It is zero for one that is always at its peak.
type history struct {
	// steps gives each change, and fall the most by which it is under its peak, as a share of that.
	steps string
	fall  float64
}

// use is a load's peak and courses from one of the script's cases on.
type use struct {
	solves  int
	power   float64
	courses profile
}

// habitOf has the courses of the last case in which a load draws. Other courses in an earlier one may lie anywhere.
func habitOf(uses []use, most float64) (h habit) {
	h.profile = uses[len(uses)-1].courses
	for _, u := range uses {
		if u.power != 0 {
			h.profile = u.courses
		}
	}
	var steps strings.Builder
	last := use{power: 1, courses: h.profile}
	for i := 0; i < len(uses) && most != 0; i++ {
		now := use{power: math.Round(1000*uses[i].power/most) / 1000, courses: h.profile}
		if now.power != 0 && uses[i].courses != h.profile {
			now.courses, h.history.fall = uses[i].courses, 1
		}
		if now != last {
			fmt.Fprintln(&steps, uses[i].solves, now)
			last, h.history.fall = now, max(h.history.fall, 1-now.power)
		}
	}
	h.history.steps = steps.String()
	return h
}

// Loads of one habit rise and fall together.
type habit struct {
	profile profile
	history history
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
func (b *builder) setProfiles() {
	var habits []habit
	names, given, shapes := map[habit]string{}, map[int]string{}, twins{of: map[*shape]*shape{}}
	// An open bank puts a three-phase load on two phases and the neutral.
	open := slices.ContainsFunc(b.Transformers, func(t grid.Transformer) bool {
		return len(t.Windings[0].Legs) < 3 && slices.ContainsFunc(t.Windings, func(w grid.Winding) bool { return w.Legs[0].BetweenPhases() })
	})
	for i, h := range b.habits {
		if load := &b.Loads[i]; len(load.Legs) < 3 || open {
			if h.profile = shapes.plain(h.profile); names[h] == "" {
				name := "steady"
				if at := slices.IndexFunc(h.profile[:], func(c course) bool { return c.shape != nil }); at >= 0 {
					name = h.profile[at].shape.name
				} else if h.history.steps != "" {
					name = load.Name
				}
				names[h], habits = b.Unique("profile", name), append(habits, h)
			}
			given[i] = names[h]
		}
	}
	if b.Limits.ProfileSpread = min(1, math.Ceil(100*widest(habits))/100); b.Limits.ProfileSpread > 0 {
		for i, name := range given {
			b.Loads[i].Profile = name
		}
	}
}

// widest bounds how far loads of some habits are apart, at any hour of any solution.
func widest(habits []habit) float64 {
	var byShape, bySolution float64
	for mode := range len(profile{}) {
		var courses []course
		for _, h := range habits {
			courses = append(courses, h.profile[mode])
		}
		byShape = max(byShape, spread(courses))
	}
	for _, h := range habits {
		if first := habits[0].history; h.history != first {
			bySolution = max(bySolution, h.history.fall, first.fall)
		}
	}
	return byShape + bySolution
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
