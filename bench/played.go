package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// take is play for a run that several machines have played.
func (b *bench) take(l line, r *result) error {
	header, err := history.ReadHeader(b.played)
	if err != nil {
		return err
	}
	r.Seed, l.length = uint64(header.Seed), header.Duration
	t, err := b.playedTimeline(l, r.Seed)
	if err != nil {
		return err
	}
	if err := r.read(l, b.played, false); err != nil {
		return err
	}
	r.Floors = l.floors(t, &b.machine)
	if err := r.readUsage(b.played); err != nil {
		return err
	}
	return b.explain(l, ours, r, b.played, b.played)
}

// playedTimeline draws a line's events on the grid that was played.
func (b *bench) playedTimeline(l line, seed uint64) (*timeline.Timeline, error) {
	file := filepath.Join(b.keep, "played.toml")
	if err := os.WriteFile(file, []byte(l.scenario(seed, 0, "")), 0o600); err != nil {
		return nil, err
	}
	s, err := scenario.Load(file)
	if err != nil {
		return nil, err
	}
	g, err := grid.ReadFile(filepath.Join(b.played, history.GridFile))
	if err != nil {
		return nil, err
	}
	p, err := plan.Load(filepath.Join(b.played, history.PlanFile))
	if err != nil {
		return nil, err
	}
	return timeline.New(s, g, p), nil
}

// explain shows where a run's time went. Without -where, only a run that was played elsewhere is shown, and with no profile.
func (b *bench) explain(l line, system string, r *result, dir, profiles string) error {
	if !b.where && b.played == "" {
		return nil
	}
	if !b.where || b.sim {
		profiles = ""
	}
	fmt.Printf("\n## %s on %s, seed %d: %s\n", l.name, system, r.Seed, l.progress(r))
	return r.bursts.Print(os.Stdout, dir, profiles)
}
