// Package pool keeps the samples of runs in a form that can be stored and added up, and gives percentiles with their intervals.
package pool

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// growth is the width of a bucket. Times are rounded up to the next.
	growth = 1.005
	// never is the bucket of samples that did not end.
	never = 1 << 20
	// Block is the span within which samples count as dependent: one stall, election or order touches all of them.
	Block = time.Second
)

// Histogram counts times by their buckets.
type Histogram map[int]int

// Add counts a time.
func (h Histogram) Add(took time.Duration) {
	h[int(math.Ceil(math.Log(max(1, float64(took.Microseconds())))/math.Log(growth)))]++
}

func inMs(bucket int) float64 {
	if bucket == never {
		return math.Inf(1)
	}
	return math.Pow(growth, float64(bucket)) / 1000
}

// Series is a set of samples, with a histogram for each Block of each run.
type Series []Histogram

func (s *Series) add(at, took time.Duration, unfinished bool) {
	block := int(max(0, at) / Block)
	for len(*s) <= block {
		*s = append(*s, Histogram{})
	}
	if unfinished {
		(*s)[block][never]++
	} else {
		(*s)[block].Add(took)
	}
}

// Count is the number of samples.
func (s Series) Count() (count int) {
	for _, h := range s {
		for _, n := range h {
			count += n
		}
	}
	return count
}

// Percentile is the least time, in ms, that so many percent of the samples do not exceed. It is NaN if there are none.
func (s Series) Percentile(percent int) float64 {
	sum := Histogram{}
	for _, h := range s {
		for bucket, n := range h {
			sum[bucket] += n
		}
	}
	rank := (s.Count()*percent + 99) / 100
	for _, bucket := range slices.Sorted(maps.Keys(sum)) {
		if rank -= sum[bucket]; rank <= 0 {
			return inMs(bucket)
		}
	}
	return math.NaN()
}

// Interval is a percentile's 95% interval. It draws runs, and then blocks within each, since both a whole run and one
// second of it can be unlucky.
func Interval(runs []Series, percent int) (low, high float64) {
	const draws = 400
	random := rand.New(rand.NewPCG(1, 1))
	runs = slices.DeleteFunc(slices.Clone(runs), func(s Series) bool { return s.Count() == 0 })
	values := make([]float64, draws)
	for i := range values {
		var drawn Series
		for range runs {
			run := slices.DeleteFunc(slices.Clone(runs[random.IntN(len(runs))]), func(h Histogram) bool { return len(h) == 0 })
			for range run {
				drawn = append(drawn, run[random.IntN(len(run))])
			}
		}
		values[i] = drawn.Percentile(percent)
	}
	slices.Sort(values)
	return values[draws/40], values[draws-1-draws/40]
}
