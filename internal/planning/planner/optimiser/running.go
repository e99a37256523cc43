package optimiser

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Running is a part while its plan is changed, with its old ladders. Its relays are known by their names.
type Running struct {
	Mixtures []study.Mixture
	Ladders  []study.Ladder
	// Capped keeps the units beyond a relay that goes nowhere slower than their old defaults. That relay
	// is not loaded, so until it is taken out it trails only those.
	Capped bool
	// Searches allows the slower search.
	Searches bool
	// InTransfers has each default trail its primaries' old ones under transfers too, so that fewer rollouts must withhold those.
	InTransfers bool
	// Kept, if set, follows the new Part.Relays. A relay with a ladder there keeps its default wherever that still does its duties.
	Kept []study.Ladder
}

// exactly returns the optimiser without headroom, to judge groups with.
func (o *optimiser) exactly() *optimiser {
	return &optimiser{Study: o.exact, Options: o.Options, blindS: o.blindS}
}

func (o *optimiser) mayKeep(u study.Unit) bool {
	return o.Running != nil && o.Running.Kept != nil && o.Running.Kept[u.Relay()] != nil
}

// keepDefault gives a unit its running default, or its settings in service, if it may keep those. It reports whether it has.
func (o *optimiser) keepDefault(u study.Unit, defaults []group) bool {
	if o.mayKeep(u) {
		return o.adopt(u, o.Running.Kept[u.Relay()].Default(), defaults)
	}
	if o.FromService[u.Relay()] != KeepAll {
		return false
	}
	present := o.present(u)
	return present != nil && o.Relay(u).Takes(present) == nil && o.adopt(u, present, defaults)
}

// adopt makes a group's elements in a unit's direction its default, and reports whether they do its duties.
func (o *optimiser) adopt(u study.Unit, g *group, defaults []group) bool {
	defaults[u] = *g
	for _, kind := range study.Kinds() {
		*(u ^ 1).Element(&defaults[u], kind) = protection.Element{}
	}
	exact := o.exactly()
	inEveryShot := !exact.anyLink(u, func(link study.Link) bool { return !exact.holdsInEveryShot(u, &link, defaults) })
	return exact.late(u, &defaults[u])+exact.broken(u, defaults) == 0 && inEveryShot
}

// designDefault designs a unit's default under its cap, if it has one and can do its duties there.
func (o *optimiser) designDefault(t task, defaults []group) {
	u := t.unit
	if t.upper = o.caps[u]; t.upper != nil {
		defaults[u] = o.design(&t)
		if o.late(u, &defaults[u])+o.broken(u, defaults) == 0 {
			return
		}
	}
	t.upper = nil
	defaults[u] = o.design(&t)
}

// findCaps gives the old default of each unit that a relay which goes must trail, directly or through others.
func (o *optimiser) findCaps() map[study.Unit]*group {
	if o.Running == nil || !o.Running.Capped {
		return nil
	}
	running, caps := o.Running.Mixtures[0].Study, map[study.Unit]*group{}
	var capPrimaries func(backup study.Unit)
	capPrimaries = func(backup study.Unit) {
		for _, duty := range running.Duties[backup] {
			for _, link := range duty.Links {
				if u, stays := counterpart(running, link.Primary, o.Study); stays && caps[u] == nil {
					caps[u] = new(study.Complete(o.Relay(u), *o.Running.Ladders[link.Primary.Relay()].Default()))
					capPrimaries(link.Primary)
				}
			}
		}
	}
	for was := range study.Unit(len(running.Duties)) {
		if _, stays := counterpart(running, was, o.Study); !stays {
			capPrimaries(was)
		}
	}
	return caps
}

// counterpart finds one study's unit in another.
func counterpart(from *study.Study, u study.Unit, in *study.Study) (study.Unit, bool) {
	named := func(relay int) bool { return in.Part.Grid.Relays[relay].Name == from.Relay(u).Name }
	if u.Relay() < len(in.Part.Relays) && named(in.Part.Relays[u.Relay()]) {
		return u, true
	}
	place := slices.IndexFunc(in.Part.Relays, named)
	return study.UnitOf(place, u.Reverse()), place >= 0
}

// eachRunningDuty visits what a unit's new default must do on the running grid, where it is the unit was.
func (o *optimiser) eachRunningDuty(u study.Unit, visit func(m study.Mixture, was study.Unit, duty study.Duty)) {
	if o.Running == nil {
		return
	}
	for _, m := range o.Running.Mixtures {
		was, runs := counterpart(o.Study, u, m.Study)
		if !runs || !m.New[was.Relay()] {
			continue
		}
		for _, duty := range m.Duties[was] {
			// The new plan may refuse its transfer.
			if slices.ContainsFunc(o.Duties[u], func(own study.Duty) bool { return own.Transfer == duty.Transfer }) {
				visit(m, was, duty)
			}
		}
	}
}

// addRunningNeeds makes a default suit the running grid too, and trail its primaries' old
// defaults in the normal topology. It returns the standing current there.
func (o *optimiser) addRunningNeeds(t *task, kind study.Kind) (standingA float64) {
	o.eachRunningDuty(t.unit, func(m study.Mixture, was study.Unit, duty study.Duty) {
		links := duty.Links
		duty.Links = nil
		standingA = max(standingA, o.addDuty(t, &duty, kind, m.Top()))
		for _, link := range links {
			if link.Kind == kind {
				o.addRunningLink(t, m, was, link, duty.Transfer)
			}
		}
	})
	return standingA
}

func (o *optimiser) addRunningLink(t *task, m study.Mixture, was study.Unit, link study.Link, transfer int) {
	if primary, stays := counterpart(m.Study, link.Primary, o.Study); stays && m.New[link.Primary.Relay()] {
		next := link
		next.Primary = primary
		o.addLink(t, &next, t.primary(primary), m.Top())
	}
	old, needs := o.trailingOld(m, was, link, transfer)
	o.addNeeds(t, &link, old, needs)
}

// trailingOld gives a primary's running default, and what that asks of its backup's new one, if anything.
func (o *optimiser) trailingOld(m study.Mixture, was study.Unit, link study.Link, transfer int) (*group, []grading.Need) {
	r := link.Primary.Relay()
	// One that goes keeps its old default until it is taken out.
	_, stays := counterpart(m.Study, link.Primary, o.Study)
	if trails := transfer == study.Normal || o.Running.InTransfers || !stays; !m.Old[r] || !trails {
		return nil, nil
	}
	relay, ladder := m.Relay(link.Primary), o.Running.Ladders[r]
	old := study.Complete(relay, *ladder.Default())
	link = m.Inheriting(was, link, new(study.Complete(m.Relay(was), *o.Running.Ladders[was.Relay()].Default())), &old)
	return &old, m.Needs(was, &link, link.Primary.Shots(&old, link.Against), m.Top(), study.BlindS(relay, len(ladder)))
}
