package zone

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// relayState is what the leader keeps for one relay, beyond what the rule needs.
type relayState struct {
	peer.Contact
	// pairs are the ordered pairs in which it is the backup.
	pairs []int
	// chained is set if it is in any ordered pair.
	chained bool

	// report is the newest, which came at heardAt.
	report  wire.RelayReport
	heardAt node.Time
	// pass names its device and settings, or is 0 until this boot has said.
	pass uint64
	// settings are as in the last report that said, from any boot.
	settings device.Settings
	// holding is as in the last report, from any boot.
	holding bool
	// fenced is set from its node's word that a change of plan is under way, until its next report.
	fenced bool
	person
	// askedBack is the number of the first grant since an operator asked it back. letIn is their word to let it in, until the next epoch.
	askedBack uint64
	letIn     bool
	// sinceOrder is the number of the first grant since the last order for a mode.
	sinceOrder uint64
	// toldOut is the relay that its last grant said was out.
	toldOut node.ID
	// leased is about the earliest that its grants let its device stay on a leased group.
	leased node.Time
	// lastLease is the latest that any lease which it was granted can count from.
	lastLease node.Time
	// proving is set while its device is left to end, by its own timer, a lease that it may already have overstayed.
	// read is set once this boot has given a reading.
	proving, read bool
	// behind, unless it is 0, is when it began to wait for a move down. It has been told of no epoch since.
	behind node.Time
	// cramped is set while a move waits for a fresher stamp, and starved while no stamp would do.
	cramped, starved bool
	// sureAt is when it last said that its device could be read.
	sureAt node.Time
	// number and granted are those of the last grant; told is the last epoch sent that names its group.
	number  uint64
	granted plan.Group
	told    uint64
	// owed is what told has been since grant owedBy. An answer to that or a later one with an older epoch shows that it missed a notice,
	// which is sent again. After two misses, its vouchers may be at fault, and it gets the certificate.
	owed, owedBy uint64
	misses       int
	sent         node.Time
	// moved is the number of the last grant that named a group.
	moved uint64
	// ahead is set once it has a grant for the epoch in flight, and so may hold that epoch.
	ahead bool
	// renewed is when a grant last gave it a lease, which it needs once a period.
	renewed   node.Time
	period    time.Duration
	renewDue  bool
	moveAfter node.Time
	attempt   attempt

	lost bool
	// slow is set if it can keep no lease at trip, its round trip lately.
	slow       bool
	trip       time.Duration
	steadiness steadiness
	// floor is what the next epoch keeps it at or above.
	floor plan.Group
}

func (l *Leader) meetRelays() {
	l.relays = make([]relayState, len(l.zone.Relays))
	for r := range l.relays {
		relay, planned := &l.relays[r], &l.zone.Relays[r]
		relay.Contact = peer.New(node.Relay(l.zone.Index, r), planned.WriteBound)
		relay.renewDue = true
		// The log may be from an earlier plan, in which the default had another number.
		if l.relayHeld(r) {
			relay.floor = planned.Default()
		} else if len(l.saved.Floors) == len(l.relays) {
			relay.floor = min(l.saved.Floors[r], planned.Default())
		}
		l.horizon = max(l.horizon, node.AtMost(planned.Lease+planned.Stagger))
	}
	l.meetPeople()
	for i := range l.ordered.Pairs {
		if pair := &l.ordered.Pairs[i]; pair.Ordered {
			l.relays[pair.Backup].pairs = append(l.relays[pair.Backup].pairs, i)
			l.relays[pair.Backup].chained, l.relays[pair.Primary].chained = true, true
		}
	}
}

func (l *Leader) hearRelay(m *link.Message, body codec.Value) {
	r := m.From.Index()
	if m.From.Zone() != l.zone.Index || r >= len(l.relays) {
		return
	}
	relay, top := &l.relays[r], l.zone.Relays[r].Groups()
	if relay.Meet(m) {
		relay.report, relay.granted, relay.told, relay.pass, relay.leased = wire.RelayReport{}, plan.Inactive, 0, 0, 0
		relay.read, relay.own = false, plan.Inactive
		relay.steadiness.restarted(m.Arrived)
		l.known.Restarted(r)
	}
	if _, fenced := body.(*wire.Fenced); fenced && m.Newest {
		relay.fenced = true
	}
	report, ok := body.(*wire.RelayReport)
	if !ok || !m.Newest || report.Term != l.term || report.Answered > relay.number || report.Group > top && !report.Local {
		return
	}
	l.hearOfLogs(report.First)
	l.hearOfPerson(m.Arrived, r, report)
	l.followRelease(m, r, report)
	l.watchFoundLease(m.SentAfter, r, report)
	if !report.Unsure || !relay.Answered {
		relay.sureAt = m.Arrived
	}
	relay.pass, relay.holding = cmp.Or(report.Pass, relay.pass), report.Holding
	relay.settings, relay.fenced = cmp.Or(report.Settings, relay.settings), false
	if (report.WatchdogFailed || l.overstayed(m.SentAfter, r, report)) && relay.pass == l.pass(r) {
		l.revoke(r)
	}
	relay.leased = m.SentAfter + node.AtLeast(min(report.Remaining, l.zone.Relays[r].Lease))
	// A node that cannot hear still tells its news. That ends no silence.
	if !relay.Awaited || report.Answered > relay.report.Answered {
		relay.Progressed(m.Arrived)
	}
	relay.Heard(m)
	l.pace.Answered(m)
	if report.Group != relay.report.Group && report.Group == relay.granted {
		relay.renewed = relay.sent
	}
	relay.report, relay.heardAt = *report, m.Arrived
	if report.Epoch >= relay.owed {
		relay.misses = 0
	} else if report.Answered >= relay.owedBy { // on a slow link, a later grant may always be on its way
		relay.told, relay.owed, relay.owedBy, relay.misses = report.Epoch, report.Epoch+1, relay.number, relay.misses+1
	}
	l.known.Answered(r, report, m)
	if wait := relay.attempt.answered(report, l.period/4); wait > 0 {
		relay.moveAfter = m.Arrived + wait
	}
	if report.Answered < relay.number {
		relay.StillOwes()
	} else {
		relay.granted = plan.Inactive
	}
}

// watchRelays starts each round of renewals, and decides which relays the next epoch pins.
func (l *Leader) watchRelays(now node.Time) {
	if now >= l.sweepAt {
		l.sweep(now)
	}
	leasing := l.leasing()
	l.owing = 0
	for r := range l.relays {
		relay := &l.relays[r]
		l.confirm(now, &relay.Contact)
		if report := &relay.report; report.Settling && l.reached(now, relay.heardAt+node.AtMost(l.zone.Relays[r].SwitchTime)) {
			report.Busy, report.Settling = false, false
		}
		lost := relay.Silent(now, l.alarm) || relay.report.Unsure && l.reached(now, relay.sureAt+peer.LeastSilence)
		unsteady := l.unsteady(now, &relay.steadiness, lost)
		if relay.lost = lost; relay.Awaited && !lost {
			l.owing++
		}
		switch relay.starved = l.starves(now, r); {
		case unsteady || relay.starved || !leasing || relay.Answered && !l.leasable(r) || relay.slow || l.relayHeld(r):
			relay.floor = l.zone.Relays[r].Default()
		case !relay.Answered: // keep what the last epoch had until it is heard, or given up
		case relay.report.Resting:
			relay.floor = min(relay.report.Group, l.zone.Relays[r].Default())
		default:
			relay.floor = 0
		}
	}
	l.reached(now, l.sweepAt)
}

// leasable reports whether a relay's very device has been seen to leave a leased group by itself.
func (l *Leader) leasable(r int) bool {
	relay := &l.relays[r]
	logged := relay.pass != 0 && relay.pass == l.pass(r)
	trusted := !relay.report.Untested && !relay.report.WatchdogFailed
	return l.zone.Relays[r].Leased() && logged && trusted && !relay.report.Unwritable
}
