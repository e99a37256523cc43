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

// confirmedSinceBoot reports whether a majority has followed this leader since a relay's node started. A deposed leader
// could otherwise move a node that has restarted and forgotten its successor. A usable stamp shows that. A move between
// defaults has no lease to date, so it need not wait for one if the agent had met that boot before.
func (l *leader) confirmedSinceBoot(relay *relayState) bool {
	inService := relay.report.Epoch != 0 && !relay.local && relay.release == nil
	return relay.usable.set || inService && l.link.Met(relay.id) <= l.replica.Confirmed()
}
