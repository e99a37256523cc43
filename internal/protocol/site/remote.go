package site

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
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
	if tell.Retract && s.seq > 0 && s.limit == 0 {
		tell.Status = new(plan.Status)
	}
	driven := s.gear != nil && s.gear.equipment != nil
	remote := s.told != nil && (!driven || !tell.Formed) // switchgear speaks for its own position
	if last := s.told[m.From]; remote && tell.Status != nil && (m.Boot != last.boot || tell.Number > last.number) &&
		tell.Status.Size() <= plan.FullOutput {
		s.told[m.From] = request{m.Boot, tell.Number}
		if driven {
			s.gear.ordered = true
		} else if s.gear != nil {
			s.tell(now, tell.Status.Connected, tell.Formed)
		} else {
			s.Set(now, *tell.Status)
		}
	}
	told := &wire.Told{
		Number: tell.Number, Remote: remote, Seq: s.seq, Status: s.status, Wish: s.wish, Limit: s.limit,
		Epochs: make([]uint64, len(s.zones)),
	}
	if g := s.gear; g != nil {
		told.Position, told.Declined = g.Position, g.declined
	}
	if g := s.gear; driven {
		if g.ordered && tell.Status != nil && s.told[m.From] == (request{m.Boot, tell.Number}) {
			g.pass(tell.Status.Connected)
		}
		told.Driven, told.Unread, told.Untaken = true, !g.known, g.ordered
	}
	for i, p := range s.zones {
		if p.saved == s.seq {
			told.Epochs[i] = p.epoch
		}
	}
	s.link.Send(now, m.From, told)
}

// pass hands an operator's request to the switchgear, which keeps it. Each repeat of the request earns
// one write at most, so none is made long after its operator has given up.
func (g *gear) pass(asks bool) {
	g.ordered = !g.known || g.Asks != asks
	if g.order = (device.SwitchCommand{Ask: g.known && g.ordered, To: plan.Home}); asks {
		g.order.To = plan.Away
	}
}
