package zone

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A whole step looks at every relay and site, and on a busy server none of them is in the processor's cache. Most steps find
// nothing to do. So on a busy loop a zone at rest is in a lull: it takes one whole step in each tick of the slow lane, and
// in between only answers its sites and finishes its epoch. News that anything waits for ends the lull at once.
//
// To the rule a lull is only a leader that is slow, by one tick at most.

// watchfulFor is how long after news every step is whole, so that the answers which it calls for are acted on at once too.
const watchfulFor = peer.LeastSilence

// lull says when the next whole step is due.
type lull struct {
	*tenure
	log       *log
	modes     *modes
	people    *people
	switches  *switches
	leases    *leases
	sites     *sites
	timetable *timetable
	deferral  *deferral

	// until is 0 if there is no lull. None begins before watchfulUntil.
	until, watchfulUntil node.Time
	// cutShort is set from when news ends one, until the whole step that it had put off.
	cutShort bool
	// mayLease is set if a site's fall could move a relay.
	mayLease bool
}

func (u *lull) lasts(now node.Time) bool { return now < u.until }

// stir takes in news.
func (u *lull) stir(now node.Time) {
	u.cutShort = u.cutShort || u.until != 0
	u.until, u.watchfulUntil = 0, now+watchfulFor
}

// atRest reports whether no relay has a lease or a move to make, and nothing but the slow lane waits for the leader.
func (u *lull) atRest() bool {
	unsettled := !u.deferral.Over() || u.modes.unknown() || u.modes.changesMode() || u.leases.moving()
	attended := u.switches.serves != 0 || u.modes.outAskedBack || u.people.anyLocal()
	if unsettled || attended || (u.log.flight != nil && !u.log.yields) {
		return false
	}
	for r := range u.leases.relays {
		if u.leases.known.OnDefault(r) != 0 && u.zone.Relays[r].Leased() {
			return false
		}
	}
	return true
}

// consider follows a whole step, and returns when the next step is due.
func (u *lull) consider(now node.Time) node.Time {
	u.until, u.cutShort = 0, false
	if !u.pace.Busy() || now < u.watchfulUntil || !u.atRest() {
		return u.alarm.At()
	}
	until := min(u.pace.TickEnd(u.alarm.At()), u.timetable.ordersDue, u.laneDue())
	if until <= now {
		return u.alarm.At()
	}
	u.until, u.mayLease = until, u.leases.leasing() && u.zone.Leases()
	return until
}

// laneDue is when the slow lane has an epoch or its notices to send. Those have had their wait.
func (u *lull) laneDue() node.Time {
	at := node.Never
	if u.log.flight == nil && u.pace.Unproposed() {
		at = u.pace.IdleEpochAt()
	}
	if u.leases.notices.epoch < u.log.certificate.Epoch {
		at = min(at, u.pace.NoticesAt())
	}
	return at
}

// step does what cannot wait for the tick. It ends the lull if that takes a whole step.
func (u *lull) step(now node.Time, certified bool) {
	if certified {
		u.pace.Working(now, u.sites.unsaved(), false)
		u.leases.notify(now)
	}
	u.until = min(u.until, u.pace.TickEnd(now+1), u.laneDue())
	if u.lasts(now) {
		u.sites.tend(now, u.pace.IdleEpochAt())
	}
}

// isNewsOfRelay reports whether a message, which has yet to be taken in, is more than the usual answer to a poll.
func (u *lull) isNewsOfRelay(m *link.Message, body codec.Value) bool {
	report, ok := body.(*wire.RelayReport)
	if !ok || !m.Brief || m.From.Index() >= len(u.leases.relays) {
		return true
	}
	relay := &u.leases.relays[m.From.Index()]
	missedNotice := report.Epoch < relay.owed
	return relay.lost || missedNotice || !report.ShowsSame(&relay.report)
}

// heardSite is what decides whether a site's message was news.
type heardSite struct {
	status   node.Change
	boot     uint64
	standing wire.SwitchReport
}

func (u *lull) heardOf(i int) (heard heardSite) {
	s := &u.sites.all[i]
	if s.plan.Transfer {
		heard.standing = u.switches.all[i].standing
		heard.standing.Answered = 0
	}
	heard.status, heard.boot = s.status, s.Boot
	return heard
}

// isNewsOfSite reports whether what has changed since a site was as before may move a relay or a switch.
func (u *lull) isNewsOfSite(i int, before heardSite) bool {
	after := u.heardOf(i)
	if u.sites.all[i].plan.Transfer || after.boot != before.boot || after.status.Unbound != before.status.Unbound {
		return after != before
	}
	if !u.mayLease || after.status.Wish >= before.status.Wish {
		return false
	}
	var next ledger.Entry
	u.leases.draft(&next)
	return !slices.Equal(next.Groups, u.log.saved.Groups)
}
