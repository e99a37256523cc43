package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

const (
	// surveyWait is how long, round trips apart, a silent relay or site can hold up a beginning.
	surveyWait     = time.Second
	surveyInterval = 50 * time.Millisecond
)

// beginning is an operator's order to start the zone's log. The relays and sites outlive the
// agents' disks, so they are first asked whether the zone has run, and how far. Silence is no answer, so the
// first leader to hear each of them asks again.
type beginning struct {
	// order is nil once the survey is over. base is that of the last order taken.
	order          *wire.Begin
	base           uint64
	unheard        []node.ID
	started, askAt node.Time
	// highest is the highest term or epoch that is known to have been used, and by who knows it.
	highest uint64
	by      node.ID
	// ran is set once a node has the mark of a zone that has run, though it may know no number.
	ran     bool
	refusal wire.Unbegun
	// backup is when the one was taken from which the agent's disk has been restored, or zero.
	backup time.Time
}

// Remember tells an agent of a term or an epoch that its zone has used, though its log may be lost.
func (a *Agent) Remember(number uint64) { a.beginning.learn(a.cfg.ID, number) }

// Restored tells an agent that its disk comes from a backup, so that the hold on a new log can say what is lost.
func (a *Agent) Restored(taken time.Time) { a.beginning.backup = taken }

// explained puts that hold before some others, since the first of a name is the one that is kept.
func (b *beginning) explained(holds []wire.Note) []wire.Note {
	if b.backup.IsZero() {
		return holds
	}
	hold := ledger.Relearned
	hold.Reason = "it was restored from the backup of " + b.backup.Format(time.RFC3339) + ", and its later holds, orders and record are lost"
	return slices.Insert(holds, 0, hold)
}

func (b *beginning) learn(from node.ID, number uint64) {
	if number > b.highest {
		b.highest, b.by = number, from
	}
}

func (a *Agent) hearBegin(now node.Time, order *wire.Begin) {
	b := &a.beginning
	stale := order.Boot != a.cfg.Boot || order.Base == b.base
	impossible := order.Base >= wire.MaxBase || order.Mode > len(a.zone.Modes) || order.Out != 0 && !zone.Sparable(a.zone, order.Out)
	if stale || impossible || !a.replica.Unbegun() {
		return
	}
	b.order, b.base, b.started, b.askAt, b.unheard = order, order.Base, now, now, fieldNodes(a.zone, a.cfg.Standbys)
}

func (b *beginning) hear(m *link.Message, body codec.Value) {
	if known, ok := body.(*wire.Recovery); ok {
		b.learn(m.From, max(known.Term, known.Epoch))
		b.ran = b.ran || known.Ran
		b.unheard = slices.DeleteFunc(b.unheard, func(id node.ID) bool { return id == m.From })
	}
}

// begin goes on with the survey, and after it has the replica found a log. It returns when it is next due.
func (a *Agent) begin(now node.Time) node.Time {
	b := &a.beginning
	if a.replica.Recovered() {
		b.backup = time.Time{} // any later loss has another cause
	}
	if b.order == nil {
		return node.Never
	}
	if until := b.started + surveyWait + a.surveyTrips(); len(b.unheard) > 0 && now < until {
		if now >= b.askAt {
			b.askAt = now + surveyInterval
			for _, id := range b.unheard {
				a.link.Send(now, id, &wire.Recover{})
			}
		}
		return min(until, b.askAt)
	}
	unfit := func(n wire.Note) bool {
		return !zone.Holdable(a.zone, n.Hold) && !n.Orders() && n.Subject != wire.ModeOrder
	}
	holds, modes := slices.DeleteFunc(b.order.Holds, unfit), confirmed(a.zone, b.order)
	if b.highest > 0 || b.ran {
		holds = append(holds, ledger.Relearned)
	}
	by, highest := a.replica.Highest()
	if b.highest > highest {
		by, highest = b.by, b.highest
	}
	b.order = nil
	if highest >= b.base {
		b.refusal = wire.Unbegun{Refused: b.base, Known: highest, By: by}
	} else {
		a.replica.Found(now, b.base, b.explained(holds), modes)
		a.replica.AwaitWitnesses(b.unheard...)
	}
	return node.Never
}

// surveyTrips is what the survey allows for the slowest link that it still waits for.
func (a *Agent) surveyTrips() time.Duration {
	wait := 4 * a.replica.RoundTrip()
	for _, id := range a.beginning.unheard {
		wait = max(wait, 2*a.link.Patience(id))
	}
	return wait
}

// confirmed is what a log starts with, given what an operator confirms. An empty log never
// means normal: in a zone that has modes or switches, the devices are read first.
func confirmed(planned *plan.Zone, order *wire.Begin) node.Modes {
	m := node.Modes{Ordered: order.Mode, Stated: order.Stated && zone.Modal(planned), Unknown: zone.Modal(planned), Out: order.Out, Doubted: order.Doubted, Plain: order.Plain}
	m.ByBegin = m.Stated
	return m
}
