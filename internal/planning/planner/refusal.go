package planner

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Refusal says why there is no safe plan.
type Refusal struct {
	Failures []proof.Failure
	// Attainable, if set, are limits with lower fault resistances under which there is one.
	Attainable *grid.Limits
}

func (r *Refusal) Error() string {
	const shown = 10
	var text strings.Builder
	fmt.Fprintf(&text, "no safe plan; failures: %d", len(r.Failures))
	for i := range min(shown, len(r.Failures)) {
		fmt.Fprintf(&text, "\n  %v", &r.Failures[i])
	}
	if len(r.Failures) > shown {
		fmt.Fprintf(&text, "\n  and %d more", len(r.Failures)-shown)
	}
	if l := r.Attainable; l != nil {
		fmt.Fprintf(&text, "\nThere is a plan with phase_fault_ohm = %g and ground_fault_ohm = %g under [limits].", l.PhaseFaultOhm, l.GroundFaultOhm)
	}
	return text.String()
}

// gather returns the first error that is not a refusal, or else all the failures as one.
func gather(errs []error) error {
	var all Refusal
	for _, err := range errs {
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			all.Failures = append(all.Failures, refusal.Failures...)
		} else if err != nil {
			return err
		}
	}
	if len(all.Failures) > 0 {
		return &all
	}
	return nil
}

// Reach returns the grid's limits with its fault resistances lowered, by steps of about a
// third, until the normal topology has a plan. It fails if even bolted faults have none.
func Reach(g *grid.Grid) (limits grid.Limits, found bool) {
	trial := *g
	for {
		_, err := build(&trial, Options{}, func(s *study.Study) outcome {
			return attempt(s.Without(func(int) bool { return true }), optimiser.Options{FixedOnly: true})
		})
		refusal, refused := errors.AsType[*Refusal](err)
		if !refused {
			return trial.Limits, err == nil
		}
		before := trial.Limits
		for _, failure := range refusal.Failures {
			switch {
			case failure.Late == nil:
				return before, false
			case failure.Late.Type.Grounded():
				trial.Limits.GroundFaultOhm = lowerOhm(before.GroundFaultOhm)
			default:
				trial.Limits.PhaseFaultOhm = lowerOhm(before.PhaseFaultOhm)
			}
		}
		if trial.Limits == before {
			return before, false
		}
	}
}

// lowerOhm returns the next lower value of the series 0, 0.1, 0.15, 0.2, 0.3, 0.5, 0.7, 1, 1.5 and so on.
func lowerOhm(ohm float64) (lower float64) {
	for decade := 0; ; decade++ {
		for _, hundredths := range [...]float64{10, 15, 20, 30, 50, 70} {
			value := hundredths * math.Pow10(decade) / 100
			if value >= ohm {
				return lower
			}
			lower = value
		}
	}
}
