package planner

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Explaining a refusal solves its part again and again. These limits on that are counted in work, so that the answer is the same on any machine.
const (
	surveyWork     = 10 * fault.WorkSecond
	attainableWork = 15 * fault.WorkSecond
	remedyWork     = 35 * fault.WorkSecond
)

// affordable is how often a part like a study's can be bounded and given settings, with so much work.
//
// Each search for a remedy stops after a fixed amount of work, so the answer is the same on any machine. Together they take at most about a
// minute of processor time. A large network gets fewer tries, and its lines' reach in coarser steps or not at all.
//
//reference:planning Refusals
func affordable(s *study.Study, work fault.Work) int { return int(work / workOf(s)) }

func workOf(s *study.Study) fault.Work {
	const needWork = fault.WorkSecond / 4000
	each := s.Work + needWork
	for _, duties := range s.Duties {
		for i := range duties {
			each += needWork * fault.Work(len(duties[i].Links)+len(duties[i].Rides))
		}
	}
	return each
}

// Progress is told what the planner is doing, from several goroutines at once. It may be nil.
type Progress func(doing string)

func (p Progress) say(format string, args ...any) {
	if p != nil {
		p(fmt.Sprintf(format, args...))
	}
}
