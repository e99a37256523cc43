package optimiser

import "github.com/epochrelay/epochrelay/internal/planning/planner/study"

// Keeping is the most that a relay keeps of its settings in service, if that does its duties.
type Keeping int

// It keeps none of them, one element beside a new one, or all.
const (
	KeepNothing Keeping = iota
	KeepAnElement
	KeepAll
)

// present is the group that a unit starts from, or nil.
func (o *optimiser) present(u study.Unit) *group {
	if o.FromService[u.Relay()] == KeepNothing {
		return nil
	}
	return study.Present(o.Relay(u))
}

// keepAnElement puts one element in service into a default that has just been designed, if that still does its duties.
// Fast shots are designed for the pickups of the slow one, so a recloser that has any keeps all or nothing.
func (o *optimiser) keepAnElement(u study.Unit, defaults []group) {
	present, relay, designed := o.present(u), o.Relay(u), defaults[u]
	if present == nil || relay.FastShots > 0 {
		return
	}
	for _, kind := range study.Kinds() {
		mixed, own := designed, u.Element(present, kind)
		*u.Element(&mixed, kind) = *own
		if own.PickupA > 0 && relay.Takes(&mixed) == nil && o.adopt(u, &mixed, defaults) {
			return
		}
	}
	defaults[u] = designed
}

// keepsAnElement says whether any of a unit's default is as it is in service.
func (o *optimiser) keepsAnElement(u study.Unit) bool {
	present := o.present(u)
	for _, kind := range study.Kinds() {
		if e := u.Element(&o.defaults[u], kind); present != nil && e.PickupA > 0 && e.IsEnteredAs(u.Element(present, kind)) {
			return true
		}
	}
	return false
}
