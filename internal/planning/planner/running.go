package planner

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Running is a plan that is to be replaced, and the grid as it will be meanwhile.
type Running struct {
	Grid *grid.Grid
	Plan *plan.Plan
	// amending lets the new grid have other feeders, sites and relays.
	amending bool
	// unordered lets no kept group count on a primary's lease.
	unordered bool
}

// partLike finds the running part that one of the next grid replaces.
func (r *Running) partLike(next *grid.Part) (*grid.Part, error) {
	if err := errors.Join(r.Plan.Fits(next.Grid), r.Plan.Fits(r.Grid)); err != nil && !r.amending {
		return nil, fmt.Errorf("the running plan must have both grids' relays, sites and agents: %w", err)
	}
	parts := r.Grid.Parts()
	if r.amending {
		return grid.Join(sharing(parts, next)...), nil // Amend has compared them
	}
	i := slices.IndexFunc(parts, func(part *grid.Part) bool { return slices.Equal(part.Feeders, next.Feeders) })
	if i < 0 {
		return nil, errors.New("both grids must have their feeders on the same substations")
	}
	return parts[i], checkPosts(parts[i], next)
}

// solver returns admit, for defaults that can replace the running ones. Unless it plans afresh, relays keep the ladders that are still proven.
func (r *Running) solver(part *grid.Part, choices optimiser.Options, afresh bool) (func(*study.Study) outcome, error) {
	before, err := r.partLike(part)
	if err != nil {
		return nil, err
	}
	return func(s *study.Study) outcome {
		old := r.inForce(before)
		mixtures, err := studyLoading(r.permitting(before), part.Grid, old, nil)
		if err != nil {
			return outcome{err: err}
		}
		mixtures = mixtures.without(r.refuses)
		// An island may form between two waves. Allow for that, unless it costs a transfer or a fault of the running grid.
		formed, islands := mixtures.formed(old)
		from := func(running optimiser.Running) outcome {
			o := admitAfter(s, choices, running)
			if o.err != nil || islands == nil {
				return o
			}
			running.Mixtures = formed
			if wider := admitAfter(s, choices, running); wider.mayReplace(&o, mixtures, old) {
				return wider
			}
			return o
		}
		design := func(inTransfers bool) outcome {
			running := optimiser.Running{Mixtures: mixtures, Ladders: old, InTransfers: inTransfers}
			o := from(running)
			if afresh {
				return o
			}
			running.Kept = r.keepable(s.Part)
			if still := from(running); o.err != nil || still.mayReplace(&o, mixtures, old) {
				o = still
			}
			if o.err != nil {
				return o
			}
			if kept := o.keeping(running.Kept); kept.suits(mixtures, old) {
				return kept
			}
			return o
		}
		o := design(false)
		if o.err != nil || afresh || len(s.Transfers) == 0 || o.hasOrder(mixtures, old) {
			return o
		}
		// The rollout would withhold the transfers, which slightly slower defaults may spare it.
		if slower := design(true); slower.mayReplace(&o, mixtures, old) && slower.hasOrder(mixtures, old) {
			return slower
		}
		return o
	}, nil
}

// admitAfter is admit for a running part. It searches, or caps the defaults beyond a relay that goes, only if the usual ones will not do.
func admitAfter(s *study.Study, choices optimiser.Options, running optimiser.Running) outcome {
	choices.Running = &running
	o, l := admit(s, choices), loading(running.Mixtures)
	if o.err != nil {
		running.Searches = true
		if found := admit(s, choices); found.err == nil && found.suits(l, running.Ladders) {
			return found
		}
		return o
	}
	if !losesARelay(l.first().Part, s.Part) || o.suits(l, running.Ladders) {
		return o
	}
	running.Capped = true
	if capped := admit(s, choices); capped.mayReplace(&o, l, running.Ladders) {
		return capped
	}
	return o
}

// mayReplace says whether an outcome is proven, suits the running grid, and refuses no more transfers than another.
func (o *outcome) mayReplace(other *outcome, l loading, old []study.Ladder) bool {
	return o.err == nil && len(o.refused) <= len(other.refused) && o.suits(l, old)
}

func losesARelay(before, after *grid.Part) bool {
	has := relayNames(after)
	return slices.ContainsFunc(relayNames(before), func(name string) bool { return !slices.Contains(has, name) })
}

// suits says whether the new defaults hold on the running grid once all are loaded.
func (o *outcome) suits(l loading, old []study.Ladder) bool {
	return len(proof.Defaults(l.last().Without(o.leavesOut), o.loaded(l.last(), old))) == 0
}

// hasOrder says whether the new defaults can be loaded with any transfer in force that both plans cover.
func (o *outcome) hasOrder(l loading, old []study.Ladder) bool {
	part := l.first().Part
	return arrange(part, l.without(o.leavesOut).crossings(old, o.loaded(l.last(), old)), make([]int, len(part.Grid.Relays))) == nil
}

func (o *outcome) leavesOut(transfer int) bool {
	return !slices.Contains(o.proof.Transfers, transfer)
}

// loaded gives the running relays their new ladders. One that goes keeps its old one.
func (o *outcome) loaded(running *study.Study, old []study.Ladder) []study.Ladder {
	planned, ladders := o.proof.Study, slices.Clone(old)
	for was := range ladders {
		for is := range o.ladders {
			if running.Name(study.UnitOf(was, false)) == planned.Name(study.UnitOf(is, false)) {
				ladders[was] = slices.Clone(o.ladders[is])
				for group := range ladders[was] {
					ladders[was][group].Anchor = study.Unstated // the running grid has other anchors
				}
			}
		}
	}
	return ladders
}

// keepable gives the running ladders as they behave on a part's relays. It has nil for a relay that is new, is fixed, or cannot take its own.
func (r *Running) keepable(part *grid.Part) []study.Ladder {
	ladders := laddersOf(part, r.Plan)
	for i, index := range part.Relays {
		ladders[i] = reentered(&part.Grid.Relays[index], ladders[i])
		for group := 0; r.unordered && group < len(ladders[i]); group++ {
			ladders[i][group].Only = []string{}
		}
	}
	return ladders
}

// keeping starts from the old ladders, and gives relays their new ones only as the proof blames them.
func (o *outcome) keeping(old []study.Ladder) outcome {
	s, kept, fresh := o.proof.Study, outcome{ladders: old, refused: o.refused}, map[string]bool{}
	renew := func(name string) (renewed bool) {
		for r := range kept.ladders {
			forward := study.UnitOf(r, false)
			if own := s.Name(forward); !fresh[own] && (name == own || name == s.Name(study.UnitOf(r, true))) {
				kept.ladders[r], fresh[own], renewed = o.ladders[r], true, true
			}
		}
		return renewed
	}
	for r := range old {
		if old[r] == nil {
			renew(s.Name(study.UnitOf(r, false)))
		}
	}
	for kept.prove(s); kept.err != nil; kept.prove(s) {
		progress := false
		for _, f := range kept.proof.Failures {
			progress = renew(f.Relay) || progress
		}
		for i := 0; !progress && i < len(kept.proof.Failures); i++ {
			progress = renew(kept.proof.Failures[i].Primary)
		}
		if !progress {
			return *o
		}
	}
	return kept
}

// reentered is nil unless a relay can take a planned ladder, with its shots.
func reentered(relay *grid.Relay, planned study.Ladder) (ladder study.Ladder) {
	for _, group := range planned {
		sameShots := slices.Equal(openS(&group.Settings), relay.OpenS) && group.FastShots() == relay.FastShots
		if relay.Fixed != nil || !sameShots || relay.Takes(&group.Settings) != nil {
			return nil
		}
		group.Settings = study.Reenter(relay, group.Settings)
		ladder = append(ladder, group)
	}
	return ladder
}

func openS(s *protection.Settings) []float64 {
	if s.Reclosing == nil {
		return nil
	}
	return s.Reclosing.OpenS
}

// transfer is the running plan's entry for one. One that an amendment has removed is refused.
func (r *Running) transfer(index int) *plan.Site {
	if index >= len(r.Grid.Transfers) {
		return &plan.Site{Refused: "it goes"}
	}
	return &r.Plan.Sites[len(r.Grid.Sites)+index]
}

// refuses says whether the running plan's normal groups do not cover a transfer.
func (r *Running) refuses(transfer int) bool {
	return r.transfer(transfer).Refused != "" || !r.Plan.NormalCovers(len(r.Grid.Sites)+transfer)
}
