package modes

import (
	"sync"
	"sync/atomic"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/crew"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Ahead solves the networks of a part's modes while its normal groups are still being chosen. They depend on no settings.
type Ahead struct {
	early   *part
	crew    *crew.Crew
	urgency int
	solving sync.WaitGroup
	ended   atomic.Bool
	running running
}

// Begin starts on a part's modes. Only a relay with room moves. The caller must call End.
func Begin(gridPart *grid.Part, room func(*grid.Relay) int, workers *crew.Crew) *Ahead {
	p, err := newPart(&study.Study{Part: gridPart}, nil)
	a := &Ahead{early: p, crew: workers}
	if err != nil {
		return a // Plan meets the same error
	}
	for r := range p.moves {
		p.moves[r] = room(p.relay(r)) > 0
	}
	a.urgency = effort(gridPart)
	homes := map[int]bool{}
	for _, c := range p.asked() {
		if c.kind == plan.Restoration {
			a.start(p.aways[c.index][false])
		}
		if !homes[c.feeder] {
			homes[c.feeder] = true
			a.start(p.homes[c.feeder])
		}
	}
	return a
}

// effort is a guess at how long a part's modes take. Each machine is solved both on and off, an island may
// have the part planned twice, and long lines need more tries.
func effort(part *grid.Part) int {
	times, km := 1+2*len(part.Islands), 0.0
	for _, site := range part.Sites {
		if part.Grid.Sites[site].Rotating() {
			times++
		}
	}
	for _, line := range part.Lines {
		km += part.Grid.Lines[line].LengthKm
	}
	return int(min(float64(times)*km, 1e6))
}

func (a *Ahead) start(solve func() (*bounds.Chain, error)) {
	a.solving.Go(func() {
		a.crew.Do(a.urgency, func() {
			if !a.ended.Load() {
				_, _ = solve() // which keeps its result
			}
		})
	})
}

// End drops what has not been started, and waits for the rest.
func (a *Ahead) End() {
	a.ended.Store(true)
	a.solving.Wait()
}

// Abandon cuts short what has been started, for a part that has no plan.
func (a *Ahead) Abandon() {
	if a.early != nil {
		a.early.unwanted.Store(true)
	}
}
