package zone

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// timings measures a leader's term for the metrics. An epoch starts when the first of its sites'
// changes arrived, or with none when it was proposed.
type timings struct {
	// saving runs from there to the certificate, and settling to each moved relay's report.
	saving, settling wire.Histogram
	// changed is when the first change that is in no epoch yet arrived.
	changed, started node.Time
	flight           *ledger.Entry
	moves            []timedMove
}

type timedMove struct {
	to      plan.Group
	started node.Time
	open    bool
}

// follow looks at what a step has certified and proposed.
func (t *timings) follow(now node.Time, l *Leader) {
	if l.log.flight == t.flight {
		return
	}
	if overtaken := l.log.flying > 1; overtaken {
		t.changed = t.started
	} else if t.flight != nil && len(t.flight.Changes) > 0 {
		t.saving.Add(now - t.started)
	}
	t.flight = l.log.flight
	if t.flight == nil {
		return
	}
	t.started, t.changed = min(now, t.changed), node.Never
	for r, group := range t.flight.Groups {
		if move := &t.moves[r]; move.to != group {
			*move = timedMove{group, t.started, l.leases.relays[r].Answered && l.leases.relays[r].report.Group != group}
		}
	}
}

func (t *timings) hearRelay(now node.Time, l *Leader, relay node.ID) {
	if r := relay.Index(); r < len(t.moves) && t.moves[r].open && l.leases.relays[r].report.Group == t.moves[r].to {
		t.moves[r].open = false
		t.settling.Add(now - t.moves[r].started)
	}
}

func (t *timings) hearChange(now node.Time) { t.changed = min(t.changed, now) }

// Timings returns how long the term's epochs have taken to be saved, and its relays to move.
func (l *Leader) Timings() (saving, settling wire.Histogram) {
	return l.timings.saving, l.timings.settling
}
