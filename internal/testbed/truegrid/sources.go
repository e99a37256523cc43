package truegrid

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// restartTime is the least for which a machine stays off once it has stopped. It is short, so that
// a run sees it return.
const restartTime = 5 * time.Second

// guard is a source's own protection.
type guard struct {
	// tripAt is when it will stop the source, or 0.
	tripAt  time.Duration
	stopped bool
}

// watch stops a source after so long, unless it is told meanwhile that there is no cause.
func (g *Grid) watch(own *guard, seconds float64, stop func()) {
	if math.IsInf(seconds, 1) {
		own.tripAt = 0
		return
	}
	at := g.now + time.Duration(seconds*float64(time.Second))
	if own.tripAt != 0 && own.tripAt <= at {
		return
	}
	own.tripAt = at
	g.timers.Add(at, func() {
		if own.tripAt == at {
			own.tripAt, own.stopped, g.stale = 0, true, true
			stop()
			if f := g.faults.burning; f != nil {
				g.isolate(f, "its last source stopped")
			}
		}
	})
}

// guardSources shows a solution to the machines, and to the batteries that form islands.
func (g *Grid) guardSources(solution *fault.Result) {
	model := g.part.Grid
	for _, s := range g.machines {
		seconds, trips := math.Inf(1), &model.Sites[s.inGrid].Trips
		if s.giving.Connected && g.faults.burning != nil {
			seconds = trips.Time(solution.Infeed(s.inGrid))
		}
		if s.giving.Connected && !g.solver.OnGrid(s.inGrid) {
			seconds = min(seconds, trips.RunOnS())
		}
		g.watch(&s.guard, seconds, func() {
			g.change(s, s.offered(), g.now)
			g.restartLater(s)
		})
	}
	for _, t := range g.switches {
		seconds := math.Inf(1)
		if t.forms() && g.faults.burning != nil {
			seconds = model.Islands[t.site.inGrid].Trips.Time(solution.IslandInfeed(t.site.inGrid))
		}
		g.watch(&t.guard, seconds, g.arrange)
	}
}

// restartLater brings a machine back some time after the grid. The return of the voltage alone does not.
func (g *Grid) restartLater(s *site) {
	g.timers.Add(g.now+restartTime, func() {
		if !g.calm() || !g.solver.OnGrid(s.inGrid) {
			g.restartLater(s)
			return
		}
		s.stopped = false
		g.change(s, s.offered(), g.now)
	})
}

// isolate ends a fault that has no source left. A machine that is cut off with the fault feeds it
// until a breaker between them opens, or its own protection stops it.
func (g *Grid) isolate(f *burningFault, how string) {
	g.setState()
	model, line := g.part.Grid, &g.part.Grid.Lines[f.Line]
	// A relay's own line stays with the fault when its breaker opens.
	ends := []int{line.From, line.To}
	for _, r := range g.tripped {
		if model.Relays[r.index].Line == f.Line {
			_, beyond := model.Ends(r.index)
			ends = []int{beyond}
		}
	}
	joined := g.reached(ends)
	at := func(bus int) bool { return joined[grid.Local(g.part.Buses, bus)] }
	for _, bus := range g.roots() {
		if at(bus) {
			return
		}
	}
	for _, s := range g.machines {
		if s.giving.Connected && at(model.Sites[s.inGrid].Bus) {
			return
		}
	}
	g.clear(how)
}

// roots lists the buses of the sources, and of the batteries that form islands.
func (g *Grid) roots() (buses []int) {
	for _, source := range g.part.Sources {
		buses = append(buses, g.part.Grid.Sources[source].Bus)
	}
	for _, island := range g.state.Islands {
		buses = append(buses, g.part.Grid.Islands[island].Bus)
	}
	return buses
}

// reached says which of the part's buses are joined to some buses, as the switches and breakers stand.
func (g *Grid) reached(buses []int) []bool {
	model, open := g.part.Grid, map[int]bool{}
	for _, line := range g.state.Opened {
		open[line] = true
	}
	for _, relay := range g.state.Tripped {
		open[model.Relays[relay].Line] = true
	}
	return g.part.Reached(buses, func(i int) bool {
		line := g.part.Lines[i]
		return !open[line] && model.InService(line, g.state.Transfers) && !model.IsBoundary(line, g.state.Islands)
	})
}
