package main

import (
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

// judge takes one zone's settle samples, by the definitions that epochrelay's checker uses.
type judge struct {
	sync.Mutex
	oracle  *assignment
	on      []plan.Group
	waiting [][]sample
	ended   []ended
}

// ended is a sample that has.
type ended struct {
	of       check.Measure
	from, to time.Time
}

// wholeFeeder is how many relays a change must move to be a feeder's sample.
const wholeFeeder = 12

// change counts the relays that it moves, and those that have yet to.
type change struct{ moves, due int }

// sample is a change that has yet to reach a relay. to is set if the relay needs that group.
type sample struct {
	at         time.Time
	site       int
	seq        uint64
	to         plan.Group
	superseded bool
	*change
}

func newJudge(oracle *assignment) *judge {
	return &judge{oracle: oracle, on: slices.Clone(oracle.groups), waiting: make([][]sample, len(oracle.groups))}
}

func (j *judge) changed(at time.Time, news *report) {
	j.Lock()
	defer j.Unlock()
	before, seq, whole := j.oracle.groups, news.seq, new(change)
	site := j.oracle.set(news)
	if site < 0 {
		return
	}
	for r, group := range j.oracle.groups {
		if group != before[r] {
			for i := range j.waiting[r] {
				j.waiting[r][i].superseded = true
			}
			if group != j.on[r] {
				j.waiting[r] = append(j.waiting[r], sample{at: at, site: site, seq: seq, to: group, change: whole})
				whole.moves, whole.due = whole.moves+1, whole.due+1
			}
		}
		j.waiting[r] = append(j.waiting[r], sample{at: at, site: site, seq: seq})
	}
}

func (j *judge) reached(now time.Time, r int, o *order) {
	j.Lock()
	defer j.Unlock()
	j.on[r] = o.released[r]
	j.waiting[r] = slices.DeleteFunc(j.waiting[r], func(s sample) bool {
		included := o.includes[s.site] >= s.seq
		switch {
		case s.to == plan.Inactive:
			if !included {
				return false
			}
			j.end(s, now)
		case s.to == j.on[r] || s.superseded && included && j.on[r] == o.target[r]:
			j.end(s, now)
		default:
			return false
		}
		return true
	})
}

func (j *judge) end(s sample, now time.Time) {
	if s.to == plan.Inactive {
		j.ended = append(j.ended, ended{check.All, s.at, now})
		return
	}
	j.ended = append(j.ended, ended{check.Switching, s.at, now})
	if s.due--; s.due == 0 && s.moves >= wholeFeeder {
		j.ended = append(j.ended, ended{check.Feeder, s.at, now})
	}
}

// tally counts an unfinished sample for as long as it has lasted, which is kinder than the checker's infinity.
func (j *judge) tally(t *pool.Tally, start time.Time) {
	j.Lock()
	defer j.Unlock()
	for _, s := range slices.Concat(j.waiting...) {
		j.end(s, time.Now())
	}
	for _, e := range j.ended {
		t.Add(check.Sample{Of: e.of, Zone: j.oracle.Zone.Index, At: e.from.Sub(start), Took: e.to.Sub(e.from)})
	}
}
