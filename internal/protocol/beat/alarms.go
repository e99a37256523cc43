package beat

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// alarmsAtOnce nodes are woken in each alarmGap. A loop that is behind wakes one in each turn, so an order finds no long queue.
const alarmsAtOnce, alarmGap = 8, 2 * time.Millisecond

// alarms are the nodes that have yet to be told of a change in their watches. When a process dies, hundreds of zones need an election.
// Those with work are told at once. The rest go by their numbers, so a zone's turn comes at about the same time in every process.
type alarms struct {
	waiting  []*Watch
	unsorted bool
	// draining is set while some are left for nextAt.
	draining bool
	nextAt   node.Time
}

func (a *alarms) add(w *Watch) {
	if w.urgent() {
		w.ring()
		return
	}
	w.member.Disturb() // it may be stepped before its turn
	a.waiting, a.unsorted = append(a.waiting, w), true
}

// ring wakes those whose turn has come, and returns when the next one's will.
func (a *alarms) ring(now node.Time) node.Time {
	if len(a.waiting) > 0 && now >= a.nextAt {
		if a.unsorted {
			slices.SortStableFunc(a.waiting, func(x, y *Watch) int { return cmp.Compare(x.member.Config.ID, y.member.Config.ID) })
			a.waiting, a.unsorted = slices.Compact(a.waiting), false
		}
		most := alarmsAtOnce
		if behind := a.draining && now > a.nextAt+alarmGap; behind {
			most = 1
		}
		batch := a.waiting[:min(len(a.waiting), most)]
		for _, w := range batch {
			w.ring()
		}
		clear(batch)
		a.waiting, a.nextAt = a.waiting[len(batch):], now+alarmGap
	}
	a.draining = len(a.waiting) > 0
	if !a.draining {
		return node.Never
	}
	return a.nextAt
}

// orderFirst is about how long a zone with an order takes on a busy server, from giving its leader up until its relays have moved.
const orderFirst = 150 * time.Millisecond

// Ordered says that the node's zone has an order, and may have lost its leader.
func (m *Member) Ordered() {
	if m == nil {
		return
	}
	p, now := m.Loop.process, m.Loop.driver.Now()
	p.Lock()
	defer p.Unlock()
	p.ordered, p.orderedBy = now, m.Config.ID
}

// GivesWay is how long a zone with no order is to put its election off, for its neighbours that have one.
func (m *Member) GivesWay() time.Duration {
	if m == nil {
		return 0
	}
	p, now := m.Loop.process, m.Loop.driver.Now()
	p.Lock()
	defer p.Unlock()
	if p.orderedBy == 0 || p.orderedBy == m.Config.ID || now > p.ordered+usualGrace+orderFirst {
		return 0
	}
	return orderFirst
}
