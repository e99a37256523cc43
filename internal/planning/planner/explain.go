package planner

import (
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// explain gives a reason for each running relay of a part whose settings change. Kept is the outcome of proving the running ones.
func (r *Running) explain(part *grid.Part, kept *outcome, next *plan.Plan, tell func(relay, why string)) {
	keepable := r.keepable(part)
	for place, index := range part.Relays {
		relay := &part.Grid.Relays[index]
		was, is := r.Plan.Zones[relay.Feeder].RelayNamed(relay.Name), next.Zones[relay.Feeder].RelayNamed(relay.Name)
		if was == nil || SameSettings(was, is) {
			continue
		}
		switch failure := kept.failureOf(place); {
		case keepable[place] == nil || behavesOtherwise(relay, was):
			tell(relay.Name, "the grid describes the device otherwise")
		case r.unordered && hasOrderedPair(r.Plan.Zones[relay.Feeder]) && (failure == nil || failure.Group < len(was.Ladder)):
			tell(relay.Name, "its feeder had pairs that must fall back in order, which only --scheme leases keeps")
		case failure != nil:
			tell(relay.Name, fmt.Sprintf("group %d %s", failure.Group, failure.Problem))
		default:
			tell(relay.Name, r.follows(next, next.Zones[relay.Feeder], was, is))
		}
	}
}

// behavesOtherwise says whether the values of any planned group mean something else on a grid's relay.
func behavesOtherwise(relay *grid.Relay, planned *plan.Relay) bool {
	return slices.ContainsFunc(slices.Concat(planned.Ladder, planned.Others), func(s protection.Settings) bool { return !sameJSON(s, study.Reenter(relay, s)) })
}

// failureOf is the first failure of a relay's, or nil.
func (o *outcome) failureOf(relay int) *proof.Failure {
	for i := 0; o.proof != nil && i < len(o.proof.Failures); i++ {
		if f := &o.proof.Failures[i]; o.proof.RelayNamed(f.Relay) == relay {
			return f
		}
	}
	return nil
}

// follows says why a relay changes, though no failure names it.
func (r *Running) follows(next *plan.Plan, zone *plan.Zone, was, is *plan.Relay) string {
	if sameLadder(was, is) && (was.Timeout != is.Timeout || was.Stagger != is.Stagger) {
		return "its lease is timed by those of relays that change"
	}
	if sameLadder(was, is) {
		return "it has a group for a mode that is new, is designed again, or is lost"
	}
	for _, pair := range zone.Pairs {
		primary := &next.Zones[pair.PrimaryZone].Relays[pair.Primary]
		old := r.Plan.Zones[pair.PrimaryZone].RelayNamed(primary.Name)
		if zone.Relays[pair.Backup].Name == is.Name && (old == nil || !sameLadder(old, primary)) {
			return "it must trail the new settings of " + primary.Name
		}
	}
	return "no plan was found that keeps its groups along with the other changes"
}

func sameLadder(a, b *plan.Relay) bool {
	return SameSettings(&plan.Relay{Ladder: a.Ladder}, &plan.Relay{Ladder: b.Ladder})
}
