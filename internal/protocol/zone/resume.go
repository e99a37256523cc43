package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// This file lets an order that meets a leader's death go on at the election.

// earlyOrder came before the term's first certificate. To the rule, keeping it until then makes it only a late message.
type earlyOrder struct {
	message link.Message
	ask     *wire.Ask
}

// KeepEarlyOrder keeps the newest of each operator, until the leader is Granting.
func (l *Leader) KeepEarlyOrder(m *link.Message, ask *wire.Ask) {
	if m.Newest {
		l.dropEarlyOrder(m.From)
		l.early = append(l.early, earlyOrder{*m, ask})
	}
}

func (l *Leader) dropEarlyOrder(from node.ID) {
	l.forgetAnswer(from)
	l.early = slices.DeleteFunc(l.early, func(o earlyOrder) bool { return o.message.From == from })
}

func (l *Leader) takeEarlyOrders() {
	for i := range l.early {
		l.TakeAsk(&l.early[i].message, l.early[i].ask)
	}
	l.early = nil
}
