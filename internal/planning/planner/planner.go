// Package planner makes a proven plan for a grid. Each substation goes through three steps,
// each a package: bounds solves the network, optimiser chooses the settings, and proof checks
// them and makes the table. Only the first and the last bear on safety.
package planner

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Scheme is a way of adapting. The running system is the same for each.
type Scheme string

// The schemes.
const (
	// Leases has permits, and orders fallback by leases. It is the default.
	Leases Scheme = "leases"
	// Independent has permits, and makes every group compatible with its primaries' defaults.
	Independent Scheme = "independent"
	// Fixed coordinates every group for every state, which leaves the default alone.
	Fixed Scheme = "fixed"
	// Trust believes each site's last report. It does not keep the margin while a report is on its way.
	Trust Scheme = "trust"
)

// Schemes lists them all.
func Schemes() []Scheme { return []Scheme{Leases, Independent, Fixed, Trust} }

// Options has the usual choices as its zero value.
type Options struct {
	Scheme Scheme
	// After, if set, makes defaults that a Changeover can reach from those that are running.
	After *Running
	// Inspect, if set, is given each part's study and proven ladders, from several goroutines at once.
	Inspect func(*study.Study, []study.Ladder)
}

// Plan returns a sealed plan for a valid grid, the same on any number of cores, or else a
// *Refusal. A transfer that no settings can cover is marked as refused, and the rest is planned.
func Plan(g *grid.Grid, options Options) (*plan.Plan, error) {
	if options.Scheme != "" && !slices.Contains(Schemes(), options.Scheme) {
		return nil, fmt.Errorf("scheme %q is none of %v", options.Scheme, Schemes())
	}
	choices := optimiser.Options{Independent: options.Scheme == Independent, FixedOnly: options.Scheme == Fixed}
	solve := func(s *study.Study) outcome { return admit(s, choices) }
	if options.After != nil {
		var err error
		if solve, err = options.After.solver(g, choices); err != nil {
			return nil, err
		}
	}
	p, err := build(g, options, solve)
	if refusal, refused := errors.AsType[*Refusal](err); refused && options.After == nil {
		refusal.Attainable = attainable(g)
	}
	return p, err
}

// Verify is Plan for ladders from elsewhere. They must cover every transfer, but for those
// that are left out on purpose and those that Plan refuses too.
func Verify(g *grid.Grid, ladders func(*study.Study) ([]study.Ladder, error), leaveOut []int) (*plan.Plan, error) {
	return build(g, Options{}, func(s *study.Study) (o outcome) {
		if o.ladders, o.err = ladders(s); o.err != nil {
			return o
		}
		o.refused = map[int]string{}
		for _, transfer := range leaveOut {
			o.refused[transfer] = "the groups were not proven for it"
		}
		refused := func(transfer int) bool { return o.refused[transfer] != "" }
		if o.prove(s.Without(refused)); o.err != nil && len(s.Part.Transfers) > 0 {
			maps.Copy(o.refused, admit(s, optimiser.Options{FixedOnly: true}).refused)
			o.prove(s.Without(refused))
		}
		return o
	})
}

// outcome is one part's ladders and their proof, or why there are none.
type outcome struct {
	ladders []study.Ladder
	proof   *proof.Proof
	// refused gives the reason for each transfer that is not covered.
	refused map[int]string
	err     error
}

func (o *outcome) prove(s *study.Study) {
	if o.proof, o.err = proof.Prove(s, o.ladders), nil; len(o.proof.Failures) > 0 {
		o.err = &Refusal{Failures: o.proof.Failures}
	}
}

func attempt(s *study.Study, choices optimiser.Options) (o outcome) {
	if o.ladders, o.err = optimiser.Optimise(s, choices); o.err == nil {
		o.prove(s)
	}
	return o
}

// admit plans for every transfer if it can. If not, it takes them in order, and refuses each
// that the fixed setting cannot cover along with those before it.
func admit(s *study.Study, choices optimiser.Options) outcome {
	if o := attempt(s, choices); o.err == nil || len(s.Part.Transfers) == 0 {
		return o
	}
	refused := map[int]string{}
	upTo := func(last int) *study.Study {
		return s.Without(func(transfer int) bool { return transfer > last || refused[transfer] != "" })
	}
	fixed := optimiser.Options{FixedOnly: true, Running: choices.Running}
	if o := attempt(upTo(study.Normal), fixed); o.err != nil {
		return o
	}
	for _, transfer := range s.Part.Transfers {
		if err := attempt(upTo(transfer), fixed).err; err != nil {
			refused[transfer] = err.Error()
			if refusal, ok := errors.AsType[*Refusal](err); ok {
				refused[transfer] = refusal.Failures[0].String()
			}
		}
	}
	o := attempt(upTo(len(s.Part.Grid.Transfers)), choices)
	o.refused = refused
	return o
}

// build runs each part through a way of getting ladders, and assembles the plan.
func build(g *grid.Grid, options Options, solve func(*study.Study) outcome) (*plan.Plan, error) {
	parts := g.Parts()
	a, err := newAssembly(g, parts, options.Scheme == Trust)
	if err != nil {
		return nil, err
	}
	errs := make([]error, len(parts))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, part := range parts {
		workers.Go(func() error {
			s, err := bounds.Study(part)
			if errs[i] = err; err != nil {
				return nil
			}
			o := solve(s)
			if errs[i] = o.err; o.err == nil {
				a.add(&o)
				if options.Inspect != nil {
					options.Inspect(o.proof.Study, o.ladders)
				}
			}
			return nil
		})
	}
	_ = workers.Wait() // errors are kept by part, so that their order is fixed
	if err := gather(errs); err != nil {
		return nil, err
	}
	return a.plan, a.plan.Seal()
}
