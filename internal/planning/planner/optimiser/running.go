package optimiser

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Running is a part as it is before a change of plan, with the same relays.
type Running struct {
	Study   *study.Study
	Ladders []study.Ladder
}

// addRunningNeeds makes a default suit the running grid too, and trail its primaries' old
// defaults in the normal topology. It returns the standing current there.
func (o *optimiser) addRunningNeeds(t *task, kind study.Kind) (standingA float64) {
	top := o.Running.Study.Top()
	for _, duty := range o.Running.Study.Duties[t.unit] {
		if !slices.ContainsFunc(o.Duties[t.unit], func(own study.Duty) bool { return own.Transfer == duty.Transfer }) {
			continue // the new plan refuses that transfer
		}
		standingA = max(standingA, duty.Standing[kind].At[top])
		for l := range duty.Links {
			link := &duty.Links[l]
			if link.Kind != kind {
				continue
			}
			n := o.need(link, t.primary(link.Primary), top)
			o.fitting.add(n)
			if duty.Transfer == study.Normal {
				n.Primary = link.Primary.Element(o.Running.Ladders[link.Primary.Relay()].Default(), link.Against)
				o.fitting.add(n)
			}
		}
	}
	return standingA
}
