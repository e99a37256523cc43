package planner

import (
	"maps"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Table is a utility's own groups.
type Table interface {
	// Ladders are a part's groups for normal, and Given those of its other modes.
	Ladders(*study.Study) ([]study.Ladder, error)
	Given(*study.Study) []modes.Given
	// Restores says whether it has a mode for a transfer.
	Restores(transfer int) bool
	// MayRestoreAll says whether normal's groups may be meant to cover no transfer.
	MayRestoreAll() bool
	// Stamps are those that it states, by the relays' names. One that does not stand for its relay's settings is not used.
	Stamps() map[string]plan.Stamp
}

// Verify is Plan for groups from elsewhere. Normal's must cover every transfer, but for those that
// have a mode, those that are left out on purpose, and those that Plan's normal groups cannot cover either.
func Verify(g *grid.Grid, table Table, leaveOut []int, inspect Inspector) (*plan.Plan, error) {
	g = restoring(g, table.Restores)
	verify, options := verifier(table, leaveOut), Options{Inspect: inspect, stated: table.Stamps()}
	if !table.MayRestoreAll() {
		return build(g, options, lenient(table, verify))
	}
	all := restoring(g, func(int) bool { return true })
	verifyOrRestore := func(part *grid.Part) outcome {
		o := verify(part)
		if o.err == nil || len(part.Transfers) == 0 {
			return orRestoring(part, o, verify)
		}
		again := *part
		again.Grid = all
		return verify(&again)
	}
	return build(g, options, lenient(table, verifyOrRestore))
}

// lenient allows a table what Plan allows itself: to bar transfers that leave no plan, and to let fuses yield on a feeder that has none otherwise.
// The bands are Plan's if the table keeps to those, and else the narrowest that it does keep to.
//
// `verify` allows bands on the same feeders as `plan`. It names the planner's if the table keeps to them, and otherwise the
// narrowest that the table does keep to.
//
//reference:planning Large fuses
func lenient(table Table, verify func(*grid.Part) outcome) func(*grid.Part) outcome {
	barring := func(part *grid.Part) outcome { return orBarring(part, verify) }
	return func(part *grid.Part) outcome {
		strict := barring(part)
		if !mayYield(part, strict.err) || whyNoPlan(normalOnly(part)) == nil {
			return strict
		}
		planners, wide, _ := findBands(part)
		if planners != nil {
			if o := barring(planners); o.err == nil {
				return o
			}
		}
		widest := barring(wide.on(part))
		if widest.err != nil {
			return widest
		}
		ladders, _ := table.Ladders(wide.Study) // they have just been proven
		wide.passes = func(s *study.Study) bool { return len(proof.Prove(s, ladders).Failures) == 0 }
		wide.narrow()
		if o := barring(wide.on(part)); o.err == nil {
			return o
		}
		return widest
	}
}

func verifier(table Table, leaveOut []int) func(*grid.Part) outcome {
	return func(part *grid.Part) (o outcome) {
		s, err := bounds.Study(part.Barring(leaveOut...))
		if err == nil {
			o.ladders, err = table.Ladders(s)
		}
		if err != nil {
			return outcome{err: err}
		}
		o.refused = map[int]string{}
		for _, transfer := range leaveOut {
			o.refused[transfer] = "the groups were not proven for it"
		}
		refused := func(transfer int) bool { return o.refused[transfer] != "" }
		if o.prove(s.Without(refused)); o.err != nil && len(s.Transfers) > 0 {
			maps.Copy(o.refused, admit(s, optimiser.Options{FixedOnly: true}).refused)
			o.prove(s.Without(refused))
		}
		var failures []proof.Failure
		if o.modes, failures, o.err = modes.Verify(o.proof.Study, o.proof.Ladders(), table.Given(s), o.verdict(s) != nil); o.err == nil {
			o.proof.Failures = append(o.proof.Failures, failures...)
			o.err = o.verdict(s)
		}
		if o.err == nil {
			o.modes.NameUnformed(o.proveFormed())
		}
		return o
	}
}
