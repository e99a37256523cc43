package optimiser

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Running is a part as it is before a change of plan. Its relays are known by their names.
type Running struct {
	Study   *study.Study
	Ladders []study.Ladder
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

// addRunningNeeds makes a default suit the running grid too, and trail its primaries' old
// defaults in the normal topology. It returns the standing current there.
func (o *optimiser) addRunningNeeds(t *task, kind study.Kind) (standingA float64) {
	before := o.Running.Study
	was, runs := counterpart(o.Study, t.unit, before)
	if !runs {
		return 0
	}
	for _, duty := range before.Duties[was] {
		if !slices.ContainsFunc(o.Duties[t.unit], func(own study.Duty) bool { return own.Transfer == duty.Transfer }) {
			continue // the new plan refuses that transfer
		}
		links := duty.Links
		duty.Links = nil
		standingA = max(standingA, o.addDuty(t, &duty, kind, before.Top()))
		for _, link := range links {
			if link.Kind == kind {
				o.addRunningLink(t, was, link, duty.Transfer)
			}
		}
	}
	return standingA
}

func (o *optimiser) addRunningLink(t *task, was study.Unit, link study.Link, transfer int) {
	before, ladder := o.Running.Study, o.Running.Ladders[link.Primary.Relay()]
	relay := before.Relay(link.Primary)
	old := study.Complete(relay, *ladder.Default())
	primary, stays := counterpart(before, link.Primary, o.Study)
	if !stays { // it keeps its old default until it is taken out
		for _, n := range before.Needs(was, &link, link.Primary.Shots(&old, link.Against), before.Top(), study.BlindS(relay, len(ladder))) {
			o.fitting.add(need{Need: n})
		}
		return
	}
	link.Primary = primary
	if o.addLink(t, &link, t.primary(primary), before.Top()); transfer == study.Normal {
		o.addLink(t, &link, &old, before.Top())
	}
}
