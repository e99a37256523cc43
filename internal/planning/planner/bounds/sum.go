package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// sum is a bound under construction: what each of the part's sites adds at each level.
type sum struct {
	base  float64
	sites [][study.Levels]float64
	// sitesA is the part of base that stands for sites with no terms.
	sitesA float64
	// fickle is that of study.Duty.
	fickle bool
}

func (t *topology) newSum(base float64) *sum {
	return &sum{base: base, sites: make([][study.Levels]float64, len(t.Part.Sites))}
}

// most is the sum with every site at nameplate.
func (s *sum) most() float64 {
	amps := s.base
	for i := range s.sites {
		amps += s.sites[i][study.Levels-1]
	}
	return amps
}

// bound rounds up a sum for a section's relay. Sites that its zone cannot rely on count at nameplate,
// as all do under a transfer. So does one that adds under an amp, which is not worth evaluating.
//
// A site counts at full size if it has `control = "nameplate"` or is on another busbar. Every site does while a transfer of the
// relay's own feeder is permitted.
//
//reference:planning How currents are bounded
func (t *topology) bound(section int, s *sum) *study.Bound {
	var terms []plan.Term
	base := s.base
	for i, amps := range s.sites {
		top := amps[study.Levels-1]
		if top < 1 || t.transfer != study.Normal || t.site(i).Control == grid.Nameplate || !slices.Contains(t.Zones[i], t.relay(section).Feeder) {
			base += top
			continue
		}
		term := plan.Term{Site: i, Amps: make([]int32, study.Levels)}
		for level := range amps {
			term.Amps[level] = int32(math.Ceil(min(amps[level], mostA)))
		}
		terms = append(terms, term)
	}
	const noise = 1e-3 // the solver's leakage to ground
	return t.NewBound(int32(math.Ceil(min(base, mostA)-noise)), terms)
}

// mostA is above any setting, and keeps a bound behind an ideal source within its integer.
const mostA = 1e8

func (s *sum) add(other *sum) {
	s.base, s.sitesA = s.base+other.base, s.sitesA+other.sitesA
	for i := range s.sites {
		for level := range s.sites[i] {
			s.sites[i][level] += other.sites[i][level]
		}
	}
}

// merge returns a sum that is never below any of them. One with a lower base raises the
// terms only by what its shortfall does not cover.
func merge(sums []*sum) *sum {
	slices.SortStableFunc(sums, func(a, b *sum) int { return int(math.Round(b.base*1e3) - math.Round(a.base*1e3)) })
	merged := sums[0]
	for _, s := range sums[1:] {
		var over float64
		for i := range s.sites {
			var most float64
			for level, amps := range s.sites[i] {
				most = max(most, amps-merged.sites[i][level])
			}
			over += most
		}
		if over <= max(0, merged.base-s.base) {
			continue
		}
		share := 1 - max(0, merged.base-s.base)/over
		for i := range s.sites {
			before := 0.0
			for level, amps := range s.sites[i] {
				at := &merged.sites[i][level]
				*at = max(before, *at+share*max(0, amps-*at))
				before = *at
			}
		}
	}
	return merged
}

// addSites counts some sites in the base, whatever their caps.
func (s *sum) addSites(amps float64) { s.base, s.sitesA = s.base+amps, s.sitesA+amps }

// atLeast returns a copy that is no lower than some amps before its sites are added.
func (s *sum) atLeast(amps float64) *sum {
	return &sum{base: max(s.base, amps+s.sitesA), sites: slices.Clone(s.sites), sitesA: s.sitesA}
}
