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

// attainable looks for the highest fault resistances, up to the grid's own, with which the normal
// topology has a plan. Each try solves the network again, so it bisects for both at once.
func attainable(g *grid.Grid) *grid.Limits {
	trial := *g
	// try says which kinds of fault are late. Any other failure has nothing to do with resistance.
	try := func(ohms [2][]float64, at [2]int) (late [2]bool, hopeless bool) {
		trial.Limits.PhaseFaultOhm, trial.Limits.GroundFaultOhm = ohms[study.Phase][at[study.Phase]], ohms[study.Ground][at[study.Ground]]
		_, err := build(&trial, Options{}, func(s *study.Study) outcome {
			return attempt(s.Without(func(int) bool { return true }), optimiser.Options{FixedOnly: true})
		})
		refusal, refused := errors.AsType[*Refusal](err)
		if !refused {
			return late, err != nil
		}
		for _, failure := range refusal.Failures {
			switch {
			case failure.Late == nil:
				hopeless = true
			case failure.Late.Type.Grounded():
				late[study.Ground] = true
			default:
				late[study.Phase] = true
			}
		}
		return late, hopeless
	}
	ohms := [2][]float64{roundOhms(g.Limits.PhaseFaultOhm), roundOhms(g.Limits.GroundFaultOhm)}
	var best *grid.Limits
	for good, bad, at := [2]int{}, [2]int{len(ohms[0]), len(ohms[1])}, [2]int{}; ; {
		late, hopeless := try(ohms, at)
		if late == [2]bool{} && !hopeless {
			best = new(trial.Limits)
		} else if hopeless || at == good {
			return best
		}
		before := at
		for kind := range at {
			if late[kind] {
				bad[kind] = max(at[kind], good[kind]+1)
			} else {
				good[kind] = at[kind]
			}
			at[kind] = (good[kind] + bad[kind]) / 2
		}
		if at == before {
			return best
		}
	}
}

// roundOhms lists the series 0, 0.1, 0.15, 0.2, 0.3, 0.5, 0.7, 1, 1.5 and so on below a value, and then the value.
func roundOhms(most float64) []float64 {
	ohms := []float64{0}
	for decade := 0; ; decade++ {
		for _, hundredths := range [...]float64{10, 15, 20, 30, 50, 70} {
			ohm := hundredths * math.Pow10(decade) / 100
			if ohms = append(ohms, min(ohm, most)); ohm >= most {
				return ohms
			}
		}
	}
}
