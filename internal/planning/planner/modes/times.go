package modes

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// A clearing time runs until a device trips or a fuse has cleared, in the slowest shot. It leaves out the breaker.
// Each is proven from the weakest faults, since no element is slower at a higher current.

// slowest is the longest that a group takes over some faults, of those to ground and of the others.
// It leaves out those that only a backup must see.
func slowest(u study.Unit, group *Group, weakest []study.Weak) (seconds [2]float64) {
	for _, weak := range weakest {
		kind := study.Phase
		if weak.Fault.Type.Grounded() {
			kind = study.Ground
		}
		if !weak.Damage && !weak.AsBackup {
			seconds[kind] = max(seconds[kind], u.Seconds(&group.Settings, weak.Amps))
		}
	}
	return seconds
}

// racing lists the devices of which any may be the first to clear a post's lines, on paths that go nowhere.
// That is the first that trips, and after a fuse that gives way the next one too.
func (w *world) racing(post *bounds.Post, ends paths) (posts []*bounds.Post) {
	for by := w.clearing(post, ends); by != nil; by = w.clearing(by.Parent, ends) {
		posts = append(posts, by)
		if w.haste != headlong || !w.melts(by) {
			break
		}
	}
	return posts
}

// clearingS bounds the clearing time of every fault on a post's lines, on paths that go nowhere and are proven.
func (w *world) clearingS(post *bounds.Post, ends paths) float64 {
	racing := w.racing(post, ends)
	if len(racing) == 0 {
		return w.battery.longestS(post.Lines)
	}
	first := [2]float64{math.Inf(1), math.Inf(1)}
	for _, by := range racing {
		for kind, seconds := range slowest(by.Unit, ends[w.place(by)][0], by.Spans[post].Cover.Weakest) {
			first[kind] = min(first[kind], seconds)
		}
	}
	return min(max(first[study.Phase], first[study.Ground]), w.sharedS(post, func(relay int) *Group { return ends[relay][0] }))
}

// normalTimes gives the longest clearing time on each relay's lines, with the normal defaults in the normal topology.
func (m *Modes) normalTimes() []float64 {
	times := make([]float64, len(m.normal))
	for u := range study.Unit(len(m.Duties)) {
		if m.InService(u) {
			seconds := slowest(u, m.normal[u.Relay()], m.Duties[u][0].Weakest)
			times[u.Relay()] = max(times[u.Relay()], seconds[study.Phase], seconds[study.Ground])
		}
	}
	// A mode for fire is compared with normal, so both are timed on the same bounds.
	for _, c := range m.list {
		if c.kind == plan.Ordered && c.ordered != nil {
			for _, post := range c.ordered.Posts {
				times[c.ordered.place(post)] = c.ordered.normalS(post)
			}
		}
	}
	return times
}

// A longest clearing time runs until a relay trips or a fuse has cleared. Normal's is that of its defaults, with no transfer in
// force.
//
//reference:modes What is proven
func (w *world) normalS(post *bounds.Post) float64 {
	seconds := slowest(post.Unit, w.normal[w.place(post)], post.Spans[post].Cover.Weakest)
	sharedS := w.sharedS(post, func(relay int) *Group { return w.normal[relay] })
	// A world's bounds may be coarser than those on which normal was proven to keep the limit, and may even miss a pickup.
	return min(max(seconds[study.Phase], seconds[study.Ground]), sharedS, w.Part.Grid.Limits.PrimaryS)
}

// clearingTimes is normalTimes for a change that has been made, with its switch in any position that it is proven for.
func (m *Modes) clearingTimes(c *change, normalS []float64) []float64 {
	ends, own := c.paths.last(), map[int]float64{}
	for _, w := range [...]*world{c.ordered, c.rest, c.ending} {
		for i := 0; w != nil && i < len(w.Posts); i++ {
			r := w.place(w.Posts[i])
			own[r] = max(own[r], w.clearingS(w.Posts[i], ends))
		}
	}
	for _, p := range c.pairings {
		for _, post := range p.Posts {
			own[p.place(post)] = max(own[p.place(post)], p.clearingS(post, p.ends))
		}
	}
	times := slices.Clone(normalS)
	for r, seconds := range own {
		times[r] = seconds
	}
	return times
}

// longestIn is the longest of some times for a zone's relays.
func (m *Modes) longestIn(zone int, times []float64) (seconds float64) {
	for r := range times {
		if m.relay(r).Feeder == zone {
			seconds = max(seconds, times[r])
		}
	}
	return wholeMs(seconds)
}

// wholeMs rounds up, but not for an error of rounding.
func wholeMs(seconds float64) float64 { return max(0, math.Ceil(1e3*seconds-1e-7)) / 1e3 }

// speed is how fast a mode for fire is, beside normal.
type speed struct {
	longestS, normalS float64
	// slowest is the post on whose lines a fault takes longestS.
	slowest *bounds.Post
	// The means are over typical faults. They guide the design, and are not proven.
	meanS, normalMeanS float64
	// fusedS is how much of meanS would be saved if each fuse were a relay that trips at once.
	fusedS float64
	// keener is set if some relay's group IsKeener than its normal default.
	keener bool
}

func (s *speed) fast() bool { return plan.IsFast(s.longestS, s.normalS, s.keener) }

func (w *world) speed(p paths) (s speed) {
	ends, limitS, weights := p.last(), w.Part.Grid.Limits.BackupS, 0.0
	for _, post := range w.Posts {
		if seconds := wholeMs(w.clearingS(post, ends)); s.slowest == nil || seconds > s.longestS {
			s.longestS, s.slowest = seconds, post
		}
		s.normalS = max(s.normalS, wholeMs(w.normalS(post)))
		s.keener = s.keener || plan.IsKeener(&ends[w.place(post)][0].Settings, &w.normal[w.place(post)].Settings)
		racing := w.racing(post, ends)
		for _, sample := range post.Samples {
			firstS := limitS
			for _, by := range racing {
				firstS = min(firstS, by.Unit.Seconds(&ends[w.place(by)][0].Settings, sample.Amps))
			}
			weights += sample.Weight
			s.meanS += sample.Weight * firstS
			if w.melts(post) {
				s.fusedS += sample.Weight * max(0, firstS-study.LeastDelayS)
			}
			s.normalMeanS += sample.Weight * min(limitS, post.Unit.Seconds(&w.normal[w.place(post)].Settings, sample.Amps))
		}
	}
	if weights > 0 {
		s.meanS, s.normalMeanS, s.fusedS = s.meanS/weights, s.normalMeanS/weights, s.fusedS/weights
	}
	return s
}
