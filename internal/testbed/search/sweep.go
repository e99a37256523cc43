package search

import (
	"cmp"
	"context"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// Sweep plays a range of seeds on all cores.
type Sweep struct {
	First, Count uint64
	// MostFailures ends the sweep early; 0 is no limit.
	MostFailures int
	Play         func(ctx context.Context, seed uint64) (*report.Report, error)
	// Progress, if set, is called after each seed, from one goroutine at a time.
	Progress func(*Tally)
}

const tallyVersion = 1

// Tally sums up a sweep.
type Tally struct {
	Version   int           `json:"version"`
	Seeds     int           `json:"seeds"`
	Simulated time.Duration `json:"simulated_ns"`
	// These show what the seeds put the system through.
	Changes      int      `json:"changes"`
	GroupChanges int      `json:"group_changes"`
	Fallbacks    int      `json:"fallbacks"`
	Elections    int      `json:"elections"`
	Injected     int      `json:"injected_failures"`
	Transfers    int      `json:"transfers"`
	Faults       int      `json:"faults"`
	DuringSwitch int      `json:"faults_during_switch"`
	MinMarginS   *float64 `json:"min_margin_s"`
	// Failures are in order of seed.
	Failures []Failure `json:"failures"`
}

// Save writes seeds.json.
func (t *Tally) Save(dir string) error {
	return files.Stream(filepath.Join(dir, "seeds.json"), files.Public, func(w io.Writer) error { return files.WriteIndented(w, t) })
}

// Failure is a seed that broke a promise, did not converge, or crashed a node.
type Failure struct {
	Seed uint64 `json:"seed"`
	What string `json:"what"`
}

// Run returns an error only if it is cancelled.
func (s *Sweep) Run(ctx context.Context) (*Tally, error) {
	tally := &Tally{Version: tallyVersion, Failures: []Failure{}}
	var lock sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	enough := func() bool {
		lock.Lock()
		defer lock.Unlock()
		return s.MostFailures > 0 && len(tally.Failures) >= s.MostFailures
	}
	for seed := s.First; seed-s.First < s.Count && ctx.Err() == nil && !enough(); seed++ {
		workers.Go(func() error {
			r, err := s.Play(ctx, seed)
			if ctx.Err() != nil {
				return nil
			}
			lock.Lock()
			defer lock.Unlock()
			if tally.add(seed, r, err); s.Progress != nil {
				s.Progress(tally)
			}
			return nil
		})
	}
	_ = workers.Wait() // no worker fails
	slices.SortFunc(tally.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return tally, ctx.Err()
}

func (t *Tally) add(seed uint64, r *report.Report, err error) {
	t.Seeds++
	if r != nil {
		err = cmp.Or(r.Broken(), err)
		t.Simulated += time.Duration(r.DurationS * float64(time.Second))
		t.Changes += r.Activity.Changes
		t.GroupChanges += r.GroupChanges.System
		t.Fallbacks += r.GroupChanges.Fallbacks
		t.Elections += r.Activity.Elections
		t.Injected += r.Activity.Failures
		t.Transfers += r.Activity.Transfers
		t.Faults += r.Faults.Count
		t.DuringSwitch += r.Faults.DuringSwitch
		if margin := r.Faults.MinMarginS; margin != nil && (t.MinMarginS == nil || *margin < *t.MinMarginS) {
			t.MinMarginS = new(*margin)
		}
	}
	if err != nil {
		t.Failures = append(t.Failures, Failure{seed, err.Error()})
	}
}
