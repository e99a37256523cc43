package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// One failure gives hundreds of a process's zones the same misgiving at once, and each would compare its agents' links at the cost
// of some hundreds of datagrams. So a process lets only a few do that in a second. If they find better leaders, the rest follow fast.

const (
	// rationGap is the time between two comparisons, after a burst. A process that is behind adds half its stretch.
	rationGap = 100 * time.Millisecond
	// handOverGap is the time between two hand-overs that need no comparison, after a burst. A process that is behind adds a little of its stretch.
	handOverGap = 20 * time.Millisecond
	// Each that finds a better leader lets rewarded more begin, within rewardLasts.
	rewarded, rewardLasts = 4, 2 * time.Second
)

// ration is what a process has left for them. Zones that somebody waits for have their own, so the others cannot use it up.
type ration struct {
	idle, awaited, handOvers node.Pace
	extra                    int
	extraUntil               node.Time
}

// MayCompare reports whether the node may begin to compare links, and if so counts that.
func (m *Member) MayCompare(awaited bool) bool {
	if m == nil {
		return true
	}
	r, now, gap := &m.Loop.process.ration, m.Loop.driver.Now(), rationGap+m.Stretch()/2
	m.Loop.process.Lock()
	defer m.Loop.process.Unlock()
	pace := &r.idle
	if awaited {
		pace = &r.awaited
	}
	switch {
	case now >= pace.Ready(gap):
		pace.Spend(now, gap)
	case now < r.extraUntil && r.extra > 0:
		r.extra--
	default:
		return false
	}
	return true
}

// MayHandOver reports whether the node may hand its zone over on a neighbour's finding, and if so counts that.
func (m *Member) MayHandOver() bool {
	r, now, gap := &m.Loop.process.ration, m.Loop.driver.Now(), handOverGap+m.Stretch()/8
	m.Loop.process.Lock()
	defer m.Loop.process.Unlock()
	if now < r.handOvers.Ready(gap) {
		return false
	}
	r.handOvers.Spend(now, gap)
	return true
}

// FoundBetter says that a comparison has shown this process's links to be worse than another's.
func (m *Member) FoundBetter() {
	if m == nil {
		return
	}
	r, now := &m.Loop.process.ration, m.Loop.driver.Now()
	m.Loop.process.Lock()
	defer m.Loop.process.Unlock()
	if now >= r.extraUntil {
		r.extra = 0
	}
	r.extra, r.extraUntil = r.extra+rewarded, now+rewardLasts
}
