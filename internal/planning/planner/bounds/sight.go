package bounds

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Sight is what one relay of a chain sees of the faults on the lines of a post beyond it.
type Sight struct {
	By, Of *Post
	// GroundOhm, if set, asks for ground faults alone, through that resistance.
	GroundOhm float64
	// Finely solves them with each heavy branch open in turn, where otherwise the worst one's whole current is taken off.
	Finely bool
}

// sightKey names a sight whichever copies of the posts it has.
type sightKey struct {
	by, of    study.Unit
	groundOhm float64
	finely    bool
}

func (s Sight) key() sightKey { return sightKey{s.By.Unit, s.Of.Unit, s.GroundOhm, s.Finely} }

// Weakest gives the weakest faults of each sight. A chain has far more sights than any one mode relies on,
// so they are solved only when asked for. It is safe for concurrent use.
func Weakest(sights []Sight) map[Sight][]study.Weak {
	found, asked := map[Sight][]study.Weak{}, map[*topology][]Sight{}
	var order []*topology
	for _, s := range sights {
		if span := s.By.Spans[s.Of]; span != nil && span.Cover != nil && s.GroundOhm == 0 && !s.Finely {
			found[s] = slices.DeleteFunc(slices.Clone(span.Cover.Weakest), func(weak study.Weak) bool { return weak.Damage })
			continue
		}
		for _, t := range s.By.topologies {
			if asked[t] = append(asked[t], s); len(asked[t]) == 1 {
				order = append(order, t)
			}
		}
	}
	for _, t := range order {
		t.later.Lock()
		for _, s := range asked[t] {
			t.queueSight(s.key())
		}
		if len(t.batches) > 0 {
			t.runQueuedWith(t.setWeak)
			t.dropSolvers()
		}
		for _, s := range asked[t] {
			for _, weak := range t.sights[s.key()] {
				found[s] = withWeak(found[s], weak)
			}
		}
		t.later.Unlock()
	}
	return found
}

func (t *topology) queueSight(s sightKey) {
	if _, known := t.sights[s]; known {
		return
	}
	t.sights[s] = nil
	section := func(u study.Unit) int { return t.tree.OfRelay(t.Part.Relays[u.Relay()]) }
	faults := t.farFaults(section(s.of))
	if s.groundOhm > 0 {
		faults = slices.DeleteFunc(faults, func(f fault.Fault) bool { return !f.Type.Grounded() })
		for i := range faults {
			faults[i].Ohm = s.groundOhm
		}
	}
	weakest := t.leastWith(section(s.by), faults, s.finely)
	t.afterwards(func() {
		for _, weak := range weakest {
			t.sights[s] = withWeak(t.sights[s], weak)
		}
	})
}
