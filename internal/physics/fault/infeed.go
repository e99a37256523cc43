package fault

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Infeed gives what a site's own protection measures.
func (r *Result) Infeed(site int) protection.Infeed {
	s := r.solver
	return r.infeed(&s.plants[grid.Local(s.part.Sites, site)], r.Site(site), s.part.Grid.Sites[site].RatedA())
}

// IslandInfeed gives what the protection of an island's battery measures. Its phase current is
// the inverter's, without that of the grounding bank.
func (r *Result) IslandInfeed(island int) protection.Infeed {
	s := r.solver
	amps, ratedA := r.Island(island), s.part.Grid.Islands[island].RatedA()
	in := r.infeed(&s.formers[grid.Local(s.part.Islands, island)].injector, amps, ratedA)
	zero := (amps[0] + amps[1] + amps[2]) / 3
	in.Phase = largest([3]complex128{amps[0] - zero, amps[1] - zero, amps[2] - zero}) / ratedA
	return in
}

func (r *Result) infeed(in *injector, amps [3]complex128, ratedA float64) protection.Infeed {
	v := [3]complex128{r.volts(in.rows[0]), r.volts(in.rows[1]), r.volts(in.rows[2])}
	lowest := protection.Magnitude(v[0] - v[1])
	if len(in.nodes) == 3 {
		lowest = math.Inf(1)
		for phase := range v {
			lowest = min(lowest, 3*protection.Magnitude(v[phase]), math.Sqrt(3)*protection.Magnitude(v[phase]-v[(phase+1)%3]))
		}
	}
	return protection.Infeed{
		Phase: largest(amps) / ratedA, Residual: protection.Magnitude(amps[0]+amps[1]+amps[2]) / ratedA, Voltage: lowest * in.perVolt,
	}
}

// OnGrid says whether closed lines join a site to a source, or to the battery of a formed island.
func (s *Solver) OnGrid(site int) bool {
	g := s.part.Grid
	if s.fed == nil {
		roots := make([]int, 0, len(s.sources))
		for _, source := range s.part.Sources {
			roots = append(roots, g.Sources[source].Bus)
		}
		for i, island := range s.part.Islands {
			if s.formed[i] {
				roots = append(roots, g.Islands[island].Bus)
			}
		}
		s.fed = s.part.Reached(roots, func(i int) bool { return s.connected[i] == ends{true, true} })
	}
	return s.fed[grid.Local(s.part.Buses, g.Sites[site].Bus)]
}
