package fixed

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Score is what some settings do, over the planner's own faults.
type Score struct {
	// Missed estimates the share of faults that are not cleared in time, added up over the topologies.
	Missed float64
	// MeanS is the mean operate time in normal running.
	MeanS float64
}

// CostS ranks scores. Misses come first, but they are estimates: one in a million is not worth more than 0.1 ms.
func (s Score) CostS() float64 {
	const missS = 100
	return s.MeanS + missS*s.Missed
}

// faultShares are those of faults between phases and to ground.
var faultShares = [2]float64{0.3, 0.7}

// tally adds up lines: km in normal running with their km-seconds, and km missed in any topology.
type tally struct{ km, kmS, missedKm float64 }

func (t *tally) add(other tally) {
	t.km, t.kmS, t.missedKm = t.km+other.km, t.kmS+other.kmS, t.missedKm+other.missedKm
}

func (t *tally) score() Score {
	km := max(t.km, 1e-9)
	return Score{Missed: t.missedKm / km, MeanS: t.kmS / km}
}

// Score measures any settings. It says nothing of their safety.
func (p *Problem) Score(settings []protection.Settings) Score {
	var sum tally
	for _, t := range p.Topologies {
		of := func(post *bounds.Post) *protection.Settings { return &settings[t.unit(post).Relay()] }
		rests := func(post *bounds.Post) bool { return !trips(post.Unit, of(post)) }
		for _, relay := range t.Posts {
			if relay.Parent == nil {
				sum.add(t.unguarded(relay, rests))
			}
			if !rests(relay) {
				eachSpan(relay, relay, rests, func(post *bounds.Post, span *bounds.Span, covered bool) {
					if covered {
						sum.add(t.clearing(relay.Unit, of(relay), post, span))
					}
				})
			}
		}
	}
	return sum.score()
}

func lengthKm(post *bounds.Post) (km float64) {
	for _, sample := range post.Samples {
		km += sample.Weight
	}
	return km
}

// unguarded tallies the lines from a post on that no relay covers, if none before it trips.
func (t *Topology) unguarded(post *bounds.Post, rests func(*bounds.Post) bool) (sum tally) {
	if !rests(post) {
		return sum
	}
	if t.BySource == nil || !t.BySource(post) {
		sum.missedKm = lengthKm(post)
	}
	for _, child := range post.Children {
		sum.add(t.unguarded(child, rests))
	}
	return sum
}

// clearing tallies a post's lines, which a unit covers.
func (t *Topology) clearing(u study.Unit, s *protection.Settings, post *bounds.Post, span *bounds.Span) tally {
	limits, km := &t.Part.Grid.Limits, lengthKm(post)
	phase, ground := u.Element(s, study.Phase), u.Element(s, study.Ground)
	sum := tally{missedKm: km * missedShare(phase, ground, span.Cover.Weakest, limits.PrimaryS)}
	if t.Normal {
		sum.km = km
		for _, sample := range post.Samples {
			sum.kmS += sample.Weight * min(limits.BackupS, phase.Time(sample.Amps[study.Phase]), ground.Time(sample.Amps[study.Ground]))
		}
	}
	return sum
}

// missedShare estimates that from the weakest faults. Their currents are bounds, which few real faults come near, so a
// small shortfall counts for nothing, and the next for little.
func missedShare(phase, ground *protection.Element, weakest []study.Weak, limitS float64) (share float64) {
	// Real faults give this much more than their bound. With 1.2, the true grid shows misses.
	const realShare = 1.15
	var fromA, worst [2]float64
	for kind, e := range [...]*protection.Element{phase, ground} {
		fromA[kind] = grading.Threshold(new(e.Slowest()), limitS+grading.ToleranceS, 1)
	}
	for _, weak := range weakest {
		seen := math.Max(weak.Amps[study.Phase]/fromA[study.Phase], weak.Amps[study.Ground]/fromA[study.Ground])
		worst[kindOf(&weak)] = max(worst[kindOf(&weak)], 1-realShare*seen)
	}
	for kind, short := range worst {
		share += faultShares[kind] * short * short * short
	}
	return share
}

func kindOf(weak *study.Weak) study.Kind {
	if weak.Fault.Type.Grounded() {
		return study.Ground
	}
	return study.Phase
}
