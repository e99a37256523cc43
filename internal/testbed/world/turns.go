package world

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	client "github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The starter deals with a zone as the API does: each order is about one thing, and has its own turn. Readings wait for none.

// turns is what one life of the starter has under way.
type turns struct {
	// queued has each zone's orders, of which the first is on its way.
	queued map[*plan.Zone][]queuedOrder
	// open marks the jobs that have been taken up.
	open map[any]bool
	// answers has each zone's last. An order says how many moves that had, as an API's does, or they would all be told again.
	answers map[*plan.Zone]*wire.View
}

type queuedOrder struct {
	wire.Ask
	done func(*wire.View)
}

func newTurns() turns {
	return turns{queued: map[*plan.Zone][]queuedOrder{}, open: map[any]bool{}, answers: map[*plan.Zone]*wire.View{}}
}

// takeUp starts a job, unless that is under way. The job calls end when it is over.
func (s *starter) takeUp(job any, start func(end func())) {
	if !s.open[job] {
		s.open[job] = true
		start(func() { delete(s.open, job) })
	}
}

// give sends a zone an order in its turn, and calls done with the answer.
func (s *starter) give(zone *plan.Zone, order wire.Ask, done func(*wire.View)) {
	s.queued[zone] = append(s.queued[zone], queuedOrder{order, done})
	if len(s.queued[zone]) == 1 {
		s.sendFirst(zone)
	}
}

func (s *starter) sendFirst(zone *plan.Zone) {
	first := s.queued[zone][0]
	if last := s.answers[zone]; last != nil {
		first.Term, first.Moved = last.Term, last.Moved
	}
	s.Start(s.Order(node.Agents(zone), first.Ask, func(view *wire.View) {
		s.queued[zone], s.answers[zone] = s.queued[zone][1:], view
		if len(s.queued[zone]) > 0 {
			s.sendFirst(zone)
		}
		first.done(view)
	}))
}

// watch shows done a zone's confirmed views, until it is content.
func (s *starter) watch(zone *plan.Zone, done func(now node.Time, view *wire.View) bool) {
	ask := &wire.Ask{Read: s.Next(), Hurry: true}
	s.Start(&client.Request{To: node.Agents(zone), Message: ask, Until: node.Never, Reply: func(now node.Time, _ node.ID, body codec.Value) bool {
		view, ok := body.(*wire.View)
		return ok && view.Certificate != nil && view.Read >= ask.Read && done(now, view)
	}})
}
