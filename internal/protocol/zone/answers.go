package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An operator in a hurry repeats its order at every round trip, and a view costs more than the grants of a whole feeder. So the read that
// comes with such an order waits for its certificate, and is answered once. Otherwise a busy leader would be asked for ever more views.

// answer is the read that came with an operator's last order.
type answer struct {
	message link.Message
	ask     *wire.Ask
	// certified is when the order was, or Never.
	certified node.Time
}

// keepsRead reports whether the read that comes with an order is left to answerOrders, or has just been answered by it.
func (l *Leader) keepsRead(m *link.Message, ask *wire.Ask) bool {
	isRepeat := func(a answer) bool { return a.message.From == m.From && a.ask.Read == ask.Read }
	if i := slices.IndexFunc(l.answers, isRepeat); i >= 0 {
		a := &l.answers[i]
		// A repeat that has crossed the answer does not show that it was lost.
		return a.certified == node.Never || m.Arrived < a.certified+l.link.RoundTrip(m.From)
	}
	taken := ask.Number != 0 && ask.Number == ledger.LastOrder(l.desk.orders, m.Boot).Number
	if !ask.Hurry || !taken || l.isCertified(m.Boot, ask.Number) {
		return false
	}
	l.forgetAnswer(m.From)
	l.answers = append(l.answers, answer{*m, ask, node.Never})
	l.deferral.NeedRelays()
	return true
}

func (l *Leader) forgetAnswer(operator node.ID) {
	l.answers = slices.DeleteFunc(l.answers, func(a answer) bool { return a.message.From == operator })
}

func (l *Leader) isCertified(boot, order uint64) bool {
	return order <= ledger.LastOrder(l.log.saved.Orders, boot).Number
}

// answerOrders follows a certificate. Its acknowledgements have as a rule confirmed the reads too.
func (l *Leader) answerOrders(now node.Time) {
	for i := range l.answers {
		if a := &l.answers[i]; a.certified == node.Never && l.isCertified(a.message.Boot, a.ask.Number) {
			a.certified = now
			l.putOff(&a.message, a.ask)
		}
	}
}
