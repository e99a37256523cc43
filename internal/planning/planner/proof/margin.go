package proof

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

// setting is a link with its two relays on given places in their ladders, at an anchor.
type setting struct {
	link
	primaryGroup, backupGroup, anchor int
}

// graded is one of a backup's shots against one need of its primary's.
type graded struct {
	need   grading.Need
	backup *protection.Element
	// shot counts the backup's trips before this one, and belowA is the current below which it meets the need.
	shot   int
	belowA float64
}

// tightest grades every shot of a backup against every shot of its primary, since neither knows
// the other's count. It looks as far as enoughA.
func (p *Proof) tightest(at setting, enoughA float64) graded {
	primary, backup := at.Primary.Shots(p.group(at.Primary, at.primaryGroup), at.Against), p.group(at.backup, at.backupGroup)
	worst, shots := graded{belowA: math.Inf(1)}, at.backup.Shots(backup, at.Kind)
	for _, need := range p.Needs(at.backup, at.Link, primary, at.anchor, p.blindS(at.Primary)) {
		for shot, e := range shots {
			if at.Saved && shot < min(backup.FastShots(), len(shots)-1) || shot > backup.FastShots() {
				continue
			}
			if belowA := need.HoldsBelow(e, enoughA); belowA < worst.belowA {
				worst = graded{need, e, shot, belowA}
			}
		}
	}
	return worst
}

// holdsBelow is the through current below which the margin holds, looking as far as enoughA.
func (p *Proof) holdsBelow(at setting, enoughA float64) float64 {
	return p.tightest(at, enoughA).belowA
}

func (p *Proof) holds(at setting) bool {
	throughA := at.Through.At[at.anchor]
	return p.holdsBelow(at, throughA) > throughA
}
