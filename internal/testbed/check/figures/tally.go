package figures

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// Forever is the duration of what never ends.
const Forever = time.Duration(math.MaxInt64)

// octaveBits gives 128 buckets to each doubling, so that none is wider than 1%.
const octaveBits = 7

// Histogram counts durations, to the microsecond or to 1%.
type Histogram struct {
	buckets  []int
	count    int
	infinite int
	longest  time.Duration
}

func bucketOf(d time.Duration) int {
	us := uint64(max(0, d+time.Microsecond-1) / time.Microsecond)
	shift := max(0, bits.Len64(us)-octaveBits-1)
	return shift<<octaveBits + int(us>>shift)
}

// topOf is the longest duration in a bucket.
func topOf(bucket int) time.Duration {
	shift := max(0, bucket>>octaveBits-1)
	return time.Duration((bucket-shift<<octaveBits+1)<<shift-1) * time.Microsecond
}

func (h *Histogram) grow(buckets int) {
	if buckets > len(h.buckets) {
		h.buckets = append(h.buckets, make([]int, buckets-len(h.buckets))...)
	}
}

// Add counts a duration.
func (h *Histogram) Add(d time.Duration) {
	h.count++
	h.longest = max(h.longest, d)
	if d == Forever {
		h.infinite++
		return
	}
	bucket := bucketOf(d)
	h.grow(bucket + 1)
	h.buckets[bucket]++
}

func (h *Histogram) merge(other *Histogram) {
	h.grow(len(other.buckets))
	for i, n := range other.buckets {
		h.buckets[i] += n
	}
	h.count, h.infinite, h.longest = h.count+other.count, h.infinite+other.infinite, max(h.longest, other.longest)
}

// InMs gives a duration as a report has it.
func InMs(d time.Duration) float64 {
	if d == Forever {
		return report.Infinite
	}
	return float64(d) / float64(time.Millisecond)
}

// Percentile is the least duration that so many percent of the samples do not exceed.
func (h *Histogram) Percentile(percent int) float64 {
	rank := (h.count*percent + 99) / 100
	for bucket, n := range h.buckets {
		rank -= n
		if rank <= 0 {
			return InMs(min(topOf(bucket), h.longest))
		}
	}
	return InMs(h.longest)
}

// slowestMean is the mean, in milliseconds, of the slowest twentieth of the samples.
func (h *Histogram) slowestMean() (mean float64, count int) {
	count = (h.count + 19) / 20
	left := count
	for bucket, n := range slices.Backward(h.buckets) {
		n = min(n, left)
		left -= n
		mean += InMs(min(topOf(bucket), h.longest)) * float64(n) / float64(count)
	}
	return mean, count
}

func (h *Histogram) spread() report.Spread {
	s := report.Spread{Count: h.count, P50: h.Percentile(50), P99: h.Percentile(99), Max: InMs(h.longest)}
	below := 0
	for bucket, n := range h.buckets {
		below += n
		if n > 0 {
			s.Steps = append(s.Steps, report.Step{Ms: InMs(topOf(bucket)), Share: float64(below) / float64(h.count)})
		}
	}
	return s
}

// Outcome is how a sample ended.
type Outcome struct {
	Took                time.Duration
	Blocked, Unfinished bool
}

// Duration is Forever for one that never ended.
func (o Outcome) Duration() time.Duration {
	if o.Unfinished {
		return Forever
	}
	return o.Took
}

// waits keeps blocked samples apart from the rest.
type waits struct {
	free, blocked Histogram
	// stranded counts blocked samples that never ended.
	stranded int
}

// Add counts a sample.
func (w *waits) Add(o Outcome) {
	switch {
	case !o.Blocked:
		w.free.Add(o.Duration())
	case o.Unfinished:
		w.stranded++
	default:
		w.blocked.Add(o.Took)
	}
}

func (w *waits) merge(other *waits) {
	w.free.merge(&other.free)
	w.blocked.merge(&other.blocked)
	w.stranded += other.stranded
}

func (w *waits) report() report.Waits {
	return report.Waits{Spread: w.free.spread(), Blocked: w.blocked.count + w.stranded, Unfinished: w.free.infinite + w.stranded}
}

// whole leaves no sample out.
func (w *waits) whole() report.Waits {
	var all Histogram
	all.merge(&w.free)
	all.merge(&w.blocked)
	for range w.stranded {
		all.Add(Forever)
	}
	whole := w.report()
	whole.Spread = all.spread()
	return whole
}

// schemes gathers operate times under the running system, the fixed setting and the oracle.
type schemes struct {
	sumS  [3]float64
	times [3]Histogram
}

// Add counts a relay's part in a fault, if it would operate under all three.
func (s *schemes) Add(seconds [3]float64) {
	if math.IsInf(slices.Max(seconds[:]), 1) {
		return
	}
	for i, t := range seconds {
		s.sumS[i] += t
		s.times[i].Add(time.Duration(t * float64(time.Second)))
	}
}

func (s *schemes) merge(other *schemes) {
	for i := range s.sumS {
		s.sumS[i] += other.sumS[i]
		s.times[i].merge(&other.times[i])
	}
}

// mean gives each mean, plus a constant, in a unit.
func (s *schemes) mean(plus, unit time.Duration) report.Schemes {
	count := s.times[0].count
	if count == 0 {
		return report.Schemes{}
	}
	of := func(i int) float64 { return (s.sumS[i]/float64(count) + plus.Seconds()) / unit.Seconds() }
	return report.Schemes{System: of(0), Fixed: of(1), Oracle: of(2), Count: count}
}

func (s *schemes) slowest() (r report.Schemes) {
	r.System, r.Count = s.times[0].slowestMean()
	r.Fixed, _ = s.times[1].slowestMean()
	r.Oracle, _ = s.times[2].slowestMean()
	return r
}

// Least returns the lesser of two figures, either of which may be missing.
func Least(a, b *float64) *float64 {
	if a == nil || (b != nil && *b < *a) {
		return b
	}
	return a
}
