package fault

// Work counts what a solver has done, so that a search can stop at the same point on any machine.
type Work int64

// What each step counts, with a caller's usual use of its result. One core does about a WorkSecond in a second.
const (
	gainWork   Work = 1
	faultWork       = 40 * gainWork
	rowWork         = 6 * gainWork
	WorkSecond      = 12_000_000 * gainWork
)

// Work is all that the solver has done.
func (s *Solver) Work() Work { return s.work }
