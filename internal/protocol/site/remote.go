package site

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// request names an operator's request.
type request struct{ boot, number uint64 }

// hearOperator takes a remote site's status, and tells the operator how the site stands.
func (s *Site) hearOperator(now node.Time, m *link.Message, tell *wire.Tell) {
	if !m.Newest {
		return // a request that was given up must not take effect after a later answer
	}
	remote := s.told != nil
	if last := s.told[m.From]; remote && tell.Status != nil && (m.Boot != last.boot || tell.Number > last.number) &&
		max(int(tell.Status.Output), -int(tell.Status.Output)) <= plan.FullOutput {
		s.told[m.From] = request{m.Boot, tell.Number}
		s.Set(now, *tell.Status)
	}
	told := &wire.Told{
		Number: tell.Number, Remote: remote, Seq: s.seq, Status: s.status, Wish: s.wish, Limit: s.limit,
		Epochs: make([]uint64, len(s.zones)),
	}
	for i, p := range s.zones {
		if p.saved == s.seq {
			told.Epochs[i] = p.epoch
		}
	}
	s.link.Send(now, m.From, told)
}
