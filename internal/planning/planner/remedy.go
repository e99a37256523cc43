package planner

import (
	"maps"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Remedy looks for the fewest changes after which a grid has a plan within its own limits. It tries
// those that allowed permits, or all if that is nil. Each set is planned before it is returned, and no
// change in it can be spared. If found is false, the changes are those that come nearest.
func Remedy(g *grid.Grid, allowed func(Change) bool) (changes []Change, found bool) {
	if allowed == nil {
		allowed = func(Change) bool { return true }
	}
	parts := g.Parts()
	byPart, cured := make([][]Change, len(parts)), make([]bool, len(parts))
	inParallel(len(parts), func(i int) {
		// Trying a change solves the network again, once for each switching of its shunts, so a large one gets fewer tries.
		const leastTries, mostTries, busTries = 120, 600, 1_000_000
		tries := min(mostTries, max(1, max(leastTries, busTries/len(parts[i].Buses))/len(parts[i].Switchings())))
		r := &remedy{g: parts[i].Excerpt(), allowed: allowed, tries: tries}
		byPart[i], cured[i] = r.find()
	})
	return slices.Concat(byPart...), !slices.Contains(cured, false)
}

// remedy is the search for one part.
type remedy struct {
	g       *grid.Grid
	allowed func(Change) bool
	tries   int
}

// attempted is the part after some changes.
type attempted struct {
	changes []Change
	study   *study.Study
	ladders []study.Ladder
	// shortfall measures how far it is from a plan. It is 0 if it has one, and +Inf if it is no valid grid.
	shortfall float64
	failures  []proof.Failure
	// nearly is set if ideal relays would do.
	nearly bool
}

func (r *remedy) try(changes []Change) *attempted {
	g, a := *r.g, &attempted{changes: changes, shortfall: math.Inf(1)}
	for _, change := range changes {
		if change.Relay != "" && !slices.ContainsFunc(g.Relays, func(relay grid.Relay) bool { return relay.Name == change.Relay }) {
			return a
		}
		change.Apply(&g)
	}
	var err error
	if len(changes) > 0 && g.Validate() != nil {
		return a
	}
	if a.study, err = bounds.Study(yieldingAll(normalOnly(g.Parts()[0]))); err != nil {
		return a
	}
	o := attempt(a.study, optimiser.Options{FixedOnly: true, Hasty: true})
	if o.proof == nil {
		return a
	}
	// A failure counts for little beside a fault that is far out of any relay's reach.
	const perFailure = 0.02
	uncovered := uncovered(a.study)
	a.failures = append(uncovered, o.proof.Failures...)
	a.ladders, a.shortfall = o.proof.Ladders(), float64(len(uncovered))
	for _, f := range o.proof.Failures {
		a.shortfall += perFailure * (1 + 3*min(f.LateS, 1))
	}
	worst := map[int]float64{}
	for _, gap := range gapsOf(a.study) {
		short := perFailure + 1 - gap.FaultA/gap.PickupA
		if gap.AsBackup {
			short /= 2
		}
		worst[gap.Line] = max(worst[gap.Line], short)
	}
	for _, line := range slices.Sorted(maps.Keys(worst)) {
		a.shortfall += worst[line]
	}
	a.nearly = len(worst)+len(uncovered) == 0
	return a
}

// plans says whether the part has a plan, with the full search if the usual defaults only just fail.
func (a *attempted) plans() bool {
	if a.nearly && a.shortfall > 0 && attempt(a.study, optimiser.Options{FixedOnly: true}).err == nil {
		a.shortfall = 0
	}
	a.nearly = false
	return a.shortfall == 0
}

func (r *remedy) find() ([]Change, bool) {
	now, tries := r.try(nil), r.tries
	for _, accepting := range [...]bool{false, true} {
		r.tries = tries
		for now.study != nil && !now.plans() && (r.tries > 0 || accepting) {
			next := r.step(now, accepting)
			if next == now {
				break
			}
			now = next
		}
	}
	if !now.plans() {
		return now.changes, false
	}
	for i := len(now.changes) - 1; i >= 0 && len(now.changes) > 1; i-- {
		if fewer := r.try(slices.Delete(slices.Clone(now.changes), i, i+1)); fewer.shortfall == 0 {
			now = fewer
		}
	}
	return now.changes, true
}

// step makes the change that helps most, or the best for each failure at once if that helps more.
func (r *remedy) step(now *attempted, accepting bool) *attempted {
	var options []Change
	var byFailure [][]Change
	for i := range now.failures {
		own := slices.DeleteFunc(now.optionsFor(&now.failures[i]), func(c Change) bool {
			return !accepting && c.GivesUp() || !r.allowed(c) || slices.Contains(now.changes, c)
		})
		for _, c := range own {
			if !slices.Contains(options, c) && (len(options) < r.tries || c.GivesUp()) {
				options = append(options, c)
			}
		}
		byFailure = append(byFailure, own)
	}
	results := make([]*attempted, len(options))
	inParallel(len(options), func(i int) { results[i] = r.try(append(slices.Clone(now.changes), options[i])) })
	r.tries -= len(options)

	const worthIt = 0.995
	best, together := now, slices.Clone(now.changes)
	for _, own := range byFailure {
		pick := now
		for _, c := range own {
			if i := slices.Index(options, c); i >= 0 && results[i].shortfall < worthIt*now.shortfall && results[i].shortfall < pick.shortfall {
				pick = results[i]
			}
		}
		if pick != now && !slices.Contains(together, pick.changes[len(now.changes)]) {
			together = append(together, pick.changes[len(now.changes)])
		}
		if pick.shortfall < best.shortfall {
			best = pick
		}
	}
	if best.shortfall > 0 && len(together) > len(now.changes)+1 {
		if all := r.try(together); all.shortfall < worthIt*best.shortfall {
			return all
		}
	}
	return best
}
