package proof

import (
	"iter"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// setting is a link with its two relays on given places in their ladders, at an anchor.
type setting struct {
	link
	primaryGroup, backupGroup, anchor int
}

// upTo returns the setting with another through current at its anchor.
func (at setting) upTo(throughA float64) setting {
	at.Link = new(*at.Link)
	at.Through = &study.Bound{At: slices.Repeat([]float64{throughA}, at.anchor+1)}
	return at
}

// graded is one of a backup's shots against one need of its primary's.
type graded struct {
	need   grading.Need
	backup *protection.Element
	// shot counts the backup's trips before this one, and belowA is the current below which it meets the need.
	shot   int
	belowA float64
}

// gradings gives every shot of a backup against every shot of its primary, since neither knows the other's count.
//
// Margin. The backup at its fastest trails the primary at its slowest, by the rule for those devices, plus the primary's blind time
// and any slow breaker. That holds for every state in an envelope, and every two groups that the plan allows together.
//
//reference:planning The checks
func (p *Proof) gradings(at setting) iter.Seq[graded] {
	return func(yield func(graded) bool) {
		primary, backup := at.Primary.Shots(p.group(at.Primary, at.primaryGroup), at.Against), p.group(at.backup, at.backupGroup)
		shots := at.backup.Shots(backup, at.Kind)
		for _, need := range p.Needs(at.backup, at.Link, primary, at.anchor, p.blindS(at.Primary)) {
			for shot, e := range shots {
				if at.Saved && shot < min(backup.FastShots(), len(shots)-1) || shot > backup.FastShots() {
					continue
				}
				if !yield(graded{need: need, backup: e, shot: shot}) {
					return
				}
			}
		}
	}
}

// tightest is the grading that fails first at steady currents. It looks as far as enoughA.
func (p *Proof) tightest(at setting, enoughA float64) graded {
	worst := graded{belowA: math.Inf(1)}
	for g := range p.gradings(at) {
		if g.belowA = g.need.HoldsBelow(g.backup, enoughA); g.belowA < worst.belowA {
			worst = g
		}
	}
	return worst
}

// holdsBelow is the through current below which the margin holds, looking as far as enoughA.
func (p *Proof) holdsBelow(at setting, enoughA float64) float64 {
	return p.tightest(at, enoughA).belowA
}

func (p *Proof) holds(at setting) bool { return p.holdsSteady(at) && p.slips(at) == nil }

func (p *Proof) holdsSteady(at setting) bool {
	throughA := at.Through.At[at.anchor]
	return p.holdsBelow(at, throughA) > throughA
}
