package proof

import (
	"fmt"
	"math"

	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

// slip is a way in which a link loses its margin as sites trip in mid-fault.
type slip struct {
	*grading.Slip
	need         grading.Need
	primaryGroup int
}

// slips looks for one, on a link that holds at steady currents. A primary's faster group can do worse than a slower one,
// if it counts on a stage that the step drops out. So each group that the table allows along with this one is tried too.
//
// Mid-fault. If any of the sites trip together, at any time in the fault, a relay still has the margin left when its primary trips.
// A backup's curve keeps its travel as the currents step, and a backstop or a stage runs on down to 97% of its pickup. The step is
// bounded with every site at nameplate.
//
//reference:planning The checks
func (p *Proof) slips(at setting) *slip {
	fastest := at.primaryGroup
	if p.leased {
		fastest = 0
	}
	for ; at.primaryGroup >= fastest; at.primaryGroup-- {
		for g := range p.gradings(at) {
			if s := g.need.Slips(g.backup); s != nil {
				return &slip{s, g.need, at.primaryGroup}
			}
		}
	}
	return nil
}

func (p *Proof) failStep(at setting, s *slip) {
	neededS := s.need.MarginS - s.need.MidFault.LeadS
	f := Failure{
		Relay: p.Name(at.backup), Group: at.backupGroup + 1, Primary: p.Name(at.Primary), PrimaryGroup: s.primaryGroup + 1,
		Transfer: at.transfer, State: p.state(at.transfer, at.anchor), MidFault: true,
		Fault:  fmt.Sprintf("one beyond %s in which sites trip, and step the current from %.0f A to %.0f A", p.Name(at.Primary), s.FromA, s.ToA),
		Advice: fmt.Sprintf("raise the multiplier of its %v curve; its stages and its backstop may stay", at.Kind),
	}
	f.Problem = fmt.Sprintf("can trip (%v) while %s, group %d, does not", at.Kind, f.Primary, f.PrimaryGroup)
	if !math.IsInf(s.ShortS, 1) && !math.IsNaN(s.ShortS) {
		f.MarginS = new(neededS - s.ShortS)
		f.Problem = fmt.Sprintf("can have %.3f s left (%v) when %s, group %d, trips, and needs %.3f s", *f.MarginS, at.Kind, f.Primary, f.PrimaryGroup, neededS)
	}
	if s.Held {
		f.Advice = fmt.Sprintf("raise the %.0f A from which that time runs by 3%%, since it drops out only so much lower", s.FromA)
	}
	p.Failures = append(p.Failures, f)
}
