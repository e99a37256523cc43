// Package search looks for broken promises. Each seed stands for a small random scenario,
// which is simulated and checked in memory.
package search

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/sim"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// ScenarioFile is where a replay puts the seed's scenario.
const ScenarioFile = "scenario.toml"

// mostMessages is several times what the busiest seed needs.
//
// A seed fails if a promise or an invariant breaks, a zone does not converge, a node crashes or spins, or the nodes send a
// million datagrams.
//
//reference:testbed Judging a seed
const mostMessages = 1_000_000

// Search plays seeds, from any number of goroutines. The zero Search is ready.
//
// The search forges nothing, holds no inverter's write past its bound, and forms no island behind a tie that has closed. Only
// one operator orders modes. Those cases have tests in `internal/protocol`.
//
//reference:testbed What a seed draws
type Search struct {
	// Procedure, if set, is carried out in each scenario.
	Procedure scenario.Procedure
	pool      [poolSize]utility
}

// utility is a grid of the pool, planned when a seed first needs it.
type utility struct {
	once sync.Once
	grid *grid.Grid
	plan *plan.Plan
	// prepared has the plan that a rollout goes on to.
	prepared scenario.Operation
	err      error
}

// Scenario returns the scenario file that a seed stands for.
func (s *Search) Scenario(seed uint64) string {
	if s.Procedure != "" {
		return Operating(s.Procedure, seed)
	}
	_, planned, _ := s.parse(Scenario(seed, nil)) // playing it gives the error
	return Scenario(seed, planned.plan)
}

// Play simulates one seed.
func (s *Search) Play(ctx context.Context, seed uint64) (*report.Report, error) {
	return s.Try(ctx, s.Scenario(seed))
}

// Try simulates a scenario as it would a seed's. All that one Search is given must take their grids from one pool.
func (s *Search) Try(ctx context.Context, text string) (*report.Report, error) {
	return s.play(ctx, text, sim.Options{Quick: true})
}

// Digest is Try, and also returns a digest of all that the nodes put out.
func (s *Search) Digest(ctx context.Context, text string) ([]byte, *report.Report, error) {
	var lock sync.Mutex
	stations := map[int]hash.Hash{} // they run side by side, so each has its own
	r, err := s.play(ctx, text, sim.Options{Quick: true, Trace: func(i int) io.Writer {
		lock.Lock()
		defer lock.Unlock()
		stations[i] = sha256.New()
		return stations[i]
	}})
	all := sha256.New()
	for i := range len(stations) {
		all.Write(stations[i].Sum(nil))
	}
	return all.Sum(nil), r, err
}

// Replay is Try into a directory, with real signatures. They change nothing else.
func (s *Search) Replay(ctx context.Context, text, dir string) (*report.Report, error) {
	if err := files.Replace(filepath.Join(dir, ScenarioFile), []byte(text), files.Public); err != nil {
		return nil, err
	}
	return s.play(ctx, text, sim.Options{Dir: dir})
}

// parse reads a scenario, and plans its grid if no other seed has.
func (s *Search) parse(text string) (*scenario.Scenario, *utility, error) {
	drawn, err := scenario.Parse(ScenarioFile, text)
	if err != nil {
		return nil, new(utility), err
	}
	u := &s.pool[drawn.Grid.Seed%poolSize]
	u.once.Do(func() {
		u.grid, u.plan, u.err = drawn.Build()
		u.prepared = drawn.Operation
	})
	drawn.Operation.Next, drawn.Operation.Route = u.prepared.Next, u.prepared.Route
	return drawn, u, u.err
}

func (s *Search) play(ctx context.Context, text string, options sim.Options) (*report.Report, error) {
	drawn, u, err := s.parse(text)
	if err != nil {
		return nil, err
	}
	options.Sluggishness = oneOf(timeline.Dice(drawn.Seed).For(3).Rand(), 0, 0, 100*time.Microsecond, 2*time.Millisecond)
	options.MostMessages, options.Leases, options.Shuffle = mostMessages, true, shuffleOf(drawn.Seed)
	options.SlowRelays = drawn.Grid.SwitchTime > slowSwitch
	r, err := sim.Play(ctx, timeline.New(drawn, u.grid, u.plan), options)
	if err == nil && r.Convergence.Checked+r.Convergence.Undecided != r.Size.Zones {
		c := &r.Convergence
		c.Held, c.Violations = false, c.Violations+1
		c.Examples = append(c.Examples, report.Violation{AtS: r.DurationS, Zone: "the utility", What: fmt.Sprintf("only %d of %d zones had healed", c.Checked, r.Size.Zones)})
	}
	return r, err
}
