package planner

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Remedy looks for the fewest changes after which a grid has a plan within its own limits. It tries
// those that allowed permits, or all if that is nil. Each set is planned before it is returned.
// If found is false, the changes are those that come nearest.
func Remedy(g *grid.Grid, allowed func(Change) bool) (changes []Change, found bool) {
	changes, found, _ = remedyParts(g.Parts(), allowed, nil)
	return changes, found
}

// Advise gives one of Plan's refusals its Changes, if it finds any.
func (r *Refusal) Advise(progress Progress) {
	if r.tries == 0 {
		r.Unfinished = true
		return
	}
	changes, found, spent := remedyParts(r.parts, nil, progress)
	r.Unfinished = !found && spent
	if found {
		r.Changes = changes
	}
}

// remedyParts also says whether any part's search used up its work.
func remedyParts(parts []*grid.Part, allowed func(Change) bool, progress Progress) (changes []Change, found, spent bool) {
	if allowed == nil {
		allowed = func(Change) bool { return true }
	}
	var tried atomic.Int64
	count := func() { progress.say("looking for changes that would give a plan; %d tried", tried.Add(1)) }
	byPart, cured, left := make([][]Change, len(parts)), make([]bool, len(parts)), make([]int, len(parts))
	inParallel(len(parts), func(i int) {
		r := &remedy{g: parts[i].Excerpt(), allowed: allowed, count: count}
		byPart[i], cured[i] = r.find(remedyWork)
		left[i] = r.left
	})
	return slices.Concat(byPart...), !slices.Contains(cured, false), slices.ContainsFunc(left, func(tries int) bool { return tries <= 0 })
}

// remedy is the search for one part.
type remedy struct {
	g       *grid.Grid
	allowed func(Change) bool
	count   func()
	// left counts down the tries that its work allows, and tries those of them for changes that give nothing up.
	left, tries int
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
	defer r.count()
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
		if LiesInFuses(&g, &f) {
			a.shortfall++ // its link must change, even if that opens a gap
		}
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

func (r *remedy) find(work fault.Work) ([]Change, bool) {
	const mostTries = 600
	now := r.try(nil)
	if now.study == nil {
		return nil, false
	}
	r.left = affordable(now.study, work)
	for _, accepting := range [...]bool{false, true} {
		r.tries = min(mostTries, 2*r.left/3)
		for r.left > 0 && (r.tries > 0 || accepting) && !now.plans() {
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
	for i := len(now.changes) - 1; i >= 0 && len(now.changes) > 1 && r.left > 0; i-- {
		r.left--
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
			room := len(options) < r.tries || c.GivesUp() && len(options) < r.left
			if room && !slices.Contains(options, c) {
				options = append(options, c)
			}
		}
		byFailure = append(byFailure, own)
	}
	results := make([]*attempted, len(options))
	inParallel(len(options), func(i int) {
		tried := r.try(append(slices.Clone(now.changes), options[i]))
		results[i] = &attempted{changes: tried.changes, shortfall: tried.shortfall} // hundreds of studies would take gigabytes
	})
	const closing = 2
	r.tries, r.left = r.tries-len(options), r.left-len(options)-closing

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
	if best == now {
		return now
	}
	return r.try(best.changes)
}
