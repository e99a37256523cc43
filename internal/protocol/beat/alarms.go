package beat

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// alarmsAtOnce nodes are woken in each alarmGap. A loop that is behind gets to each batch later, so it is given less.
const alarmsAtOnce, alarmGap = 8, 2 * time.Millisecond

// alarms are the nodes that have yet to be told of a change in their watches. When a process dies, hundreds of zones need an election.
// Those with work are told at once. The rest go by their numbers, so a zone's turn comes at about the same time in every process.
type alarms struct {
	waiting  []*Watch
	unsorted bool
	nextAt   node.Time
}

func (a *alarms) add(w *Watch) {
	if w.urgent() {
		w.ring()
		return
	}
	a.waiting, a.unsorted = append(a.waiting, w), true
}

// ring wakes those whose turn has come, and returns when the next one's will.
func (a *alarms) ring(now node.Time) node.Time {
	if len(a.waiting) > 0 && now >= a.nextAt {
		if a.unsorted {
			slices.SortStableFunc(a.waiting, func(x, y *Watch) int { return cmp.Compare(x.member.Config.ID, y.member.Config.ID) })
			a.waiting, a.unsorted = slices.Compact(a.waiting), false
		}
		batch := a.waiting[:min(len(a.waiting), alarmsAtOnce)]
		for _, w := range batch {
			w.ring()
		}
		clear(batch)
		a.waiting, a.nextAt = a.waiting[len(batch):], now+alarmGap
	}
	if len(a.waiting) == 0 {
		return node.Never
	}
	return a.nextAt
}
