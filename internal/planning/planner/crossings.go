package planner

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// RefuseCrossings returns a *Refusal with each feeder that would reclose between two of its modes for fire, or nil.
func RefuseCrossings(p *plan.Plan) error {
	var failures []proof.Failure
	for _, z := range p.Zones {
		if fault := z.CrossingFault(); fault != "" {
			failures = append(failures, proof.Failure{
				Problem: z.Name + " " + fault, Advice: "take one of the two modes out of the table", Transfer: study.Normal,
			})
		}
	}
	if failures == nil {
		return nil
	}
	return &Refusal{Failures: failures}
}
