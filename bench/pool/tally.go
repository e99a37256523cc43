package pool

import (
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

// Name names a series: one of the checker's measures, less its blocked samples, or one of those below.
type Name string

// A whole feeder's time is in two parts: until its first relay has moved, and from then on.
const (
	FirstWave  Name = "first wave"
	LaterWaves Name = "later waves"
)

// WithBlocked names all of a measure's samples.
func WithBlocked(of check.Measure) Name { return Name(of) + " with blocked" }

// Met names those that were open at some time between a leader's death and the next election.
func Met(of check.Measure) Name { return Name(of) + " met" }

// Afterwards names all that began once a surge should have passed.
func Afterwards(of check.Measure) Name { return Name(of) + " afterwards" }

// Outage is a time for which a zone had no leader.
type Outage struct{ From, To time.Duration }

// Tally sorts one run's samples into series. It is safe for concurrent use.
type Tally struct {
	// Outages are by zone.
	Outages map[int][]Outage
	Series  map[Name]Series
	// CalmFrom, if set, is when Afterwards begins.
	CalmFrom time.Duration

	mutex sync.Mutex
	// first has the earliest move of each change that is under way.
	first map[change]time.Duration
}

type change struct {
	zone int
	at   time.Duration
}

// NewTally returns an empty tally.
func NewTally(outages map[int][]Outage) *Tally {
	return &Tally{Outages: outages, Series: map[Name]Series{}, first: map[change]time.Duration{}}
}

// Add takes a sample. A feeder's comes after that of its first relay.
func (t *Tally) Add(s check.Sample) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	add := func(name Name, took time.Duration) {
		series := t.Series[name]
		series.add(s.At, took, s.Unfinished)
		t.Series[name] = series
	}
	add(WithBlocked(s.Of), s.Took)
	if t.CalmFrom > 0 && s.At >= t.CalmFrom {
		add(Afterwards(s.Of), s.Took)
	}
	first, begun := t.first[change{s.Zone, s.At}]
	switch {
	case s.Of == check.Switching && (!begun || s.Took < first):
		t.first[change{s.Zone, s.At}] = s.Took
	case s.Of == check.Feeder:
		add(FirstWave, first)
		add(LaterWaves, s.Took-first)
	}
	if s.Blocked {
		return
	}
	add(Name(s.Of), s.Took)
	if slices.ContainsFunc(t.Outages[s.Zone], func(o Outage) bool { return s.At <= o.To && s.At+s.Took >= o.From }) {
		add(Met(s.Of), s.Took)
	}
}
