package main

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// judge takes one zone's settle samples, by the definitions that epochrelay's checker uses.
type judge struct {
	sync.Mutex
	oracle                 *assignment
	on                     []plan.Group
	waiting                [][]sample
	switching, all, feeder []time.Duration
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
			j.all = append(j.all, now.Sub(s.at))
		case s.to == j.on[r] || s.superseded && included && j.on[r] == o.target[r]:
			j.switching = append(j.switching, now.Sub(s.at))
			if s.due--; s.due == 0 && s.moves >= wholeFeeder {
				j.feeder = append(j.feeder, now.Sub(s.at))
			}
		default:
			return false
		}
		return true
	})
}

// result has the shape of epochrelay's report.json, as far as it goes.
type result struct {
	Settle struct {
		Switching figures `json:"switching"`
		All       figures `json:"all"`
		Feeder    figures `json:"feeder"`
	} `json:"settle_ms"`
	Activity struct {
		Elections uint64 `json:"elections"`
	} `json:"activity"`
}

type figures struct {
	Count      int     `json:"count"`
	P50        float64 `json:"p50"`
	P99        float64 `json:"p99"`
	Max        float64 `json:"max"`
	Unfinished int     `json:"unfinished"`
}

// summarise counts an unfinished sample for as long as it has lasted, which is again kinder
// than the checker's infinity.
func summarise(stations []*substation) *result {
	var r result
	var open, openMoves int
	var switching, all, feeder []time.Duration
	for _, station := range stations {
		for _, j := range station.judges {
			j.Lock()
			switching, all = append(switching, j.switching...), append(all, j.all...)
			feeder = append(feeder, j.feeder...)
			for _, s := range slices.Concat(j.waiting...) {
				if s.to == plan.Inactive {
					all = append(all, time.Since(s.at))
				} else {
					switching = append(switching, time.Since(s.at))
					openMoves++
					if s.due--; s.due == 0 && s.moves >= wholeFeeder {
						feeder = append(feeder, time.Since(s.at))
						open++
					}
				}
			}
			j.Unlock()
		}
	}
	r.Settle.Switching, r.Settle.All = describe(switching), describe(all)
	r.Settle.Feeder = describe(feeder)
	r.Settle.Feeder.Unfinished, r.Settle.Switching.Unfinished = open, openMoves
	return &r
}

func describe(samples []time.Duration) figures {
	if len(samples) == 0 {
		return figures{}
	}
	slices.Sort(samples)
	at := func(share float64) float64 {
		return float64(samples[int(math.Ceil(share*float64(len(samples))))-1].Microseconds()) / 1000
	}
	return figures{Count: len(samples), P50: at(0.5), P99: at(0.99), Max: at(1)}
}
