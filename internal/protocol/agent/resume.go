package agent

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// This file lets an order that meets a leader's death go on at the election.

// askers are the operators that have lately given an order to this agent while it did not lead.
type askers []asker

type asker struct {
	id node.ID
	at node.Time
}

func (s *askers) note(now node.Time, id node.ID) {
	*s = append(slices.DeleteFunc(*s, func(a asker) bool { return a.id == id }), asker{id, now})
}

// recallOrders has them repeated at once, since an order counts only if it was sent in the leader's term.
func (a *Agent) recallOrders(now node.Time) {
	for _, operator := range a.askers {
		if now-operator.at < leastSilence {
			a.link.Send(now, operator.id, &wire.Probe{})
		}
	}
	a.askers = nil
}

// earlyOrder came before the term's first certificate. To the rule, keeping it until then makes it only a late message.
type earlyOrder struct {
	message link.Message
	ask     *wire.Ask
}

// keepEarlyOrder keeps the newest of each operator.
func (l *leader) keepEarlyOrder(m *link.Message, ask *wire.Ask) {
	if m.Newest {
		l.dropEarlyOrder(m.From)
		l.early = append(l.early, earlyOrder{*m, ask})
	}
}

func (l *leader) dropEarlyOrder(from node.ID) {
	l.early = slices.DeleteFunc(l.early, func(o earlyOrder) bool { return o.message.From == from })
}

func (l *leader) takeEarlyOrders() {
	for i := range l.early {
		l.takeAsk(&l.early[i].message, l.early[i].ask)
	}
	l.early = nil
}

// bootedInTime reports whether a relay's node started before any later leader was elected. A deposed leader could
// otherwise move one that has restarted and forgotten its successor. A usable stamp shows that. So does an epoch that
// it reports in this term, since its first needed the usable stamp of this leader or an earlier one.
func (relay *relayState) bootedInTime() bool {
	inService := !relay.local && relay.release == nil
	return relay.usable.set || inService && relay.report.Epoch != 0
}
