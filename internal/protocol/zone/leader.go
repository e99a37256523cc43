// Package zone holds the decisions of a zone's leader. It sends through a Link, and knows the log only as a Replica.
package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/pace"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Leader coordinates a zone for one term. Each step looks at the whole zone afresh and does
// whatever the rule allows, so a newer epoch simply retargets a switch in progress.
type Leader struct {
	cfg           *node.Config
	zone, ordered *plan.Zone
	link          Link
	replica       Replica
	term          uint64

	// saved is the state as certified; flight is the entry on its way, if any.
	saved, flight *ledger.Entry
	certificate   *node.Certificate
	// proof has the certificate, and the vouchers for its notices.
	proof    *wire.Proof
	elected  node.Time
	deferral deferral
	// holds and passes are as the next epoch will have them.
	holds  []wire.Hold
	passes []wire.Pass
	desk   desk
	early  []earlyOrder
	// certifiedPasses has those of saved, by relay.
	certifiedPasses []wire.Pass
	reads           []Read
	timings         timings
	// keyGeneration is that of the keys when the last epoch was proposed.
	keyGeneration uint64
	notices       notices
	pace          *pace.Zone
	// owing counts the relays that have yet to answer, and are not given up.
	owing int

	// modes is as the next epoch will have it. change is nil while the relays are on their ladders.
	modes  node.Modes
	change *switching.Change
	// phased is when this leader last certified another phase, or was elected.
	phased node.Time

	known  *switching.Zone
	relays []relayState
	stays  stays
	// recalled are the epochs of earlier terms whose certificates relays have given.
	recalled []uint64
	sites    []siteState
	// siteAt maps a site's index in the plan to its place in sites.
	siteAt map[int]int
	// horizon is how far ahead a lease granted now can reach.
	horizon time.Duration

	// permitted covers all that the sites may do within the horizon; wished adds what they
	// are waiting for. The other two are for trying a permit and for assigning.
	permitted, wished, trial, target table

	// relaysTurn is set while permits wait for relays to move down.
	relaysTurn bool

	// period is the time between renewals; sweepAt is when the next are due.
	period         time.Duration
	swept, sweepAt node.Time
	// relayTrip is the median round trip to the relays, as of the last sweep. It rises slowly
	// and falls at once.
	relayTrip time.Duration
	alarm     *node.Alarm
}

// table is the coordination table for an envelope, evaluated only when that changes.
type table struct {
	caps, evaluated plan.Envelope
	result          *plan.Table
}

func newTable(zone *plan.Zone) table {
	return table{caps: make(plan.Envelope, len(zone.Sites)), result: zone.NewTable()}
}

func (t *table) get() *plan.Table {
	if t.evaluated == nil || !slices.Equal(t.caps, t.evaluated) {
		t.result.Evaluate(t.caps)
		t.evaluated = append(make(plan.Envelope, 0, len(t.caps)), t.caps...)
	}
	return t.result
}

// New returns the leader of a term that has just begun.
func New(now node.Time, setup Setup) *Leader {
	zone := setup.Zone
	l := &Leader{
		cfg: setup.Config, zone: zone, ordered: setup.Ordering, link: setup.Link, replica: setup.Replica, term: setup.Replica.Term(),
		alarm: new(node.Alarm), pace: pace.New(len(zone.Sites)), saved: setup.Replica.Head(), known: switching.New(now, setup.Ordering),
		permitted: newTable(zone), wished: newTable(zone), trial: newTable(zone), target: newTable(zone),
	}
	l.holds, l.desk, l.elected = l.saved.Holds, newDesk(l.saved), now
	if l.desk.liftGone(zone) {
		l.holds = l.desk.book.Holds()
	}
	for r := range zone.Relays {
		l.passes = append(l.passes, l.saved.Pass(r))
	}
	l.certifiedPasses = slices.Clone(l.passes)
	l.stays.present = make([]stay, len(zone.Relays))
	l.timings = timings{changed: node.Never, moves: make([]timedMove, len(zone.Relays))}
	l.meetRelays()
	l.meetSites(setup.Overheard)
	l.meetModes(now)
	lastWord, busy := setup.Replica.Predecessor()
	l.deferral = newDeferral(lastWord, busy, l.saved.Groups)
	return l
}

// Term is the one for which it leads.
func (l *Leader) Term() uint64 { return l.term }

// Elected is when that began.
func (l *Leader) Elected() node.Time { return l.elected }

// Granting reports whether the term's first epoch is certified.
func (l *Leader) Granting() bool { return l.certificate != nil }

// HearRelay takes in a relay's message.
func (l *Leader) HearRelay(now node.Time, m *link.Message, body codec.Value) {
	l.hearRelay(m, body)
	l.hearStays(m, body)
	l.hearEvidence(body)
	l.timings.hearRelay(now, l, m.From)
}

// HearSite takes in a site's message.
func (l *Leader) HearSite(now node.Time, m *link.Message, body codec.Value) {
	before := l.status(m.From)
	l.hearSite(m, body)
	if l.status(m.From) != before {
		l.timings.hearChange(now)
	}
}

// Step does whatever is due, and returns when to call it again.
func (l *Leader) Step(now node.Time) node.Time {
	l.alarm.Clear()
	l.certify(now)
	if l.certificate != nil {
		l.takeEarlyOrders()
		l.watchSites(now)
		l.pace.Working(now, l.unsaved(), l.moving())
		l.watchSwitches(now)
		l.watchReleases()
		l.watchRelays(now)
		l.watchChange(now)
		l.watchDeferral(now)
		l.permit(now)
		l.grant(now)
		l.grantAhead(now)
		l.answerSites(now)
	}
	l.propose(now)
	if l.certificate != nil {
		l.notify(now) // last, since nothing waits for it
	}
	l.timings.follow(now, l)
	return l.alarm.At()
}

// reached reports whether a time has come, and otherwise asks to be woken then.
func (l *Leader) reached(now, at node.Time) bool { return l.alarm.Reached(now, at) }
