package fixed

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// search improves choices one move at a time.
type search struct {
	*designer
	best *outcome
	// classes are the units of each feeder that have the same role, which often gain only if all change together.
	classes    [][]*unit
	trunk, all []*unit
}

// Search returns the best settings that it finds for Part.Relays, or nil if none is safe. Each of kicks starts it again
// from a random change to the best so far.
func (p *Problem) Search(kicks int) []protection.Settings {
	s := newSearch(p)
	var best *outcome
	for _, rests := range s.starts() {
		s.start(rests)
		if s.descend(); best == nil || s.best.beats(best) {
			best = s.best
		}
	}
	s.best = best
	if s.Selective {
		s.spare()
	} else {
		s.rebuild()
	}
	random := rand.New(rand.NewPCG(1, 1))
	for i := 0; i < kicks && len(s.all) > 0; i++ {
		s.kick(random)
	}
	for _, u := range s.all {
		s.tune([]*unit{u})
	}
	return s.proven()
}

// starts lists the units that rest at first: as many as may, all but the first laterals, or all but those and the first reclosers.
func (s *search) starts() []func(*unit) bool {
	starts := []func(*unit) bool{func(*unit) bool { return true }, func(u *unit) bool { return s.role(u) != 1 }}
	if s.Selective {
		starts[1] = func(u *unit) bool { return u.Reverse() }
	} else if len(s.Topologies) > 1 {
		starts = append(starts, func(u *unit) bool {
			firstRecloser := s.role(u) == 0 && u.normal != nil && u.normal.Parent != nil && u.normal.Parent.Parent == nil
			return s.role(u) != 1 && !firstRecloser
		})
	}
	return starts
}

func newSearch(p *Problem) *search {
	s := &search{designer: newDesigner(p)}
	classes := map[[2]int][]*unit{}
	for _, u := range s.units {
		if u == nil || len(u.places) == 0 || u.relay.Fixed != nil {
			continue
		}
		if s.all = append(s.all, u); p.Trunk[u.Relay()] {
			s.trunk = append(s.trunk, u)
		}
		class := [2]int{u.relay.Feeder, s.role(u)}
		classes[class] = append(classes[class], u)
	}
	for _, class := range slices.SortedFunc(maps.Keys(classes), func(a, b [2]int) int { return cmp.Or(a[0]-b[0], b[1]-a[1]) }) {
		s.classes = append(s.classes, classes[class])
	}
	return s
}

// role is 0 on the trunk, and counts the relays from there to any other.
func (s *search) role(u *unit) (depth int) {
	at := u.places[0]
	for post := at.post; post != nil && !s.Trunk[at.unit(post).Relay()]; post = post.Parent {
		depth++
	}
	return depth
}

// mayRest is false for a feeder's head, whose lines nothing else covers.
func (s *search) mayRest(u *unit) bool {
	return u.normal == nil || !s.Selective && u.normal.Parent != nil
}

func (s *search) proven() []protection.Settings {
	if settings := s.settings(s.best); s.best.unsafe == 0 && s.Prove(settings) == nil {
		return settings
	}
	return nil
}

func (o *outcome) beats(other *outcome) bool {
	if o.unsafe != other.unsafe {
		return o.unsafe < other.unsafe
	}
	const worthS = 1e-6
	return o.CostS() < other.CostS()-worthS
}

func (s *search) start(rests func(*unit) bool) {
	choices := make([]choice, len(s.units))
	for _, u := range s.all {
		choices[u.Unit].rests = s.mayRest(u) && rests(u)
	}
	s.best = s.follow(choices)
}

type change func(*choice)

func toggle(c *choice) { c.rests = !c.rests }

// changed returns the outcome of a change to some units of the best so far.
func (s *search) changed(units []*unit, change change) *outcome {
	choices := slices.Clone(s.best.choices)
	for _, u := range units {
		c := &choices[u.Unit]
		if change(c); c.rests && !s.mayRest(u) {
			c.rests = false
		}
	}
	return s.follow(choices)
}

func (s *search) try(units []*unit, change change) {
	if o := s.changed(units, change); o.beats(s.best) {
		s.best = o
	}
}

// rebuild tries each set of trunk units afresh that differs from the best by one, since that changes which laterals are worth tripping.
func (s *search) rebuild() {
	if len(s.Topologies) == 1 {
		return
	}
	for _, u := range s.trunk {
		if u.normal == nil || !s.mayRest(u) {
			continue
		}
		before := s.best
		s.best = s.changed([]*unit{u}, toggle)
		s.best = s.changed(s.all, func(c *choice) { *c = choice{rests: c.rests} })
		for _, class := range s.classes {
			if role := s.role(class[0]); role > 0 {
				s.best = s.changed(class, func(c *choice) { c.rests = role > 1 })
			}
		}
		s.tuneAll()
		s.thinSingly(func(u *unit) bool { return !s.Trunk[u.Relay()] })
		if s.descend(); before.beats(s.best) {
			s.best = before
		}
	}
}

// spare rests each trunk unit that trips only away from normal running. That may gain only once the laterals are tuned to it.
func (s *search) spare() {
	for _, u := range s.trunk {
		if before := s.best; s.mayRest(u) && !before.choices[u.Unit].rests {
			s.best = s.changed([]*unit{u}, toggle)
			s.tuneAll()
			if s.descend(); !s.best.beats(before) {
				s.best = before
			}
		}
	}
}

// kick gives a few units random choices and descends from there, and keeps the result if it is better.
func (s *search) kick(random *rand.Rand) {
	before, draw := s.best, func(n int) uint8 { return uint8(random.IntN(n)) }
	for range 1 + random.IntN(4) {
		units := s.classes[random.IntN(len(s.classes))]
		if random.IntN(3) > 0 {
			units = units[random.IntN(len(units)):][:1]
		}
		drawn := choice{rests: draw(2) == 0, longest: [2]uint8{draw(len(longestS)), draw(len(longestS))}, lean: draw(len(leans))}
		s.best = s.changed(units, func(c *choice) { *c = drawn })
	}
	if s.descend(); before.beats(s.best) {
		s.best = before
	}
}

// descend makes the moves that gain, of whole classes and on the trunk.
func (s *search) descend() {
	const mostRounds = 3
	for range mostRounds {
		before := s.best
		s.thin()
		s.tuneAll()
		if !s.best.beats(before) {
			return
		}
	}
}

// thin chooses which units trip.
func (s *search) thin() {
	for _, class := range s.classes {
		for _, rests := range [...]bool{true, false} {
			s.try(class, func(c *choice) { c.rests = rests })
		}
	}
	for i, u := range s.trunk {
		s.try([]*unit{u}, toggle)
		for _, other := range s.trunk[:i] {
			if s.best.choices[u.Unit].rests != s.best.choices[other.Unit].rests {
				s.try([]*unit{u, other}, toggle)
			}
		}
	}
	s.thinSingly(func(*unit) bool { return true })
}

func (s *search) thinSingly(among func(*unit) bool) {
	for _, u := range s.all {
		if among(u) {
			s.try([]*unit{u}, toggle)
		}
	}
}

func (s *search) tuneAll() {
	for _, class := range s.classes {
		s.tune(class)
	}
	for _, u := range s.trunk {
		s.tune([]*unit{u})
	}
}

// tune tries each way of designing some units.
func (s *search) tune(units []*unit) {
	if !slices.ContainsFunc(units, func(u *unit) bool { return !s.best.choices[u.Unit].rests }) {
		return
	}
	for kind := range 2 {
		for i := range uint8(len(longestS)) {
			s.try(units, func(c *choice) { c.longest[kind], c.keeps = i, false })
		}
	}
	for i := range uint8(len(leans)) {
		s.try(units, func(c *choice) { c.lean, c.keeps = i, false })
	}
	s.try(units, func(c *choice) { c.outwaits = !c.outwaits })
	s.try(units, func(c *choice) { c.keeps = !c.keeps })
}
