package planner

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Refusal says why there is no safe plan.
type Refusal struct {
	Failures []proof.Failure
	// Lines are those that the best settings found protect less far than the limits ask.
	Lines []Reach
	// Attainable, if set, are limits with lower fault resistances under which there is one.
	Attainable *grid.Limits
	// Changes, if set, would give one within the grid's own limits. Advise finds them.
	Changes []Change
	// Unfinished says that the search for those reached its limit.
	Unfinished bool
	// Draft has the settings that were judged, for a study to show. It is not sealed, and nothing may run it.
	Draft *plan.Plan

	parts []*grid.Part
	// tries is how often the largest of them may be solved again to find Attainable. With none, no changes are tried either.
	tries int
}

func (r *Refusal) Error() string {
	var text strings.Builder
	list := func(items []string) {
		for _, item := range words.First(items, 10) {
			fmt.Fprintf(&text, "\n  %s", item)
		}
	}
	fmt.Fprintf(&text, "no safe plan; failures: %d", len(r.Failures))
	var failures []string
	for i := range r.Failures {
		failures = append(failures, r.Failures[i].String())
	}
	list(failures)
	if len(r.Lines) > 0 {
		text.WriteString("\nWith the best settings found:")
		list(DescribeReaches(r.Lines))
	}
	if len(r.Changes) > 0 {
		fmt.Fprintf(&text, "\nThere is a plan after %s, the fewest found:", words.Count(len(r.Changes), "change"))
		for _, change := range r.Changes {
			fmt.Fprintf(&text, "\n  %v", change)
		}
	}
	if r.Unfinished {
		text.WriteString("\nThe search for changes that would give a plan stopped at its limit.")
	}
	if l := r.Attainable; l != nil {
		fmt.Fprintf(&text, "\nThere is a plan with phase_fault_ohm = %g and ground_fault_ohm = %g under [limits].", l.PhaseFaultOhm, l.GroundFaultOhm)
	}
	return text.String()
}

// gather returns the first error that is not a refusal, or else all the failures as one.
func gather(errs []error, draft *plan.Plan) error {
	all := Refusal{Draft: draft, tries: math.MaxInt}
	for _, err := range errs {
		if refusal, ok := errors.AsType[*Refusal](err); ok {
			all.Failures, all.Lines = append(all.Failures, refusal.Failures...), append(all.Lines, refusal.Lines...)
			all.parts, all.tries = append(all.parts, refusal.parts...), min(all.tries, refusal.tries)
		} else if err != nil {
			return err
		}
	}
	if len(all.Failures) > 0 {
		return &all
	}
	return nil
}

// attainable looks for the highest fault resistances, up to the grid's own, with which the
// refused parts have a plan. Each try solves the network again, so it bisects for both at once.
func attainable(stated grid.Limits, parts []*grid.Part, tries int) *grid.Limits {
	limits, excerpts := stated, make([]*grid.Grid, len(parts))
	for i, part := range parts {
		excerpts[i] = part.Excerpt()
	}
	// try says which kinds of fault are late. Any other failure has nothing to do with resistance.
	try := func(ohms [2][]float64, at [2]int) (late [2]bool, hopeless bool) {
		limits.PhaseFaultOhm, limits.GroundFaultOhm = ohms[study.Phase][at[study.Phase]], ohms[study.Ground][at[study.Ground]]
		failures := make([][]proof.Failure, len(parts))
		inParallel(len(parts), func(i int) {
			excerpts[i].Limits = limits
			studies, err := studiesOf(excerpts[i])
			if err == nil {
				failures[i], err = failuresOf(studies, new(Trier).choices(true))
			}
			if err != nil {
				failures[i] = make([]proof.Failure, 1)
			}
		})
		for _, failure := range slices.Concat(failures...) {
			switch {
			case failure.Late == nil || failure.Late.Damage:
				hopeless = true
			case failure.Late.Fault.Type.Grounded():
				late[study.Ground] = true
			default:
				late[study.Phase] = true
			}
		}
		return late, hopeless
	}
	ohms := [2][]float64{roundOhms(stated.PhaseFaultOhm), roundOhms(stated.GroundFaultOhm)}
	var best *grid.Limits
	for good, bad, at := [2]int{}, [2]int{len(ohms[0]), len(ohms[1])}, [2]int{}; tries > 0; tries-- {
		late, hopeless := try(ohms, at)
		if late == [2]bool{} && !hopeless {
			best = new(limits)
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
	return best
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
