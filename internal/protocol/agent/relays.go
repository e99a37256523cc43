package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// A relay that falls silent for the third time in flapMemory is kept on its default for
	// flapRest at least, so that it cannot keep its backups switching.
	flapMemory = 20 * time.Second
	flapRest   = 5 * time.Second
	// unsureLimit is how long a device may stay off the group that it was given.
	unsureLimit = 2 * time.Second
)

// relayState is what the leader keeps for one relay, beyond what the rule needs.
type relayState struct {
	contact
	// pairs are the ordered pairs in which it is the backup.
	pairs []int
	// depth is the longest chain of ordered pairs below it.
	depth int
	// chained is set if it is in any ordered pair.
	chained bool

	report wire.RelayReport
	// confirmed is the group last given to the record.
	confirmed plan.Group
	// movedAt is when it came onto the group of its report. Only operators are shown it.
	sureAt, movedAt node.Time
	// number and granted are those of the last grant; told is the last epoch sent that names its group.
	number  uint64
	granted plan.Group
	told    uint64
	sent    node.Time
	// ahead is set once it has a grant for the epoch in flight, and so may hold that epoch.
	ahead bool
	// renewed is when a grant last gave it a lease, which it needs once a period.
	renewed   node.Time
	period    time.Duration
	renewDue  bool
	moveAfter node.Time
	// refused is set from a refusal that gave no reason until a grant is accepted.
	refused bool

	lost  bool
	reach reach
	// trip is the round trip that its reach is judged by.
	trip time.Duration
	// lostAt holds the two times before that it fell silent, oldest first.
	lostAt    [2]node.Time
	restUntil node.Time
	// floor is what the next epoch keeps it at or above.
	floor plan.Group
}

func (l *leader) meetRelays() {
	l.relays = make([]relayState, len(l.zone.Relays))
	for r := range l.relays {
		relay, planned := &l.relays[r], &l.zone.Relays[r]
		relay.id = node.Relay(l.zone.Index, r)
		relay.renewDue = true
		relay.lostAt = [2]node.Time{-flapMemory, -flapMemory}
		// The log may be from an earlier plan, in which the default had another number.
		if l.relayHeld(r) {
			relay.floor = planned.Default()
		} else if len(l.saved.Floors) == len(l.relays) {
			relay.floor = min(l.saved.Floors[r], planned.Default())
		}
		l.horizon = max(l.horizon, node.AtMost(planned.Hold+planned.Stagger))
	}
	for i := range l.zone.Pairs {
		if pair := &l.zone.Pairs[i]; pair.Ordered {
			l.relays[pair.Backup].pairs = append(l.relays[pair.Backup].pairs, i)
			l.relays[pair.Backup].chained, l.relays[pair.Primary].chained = true, true
		}
	}
	for r := range l.relays {
		l.relays[r].depth = l.depthOf(r)
	}
}

func (l *leader) depthOf(r int) (depth int) {
	for _, pair := range l.relays[r].pairs {
		depth = max(depth, 1+l.depthOf(l.zone.Pairs[pair].Primary))
	}
	return depth
}

func (l *leader) hearRelay(m *link.Message, body codec.Value) {
	r := m.From.Index()
	if m.From.Zone() != l.zone.Index || r >= len(l.relays) {
		return
	}
	relay, top := &l.relays[r], l.zone.Relays[r].Default()
	if relay.meet(m) {
		relay.report, relay.granted, relay.told = wire.RelayReport{}, plan.Inactive, 0
		l.known.Restarted(r)
	}
	report, ok := body.(*wire.RelayReport)
	if !ok || !m.Newest || report.Term != l.term || report.Answered > relay.number {
		return
	}
	if !relay.answered && report.Group <= top || report.Group != relay.confirmed {
		relay.confirmed = report.Group
		l.cfg.Outside.Emit(node.Confirmed{Relay: r, Group: report.Group, Epoch: report.Epoch, Ago: report.Since})
	}
	// A group beyond the ladder was chosen at the panel. The record has it, and to the rule it is silence.
	if report.Group > top {
		return
	}
	if !relay.answered || report.Group != relay.report.Group {
		relay.movedAt = max(0, m.Arrived-report.Since)
	}
	if !report.Unsure || !relay.answered {
		relay.sureAt = m.Arrived
	}
	relay.heard(m)
	relay.report = *report
	l.known.Answered(r, report, m)
	switch {
	case report.Answered < relay.number:
		relay.awaited, relay.askedAt = true, m.Arrived
	case relay.granted != plan.Inactive && relay.granted != report.Group && !report.Busy:
		// The report that it was busy may have been lost or overtaken. A second refusal has a
		// reason that asking again at once would not cure.
		if relay.refused {
			relay.moveAfter = m.Arrived + l.period/4
		}
		relay.granted, relay.refused = plan.Inactive, true
	default:
		relay.granted, relay.refused = plan.Inactive, relay.refused && relay.granted != report.Group
	}
}

// watchRelays starts each round of renewals, and decides which relays the next epoch pins.
func (l *leader) watchRelays(now node.Time) {
	if now >= l.sweepAt {
		l.sweep(now)
	}
	for r := range l.relays {
		relay := &l.relays[r]
		l.confirm(now, &relay.contact)
		lost := l.silent(now, &relay.contact) || relay.report.Unsure && now > relay.sureAt+unsureLimit
		if lost && !relay.lost {
			if now-relay.lostAt[0] < flapMemory {
				relay.restUntil = now + flapRest
			}
			relay.lostAt = [2]node.Time{relay.lostAt[1], now}
		}
		relay.lost = lost
		if relay.answered && !lost && relay.report.Group == plan.Inactive {
			// It protects nothing until its primaries' leases have moved past its own deadline.
			l.sweepAt = min(l.sweepAt, l.swept+2*l.link.Patience(relay.id))
		}
		switch {
		case lost || relay.reach == none || now < relay.restUntil || l.cfg.Control == node.AlwaysDefault || l.relayHeld(r):
			relay.floor = l.zone.Relays[r].Default()
		case !relay.answered: // keep what the last epoch had until it is heard, or given up
		case relay.report.Resting:
			relay.floor = max(relay.report.Group, l.withinReach(r))
		default:
			relay.floor = l.withinReach(r)
		}
	}
	l.reached(now, l.sweepAt)
}
