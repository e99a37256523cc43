package planner

import (
	"errors"
	"maps"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
)

// orBarring solves a part, and if that fails, solves it again without the transfers that leave it no plan.
// Those are in duties that no permit lifts, so they cannot be refused as others are.
func orBarring(part *grid.Part, solve func(*grid.Part) outcome) outcome {
	o := solve(part)
	if o.err == nil {
		return o
	}
	suspects := bounds.Reaching(part)
	if errors.Is(o.err, bounds.ErrUnsolvable) {
		suspects = part.Permitted()
	}
	if len(suspects) == 0 {
		return o
	}
	barred := map[int]string{}
	if whyNoPlan(part.Barring(suspects...)) != nil {
		// The planner's own settings cannot tell which is to blame. Given ones may yet hold without them all.
		for _, transfer := range suspects {
			part, barred[transfer] = part.Barring(transfer), reasonOf(o.err)
		}
		suspects = nil
	}
	for i, transfer := range suspects {
		if err := whyNoPlan(part.Barring(suspects[i+1:]...)); err != nil {
			part, barred[transfer] = part.Barring(transfer), reasonOf(err)
		}
	}
	if len(barred) > 0 {
		o = solve(part)
		maps.Copy(barred, o.refused)
		o.refused = barred
	}
	return o
}

// whyNoPlan is nil if one setting suits the duties of the normal topology.
func whyNoPlan(part *grid.Part) error {
	s, err := bounds.Study(part)
	if err != nil {
		return err
	}
	return attempt(s.Without(func(int) bool { return true }), defaultsOnly(part)).err
}

// reasonOf is why a transfer is refused.
func reasonOf(err error) string {
	if refusal, ok := errors.AsType[*Refusal](err); ok {
		return refusal.Failures[0].String()
	}
	return err.Error()
}

// normalOnly returns a part with every transfer barred.
func normalOnly(part *grid.Part) *grid.Part { return part.Barring(part.Transfers...) }

// permitting returns a part with the transfers barred that the plan refuses, and with the plan's bands.
func (r *Running) permitting(part *grid.Part) *grid.Part {
	for _, transfer := range part.Transfers {
		if r.transfer(transfer).Refused != "" {
			part = part.Barring(transfer)
		}
	}
	return withBands(part, r.Plan)
}
