package planner

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Loading a relay takes a crew, and commissioning it again. So a plan that follows another keeps whatever is still proven.

// Keep plans a grid that has already changed under a running plan. It may have other sites, but has the same relays.
// The new defaults can be loaded one at a time on that grid. A mode for fire that cannot be given a direct way from fast trip is left out.
func Keep(running *plan.Plan, g *grid.Grid, options Options) (*plan.Plan, error) {
	blank, err := newAssembly(g, nil)
	if err != nil {
		return nil, err
	}
	options.After, options.mend = &Running{Grid: g, Plan: withSitesOf(blank.plan, running)}, true
	if err := options.After.Plan.Fits(g); err != nil {
		return nil, fmt.Errorf("the plan to keep must have the grid's feeders, relays, transfers and islands; amend adds or removes a relay: %w", err)
	}
	p, err := Plan(g, options)
	if err == nil {
		_, err = options.After.ChangeoverTo(&Running{Grid: g, Plan: p})
	}
	return p, err
}

// withSitesOf returns a plan's settings, transfers and islands along with another's generating sites. Its tables no longer apply.
func withSitesOf(other, p *plan.Plan) *plan.Plan {
	isSwitch := func(site plan.Site) bool { return site.Transfer }
	joined := *p
	joined.Sites = slices.DeleteFunc(slices.Clone(other.Sites), isSwitch)
	for _, site := range p.Sites {
		if isSwitch(site) {
			joined.Sites = append(joined.Sites, site)
		}
	}
	return &joined
}

// solveKeeping plans a part with as few changes to the running plan as it can find.
func (options *Options) solveKeeping(part *grid.Part) outcome {
	r := options.After
	before, err := r.partLike(part)
	if err != nil {
		return outcome{err: err}
	}
	if options.replay && isUnchanged(before, part) {
		// Planning is repeatable, so this gives the very same plan, down to its reasons for what it refuses.
		if o := options.solveAlone(part); o.err == nil && sameIn(part, o.planned(), r.Plan) {
			return o
		}
	}
	part = withNeededBands(part, r.Plan)
	kept := r.verify(before, part)
	if kept.err == nil && options.mend {
		kept.err = RefuseCrossings(kept.planned())
	}
	if kept.err == nil && lacksNothing(part, kept.planned()) {
		return kept
	}
	next := options.solveChanged(part, kept)
	if next.err == nil && options.Explain != nil {
		r.explain(part, &kept, next.planned(), options.Explain)
	}
	return next
}

// lacksNothing says whether a plan has every transfer and island of a part, and a fast trip of two levels wherever one is asked for.
func lacksNothing(part *grid.Part, p *plan.Plan) bool {
	return !slices.ContainsFunc(part.Feeders, func(feeder int) bool {
		zone := p.Zones[feeder]
		number, _ := zone.ModeNamed(plan.FastTrip)
		slow := part.Grid.Feeders[feeder].FireRisk && (number == 0 || zone.Modes[number-1].LongestS > modes.QuickLongestS)
		return slow || slices.ContainsFunc(zone.Sites, func(site plan.Site) bool { return site.Refused != "" })
	})
}

// solveChanged designs what the running groups lack. The outcome of proving those as they are stands if it offers as much.
func (options *Options) solveChanged(part *grid.Part, kept outcome) outcome {
	r, next := options.After, options.solvePart(part)
	if next.err == nil && sameIn(part, next.planned(), r.Plan) {
		return next // its modes have the planner's own orders
	}
	if next.err == nil && !asAble(r.Plan, next.planned(), part.Feeders) { // old ladders may leave no room for a mode
		afresh := *options
		afresh.Afresh = true
		if fresh := afresh.solvePart(part); fresh.err == nil && !offersAll(part, next.planned(), fresh.planned()) {
			next = fresh
		}
	}
	if kept.err == nil && (next.err != nil || offersAll(part, kept.planned(), next.planned())) {
		return kept
	}
	return next
}

func isUnchanged(before, after *grid.Part) bool {
	was, wasErr := fingerprint(before)
	is, isErr := fingerprint(after)
	return wasErr == nil && isErr == nil && bytes.Equal(was, is)
}

// planned is a plan with only this outcome's part filled in.
func (o *outcome) planned() *plan.Plan {
	a, _ := newAssembly(o.proof.Part.Grid, nil) // build has checked the grid
	a.add(o)
	return a.plan
}

// sameIn says whether two plans enter the same in each of a part's relays, and offer the same.
func sameIn(part *grid.Part, a, b *plan.Plan) bool {
	for _, index := range part.Relays {
		relay := &part.Grid.Relays[index]
		one, other := a.Zones[relay.Feeder].RelayNamed(relay.Name), b.Zones[relay.Feeder].RelayNamed(relay.Name)
		if one == nil || other == nil || !SameSettings(one, other) {
			return false
		}
	}
	return offersAll(part, a, b) && offersAll(part, b, a)
}

// offersAll says whether one plan has every transfer and mode that another has in a part, with no fast trip much slower.
func offersAll(part *grid.Part, own, other *plan.Plan) bool {
	const slower = 1.25
	for _, feeder := range part.Feeders {
		zone := own.Zones[feeder]
		for _, site := range other.Zones[feeder].Sites {
			refuses := func(s plan.Site) bool { return s.Transfer && s.Name == site.Name && s.Refused != "" }
			if site.Transfer && site.Refused == "" && slices.ContainsFunc(zone.Sites, refuses) {
				return false
			}
		}
		for _, mode := range other.Zones[feeder].Modes {
			number, _ := zone.ModeNamed(mode.Name)
			if number == 0 && mode.Kind != plan.Restoration || number > 0 && mode.Name == plan.FastTrip && zone.Modes[number-1].LongestS > slower*mode.LongestS {
				return false
			}
		}
	}
	return true
}

// verify proves all of the running plan's groups on a new part, and on the one that runs meanwhile.
func (r *Running) verify(before, part *grid.Part) outcome {
	table, marked := runningTable{r}, *part
	marked.Grid = restoring(part.Grid, table.Restores)
	refused := slices.DeleteFunc(slices.Clone(part.Transfers), func(transfer int) bool { return r.transfer(transfer).Refused == "" })
	o := verifier(table, refused)(&marked)
	if o.err != nil {
		return o
	}
	for _, transfer := range refused {
		o.refused[transfer] = r.transfer(transfer).Refused
	}
	old := r.inForce(before)
	mixtures, err := studyLoading(r.permitting(before), part.Grid, old, nil)
	if err == nil && !o.suits(mixtures.without(r.refuses), old) {
		err = ErrNoOrder
	}
	o.err = err
	return o
}

// runningTable gives the running plan's groups to a proof on the next grid.
type runningTable struct{ *Running }

func (t runningTable) Ladders(s *study.Study) ([]study.Ladder, error) {
	ladders := t.keepable(s.Part)
	for r, ladder := range ladders {
		relay := s.Relay(study.UnitOf(r, false))
		if plannedFor(t.Plan, relay) == nil || relay.Fixed == nil && ladder == nil {
			return nil, fmt.Errorf("%s is new, or has changed", relay.Name)
		}
		if relay.Fixed != nil {
			ladders[r] = study.Ladder{{Settings: *relay.Fixed, Anchor: study.Unstated}}
		}
	}
	return ladders, nil
}

func (t runningTable) Given(s *study.Study) []modes.Given {
	given := make([]modes.Given, len(s.Part.Relays))
	for r := range given {
		relay := s.Relay(study.UnitOf(r, false))
		// The groups for a transfer that has gone stay in the relay, unused.
		zone := new(*t.Plan.Zones[relay.Feeder])
		zone.Modes = slices.DeleteFunc(slices.Clone(zone.Modes), func(m plan.Mode) bool {
			return m.Kind == plan.Restoration && !slices.ContainsFunc(s.Part.Grid.Transfers, func(t grid.Transfer) bool { return t.Name == m.Name || plan.FireDayName(t.Name) == m.Name })
		})
		given[r] = modes.GivenIn(zone, slices.IndexFunc(zone.Relays, func(planned plan.Relay) bool { return planned.Name == relay.Name }), relay)
	}
	return given
}

func (t runningTable) Restores(transfer int) bool {
	return t.refuses(transfer) && t.transfer(transfer).Refused == ""
}

func (runningTable) MayRestoreAll() bool { return false }

func (runningTable) Stamps() map[string]plan.Stamp { return nil }
