package docr

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// toleranceS is the gap below which a solution counts as optimal.
const toleranceS = 1e-7

// search is a depth-first branch and bound over plugs.
//
// If each relay is a primary only at its own current, that bound is the answer. Otherwise plugs conflict, and branch and bound
// settles them. On large systems, patches of 12 relays are first solved exactly.
//
//reference:optimise Method
type search struct {
	*floors
	best Solution
	// openS is the least bound among subproblems that were left for lack of time.
	openS     float64
	nodesLeft int
}

// Solve returns the optimum with its proof or, if ctx ends first, the best settings found with the gap.
func Solve(ctx context.Context, p *Problem) (Solution, error) {
	if err := p.validate(); err != nil {
		return Solution{}, err
	}
	s := &search{floors: newFloors(p), best: Solution{TotalS: math.Inf(1)}, openS: math.Inf(1)}
	all := make([]int, len(p.Relays))
	for relay := range all {
		all[relay] = relay
		if _, time := s.quickest(relay, s.own[relay]); math.IsInf(time, 1) {
			return Solution{}, fmt.Errorf("%w: relay %s does not pick up on its least current with any plug", ErrInfeasible, p.Relays[relay].Name)
		}
	}
	if stuck := s.raise(ctx, all...); stuck >= 0 {
		return Solution{}, fmt.Errorf("%w: relay %s would need a multiplier above %g with every plug", ErrInfeasible, p.Relays[stuck].Name, p.MaxTMS)
	}
	s.trail = []change{}
	if s.run(ctx, glanceNodes); !math.IsInf(s.openS, 1) {
		s.improve(ctx)
		s.run(ctx, math.MaxInt)
	}

	switch {
	case s.best.Settings != nil:
		s.best.BoundS = min(s.openS, s.best.TotalS)
		s.best.Gap = 1 - s.best.BoundS/s.best.TotalS
		s.best.Optimal = s.best.Gap == 0
		return s.best, nil
	case math.IsInf(s.openS, 1):
		return Solution{}, fmt.Errorf("%w: every choice of plugs needs a multiplier above %g", ErrInfeasible, p.MaxTMS)
	}
	return Solution{}, errors.Join(errors.New("time ran out before any settings were found"), ctx.Err())
}

// run explores up to a number of subproblems, and leaves the floors as it found them.
func (s *search) run(ctx context.Context, nodes int) {
	mark := len(s.trail)
	s.openS, s.nodesLeft = math.Inf(1), nodes
	s.explore(ctx)
	s.undo(mark)
}

// fix rules out all but one of a relay's plugs.
func (s *search) fix(relay, plug int) {
	for other := range s.PlugsA {
		if other != plug {
			s.set(relay, other, math.Inf(1))
		}
	}
}

// explore searches every choice of the plugs that remain.
func (s *search) explore(ctx context.Context) {
	for {
		s.best.Nodes++
		boundS := s.total()
		if boundS >= s.best.TotalS-toleranceS {
			return
		}
		if s.nodesLeft--; s.nodesLeft < 0 || ctx.Err() != nil {
			s.openS = min(s.openS, boundS)
			return
		}
		relay := s.worstConflict()
		if relay < 0 {
			s.keep(boundS)
			return
		}
		// Either the relay takes its cheapest plug or it does not.
		cheapest, _ := s.quickest(relay, s.own[relay])
		mark := len(s.trail)
		if s.fix(relay, cheapest); s.raise(ctx, relay) < 0 {
			s.explore(ctx)
		}
		s.undo(mark)
		s.set(relay, cheapest, math.Inf(1))
		if s.raise(ctx, relay) >= 0 {
			return
		}
	}
}

// worstConflict returns the primary that most eats a margin when every relay takes its cheapest plug, or -1.
func (s *search) worstConflict() (relay int) {
	plugs := make([]int, len(s.Relays))
	for i, unit := range s.own {
		plugs[i], _ = s.quickest(i, unit)
	}
	time := func(relay int, unit []float64) float64 { return s.of(relay)[plugs[relay]] * unit[plugs[relay]] }
	relay, worstS := -1, 2*roundingS
	for i, pair := range s.Pairs {
		if shortS := time(pair.Primary, s.primary[i]) + s.MarginS - time(pair.Backup, s.backup[i]); shortS > worstS {
			relay, worstS = pair.Primary, shortS
		}
	}
	return relay
}

func (s *search) keep(totalS float64) {
	s.best.TotalS, s.best.Settings = totalS, make([]Setting, len(s.Relays))
	for i, relay := range s.Relays {
		plug, time := s.quickest(i, s.own[i])
		s.best.Settings[i] = Setting{Relay: relay.Name, PlugA: s.PlugsA[plug], TMS: s.of(i)[plug], TimeS: time}
	}
}
