package optimiser

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// search looks for any safe defaults, where fitting each relay for speed has found none. From the
// leaves up it lists, for each element, settings that meet its limits and that some listed setting of
// each primary allows. From the heads down it then picks among them. A ground fault may be cleared by
// either element, so it branches on which.
type search struct {
	*optimiser
	units []study.Unit
	// offers stand in for the optimiser's, without its round steps.
	offers []*offer
	// critical[u][kind] are the currents at which the element's time bears on some limit.
	critical [][2][]float64
	// leftTo says which element must clear a fault. One that is not in it is not yet required.
	leftTo map[*study.Weak]study.Kind
	lists  map[listKey]*list
	// budget counts down the lists that may yet be made.
	budget int
}

// list holds the settings that an element may take, the most promising first.
type list struct {
	id       int
	elements []protection.Element
}

// listKey is all that a list depends on: the element, the faults left to it, and its primaries' lists.
type listKey struct {
	unit study.Unit
	kind study.Kind
	rest string
}

// hopeless says whether not even ideal relays would do for some units.
func (o *optimiser) hopeless(units []study.Unit) bool {
	for _, u := range units {
		for _, duty := range o.Duties[u] {
			if slices.ContainsFunc(duty.Weakest, func(weak study.Weak) bool { return o.ideal().Late(u, &weak) }) {
				return true
			}
		}
	}
	return false
}

// searchFor returns defaults for some units, or nil. If only room for changing group is in the way, it gives that up.
//
// If the usual design fails and ideal relays would not, a slower search tries the type's other settings, without the planner's own
// least values or steps of current. Where a type has more than a few dozen pickups it tries only some, and it stops after a fixed
// amount of work. It is not used only to cover a transfer, and `--after` uses it only if there is no plan without it.
//
//reference:planning How groups are chosen
func (o *optimiser) searchFor(units []study.Unit) []group {
	if o.hopeless(units) {
		return nil
	}
	if found := o.newSearch(units).run(); found != nil || !slices.ContainsFunc(units, func(u study.Unit) bool { return o.blindS[u.Relay()] > 0 }) {
		return found
	}
	blindS := slices.Clone(o.blindS)
	for _, u := range units {
		if o.others(o.Relay(u)) == 0 {
			o.blindS[u.Relay()] = 0
		}
	}
	found := o.newSearch(units).run()
	if found == nil {
		o.blindS = blindS
		return nil
	}
	for _, u := range units {
		o.groups[u.Relay()] = 1
	}
	return found
}

func (o *optimiser) newSearch(units []study.Unit) *search {
	const spareLists = 200
	s := &search{
		optimiser: o, units: units, critical: make([][2][]float64, len(o.Duties)),
		leftTo: map[*study.Weak]study.Kind{}, lists: map[listKey]*list{}, budget: 4*len(units) + spareLists,
	}
	o.ideal() // before any goroutine asks for it
	for r, offer := range o.offers {
		s.offers = append(s.offers, offer.fine(o.Relay(study.UnitOf(r, false))))
	}
	for _, u := range slices.Backward(units) {
		s.eachWeak(u, func(weak *study.Weak) {
			for _, kind := range study.Kinds() {
				if o.ideal().Element(u, kind, weak.Amps[kind]) > o.limitS(u, weak) {
					s.leftTo[weak] = 1 - kind
				} else {
					s.critical[u][kind] = append(s.critical[u][kind], weak.Amps[kind])
				}
			}
		})
		for _, kind := range study.Kinds() {
			s.critical[u][kind] = thin(slices.DeleteFunc(s.critical[u][kind], func(amps float64) bool {
				return o.ideal().Element(u, kind, amps) > o.Part.Grid.Limits.BackupS
			}))
		}
		for _, duty := range o.Duties[u] {
			for _, link := range duty.Links {
				for _, amps := range s.critical[u][link.Kind] {
					// A stage there must trail the primary at a lower current still.
					offer := s.offers[u.Relay()]
					for _, amps := range [...]float64{offer.pickupA.Floor(amps), offer.stageA.Floor(amps) / study.Security} {
						if below := &s.critical[link.Primary][link.Against]; amps > 0 && amps <= link.Through.At[o.Top()] {
							*below = append(*below, (amps-link.Excess.At[o.Top()])/link.Ratio)
						}
					}
				}
			}
		}
	}
	return s
}

// thin sorts currents, and drops those within 2% above another.
func thin(amps []float64) (kept []float64) {
	slices.Sort(amps)
	for _, a := range amps {
		if len(kept) == 0 || a > 1.02*kept[len(kept)-1] {
			kept = append(kept, a)
		}
	}
	return kept
}

func (s *search) eachWeak(u study.Unit, visit func(*study.Weak)) {
	for _, duty := range s.Duties[u] {
		for i := range duty.Weakest {
			visit(&duty.Weakest[i])
		}
	}
}

// run first leaves every open fault to the ground element, as is usual, and then branches.
func (s *search) run() []group {
	forced := maps.Clone(s.leftTo)
	for _, u := range s.units {
		s.eachWeak(u, func(weak *study.Weak) {
			if _, decided := forced[weak]; !decided {
				s.leftTo[weak] = study.Ground
			}
		})
	}
	if found := s.branch(); found != nil || len(forced) == len(s.leftTo) {
		return found
	}
	s.leftTo = forced
	return s.branch()
}

func (s *search) branch() []group {
	groups := s.pick()
	if groups == nil {
		return nil
	}
	var late *study.Weak
	for _, u := range s.units {
		s.eachWeak(u, func(weak *study.Weak) {
			if u.Seconds(&groups[u], weak.Amps) > s.limitS(u, weak) {
				late = weak
			}
		})
	}
	if late == nil {
		return groups
	}
	if _, decided := s.leftTo[late]; decided {
		return nil // a fixed device's
	}
	defer delete(s.leftTo, late)
	for _, s.leftTo[late] = range [...]study.Kind{study.Ground, study.Phase} {
		if s.budget--; s.budget <= 0 {
			break
		}
		if found := s.branch(); found != nil {
			return found
		}
	}
	return nil
}

// pick lists every element's settings, and takes for each the first that its backups allow.
func (s *search) pick() []group {
	lists, demands := make([][2]*list, len(s.Duties)), make([][2]*demands, len(s.Duties))
	for _, u := range s.units {
		for _, kind := range study.Kinds() {
			demands[u][kind] = s.demandsOn(u, kind, lists)
			if lists[u][kind] = s.list(u, kind, demands[u][kind]); len(lists[u][kind].elements) == 0 {
				return nil
			}
		}
	}
	groups, ruledOut := make([]group, len(s.Duties)), map[*protection.Element]bool{}
	for _, u := range slices.Backward(s.units) {
		for _, kind := range study.Kinds() {
			elements, d := lists[u][kind].elements, demands[u][kind]
			chosen := -1
			for i := 0; i < len(elements) && chosen < 0; i++ {
				if !ruledOut[&elements[i]] && d.allow(&elements[i], ruledOut) {
					chosen = i
				}
			}
			if chosen < 0 {
				return nil
			}
			*u.Element(&groups[u], kind) = elements[chosen]
			for _, options := range d.primaries {
				for _, option := range options {
					ruledOut[option.element] = ruledOut[option.element] || !holdAll(option.needs, &elements[chosen])
				}
			}
		}
		if relay := s.Relay(u); relay.Fixed != nil {
			groups[u] = study.Complete(relay, *relay.Fixed)
		}
	}
	return groups
}
