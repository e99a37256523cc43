package main

import (
	"fmt"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/bench/where"
	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// promised is P4's limit, within which a status must be saved to count.
const promised = 500 * time.Millisecond

// result is what one run gave.
type result struct {
	Seed   uint64
	Grid   int
	Series map[pool.Name]pool.Series
	// Floors has the same series for an ideal protocol.
	Floors floors
	// Broken has each promise that was, with its first breach.
	Broken  []string
	Seconds float64
	Size    report.Size
	// Saved counts the statuses that were acknowledged in time, and not merged into later ones.
	Saved, Epochs, Moves, Elections, Fallbacks int
	// Usage is by kind of process.
	Usage            launch.Usage
	RelayBytesPerDay float64

	bursts where.Run
}

// read checks a run's folder with this checkout's checker, whichever program played it.
func (r *result) read(l line, dir string, rival bool) error {
	outages, saved, err := skim(dir)
	if err != nil {
		return err
	}
	tally := pool.NewTally(outages)
	tally.CalmFrom = l.calmFrom
	verdict, err := check.Dir(dir, check.Options{Samples: func(s check.Sample) {
		tally.Add(s)
		r.bursts.Add(s)
	}})
	if err != nil {
		return err
	}
	if rival {
		// These two are shown by agents' signatures and records of their disks, which etcd does not give.
		verdict.Promises.P2, verdict.Promises.P3 = report.Verdict{}, report.Verdict{}
	}
	for _, f := range verdict.Findings() {
		if f.Violations > 0 {
			r.Broken = append(r.Broken, fmt.Sprintf("%s %v", f.Name, f.Examples[0]))
		}
	}
	r.Series, r.Saved, r.Seconds, r.Size = tally.Series, saved, verdict.DurationS, verdict.Size
	r.Epochs, r.Elections, r.RelayBytesPerDay = verdict.Activity.Epochs, verdict.Activity.Elections, verdict.Cost.BytesPerRelayPerDay
	r.Moves, r.Fallbacks = verdict.GroupChanges.System, verdict.GroupChanges.Fallbacks
	return nil
}

// readUsage takes in what a run's real processes used.
func (r *result) readUsage(dir string) error {
	var usage struct {
		Version int          `json:"version"`
		Kinds   launch.Usage `json:"kinds"`
	}
	err := files.ReadJSON(filepath.Join(dir, history.UsageFile), &usage)
	r.Usage = usage.Kinds
	return err
}

// skim reads from a history what the checker does not tell: when each zone had lost its leader, and how many statuses were saved.
func skim(dir string) (outages map[int][]pool.Outage, saved int, err error) {
	header, err := history.ReadHeader(dir)
	if err != nil {
		return nil, 0, err
	}
	outages = map[int][]pool.Outage{}
	var mutex sync.Mutex
	var readers errgroup.Group
	for part := range header.Parts {
		readers.Go(func() error {
			s := newSkimmer(header.Duration)
			err := history.Read(history.StreamFile(dir, part), s.take)
			mutex.Lock()
			defer mutex.Unlock()
			saved += s.saved
			for zone, own := range s.outages {
				outages[zone] = own
			}
			return err
		})
	}
	err = readers.Wait()
	return outages, saved, err
}

// skimmer follows one stream.
type skimmer struct {
	zero, length time.Duration
	leaders      map[int]node.ID
	outages      map[int][]pool.Outage
	sites        map[node.ID]*reporting
	saved        int
}

// reporting has when a site took in each status that is not yet saved, and the newest that each of its zones has saved.
type reporting struct {
	taken map[uint64]time.Duration
	zones map[int]uint64
}

func newSkimmer(length time.Duration) *skimmer {
	return &skimmer{zero: node.Never, length: length, leaders: map[int]node.ID{}, outages: map[int][]pool.Outage{}, sites: map[node.ID]*reporting{}}
}

func (s *skimmer) take(r *history.Record) error {
	switch zone := r.Node.Zone(); r.Kind {
	case history.Begin:
		s.zero = r.At
	case history.Down, history.Pause:
		if r.Node == s.leaders[zone] {
			s.outages[zone] = append(s.outages[zone], pool.Outage{From: r.At - s.zero, To: node.Never})
		}
	case history.Elected:
		s.leaders[zone] = r.Node
		for i, o := range s.outages[zone] {
			s.outages[zone][i].To = min(o.To, r.At-s.zero)
		}
	case history.Reported:
		if s.sites[r.Node] == nil {
			s.sites[r.Node] = &reporting{taken: map[uint64]time.Duration{}, zones: map[int]uint64{}}
		}
		if r.At >= s.zero && r.At-s.zero < s.length {
			s.sites[r.Node].taken[r.Seq] = r.At
		}
	case history.Saved:
		s.save(s.sites[r.Node], r)
	default:
	}
	return nil
}

// save counts a status once it is the oldest of those that the site's zones have last acknowledged.
func (s *skimmer) save(site *reporting, r *history.Record) {
	site.zones[r.Zone] = r.Seq
	least := r.Seq
	for _, seq := range site.zones {
		least = min(least, seq)
	}
	if at, open := site.taken[least]; open && r.At-at <= promised {
		s.saved++
	}
	delete(site.taken, least)
}

// runs gives one series of each result.
func runs(results []*result, name pool.Name) (each []pool.Series) {
	for _, r := range results {
		each = append(each, r.Series[name])
	}
	return each
}

func pooled(results []*result, name pool.Name) (all pool.Series) {
	for _, series := range runs(results, name) {
		all = append(all, series...)
	}
	return all
}

// moves counts the samples of relays that had to move, blocked or not.
func moves(results []*result) int { return pooled(results, pool.WithBlocked(check.Switching)).Count() }

func total(results []*result, of func(*result) float64) (sum float64) {
	for _, r := range results {
		sum += of(r)
	}
	return sum
}

func mean(results []*result, of func(*result) float64) float64 {
	return total(results, of) / float64(len(results))
}

// cores is what the processes of some kinds took.
func cores(kinds ...string) func(*result) float64 {
	return func(r *result) (sum float64) {
		for _, kind := range kinds {
			sum += r.Usage[kind].Cores
		}
		return sum
	}
}

var nodeCores, testBedCores = cores("agent", "relay", "site", "packed"), cores("grid")
