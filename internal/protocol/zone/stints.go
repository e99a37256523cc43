package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A relay with a standby has two nodes, and the log says whose stint it is. A node writes only under a right, which ends a fixed
// time after the usable stamp that its grant quotes. The leader waits out every right, and only then logs the next stint.
// So that entry shows any later leader that the last node can write no more. To the rest of the leader, a new stint is a restart.
//
// Safety never rests on who serves. All that decides when to change is only timing.

const (
	// rightLasts is how long after a stamp its node may write.
	rightLasts = 5 * time.Second
	// oldestStamp leaves a move the rest of that, to arrive, to wake a modem and to read the relay.
	oldestStamp = 2 * time.Second
	// A stint ends once its node has said nothing at all for deadAfter. That outlasts a busy machine's delays.
	deadAfter = 2 * time.Second
	// It also ends once its relay has been out of reach for leastPatience. Most likely the modem is dead, so that doubles, up to mostPatience.
	leastPatience, mostPatience = 10 * time.Second, 10 * time.Minute
	// The spare is called every callEvery, or every callAgain until it answers. A new leader's own relays come first.
	callEvery, callAgain, firstCall = 30 * time.Second, 5 * time.Second, time.Second
)

// stints decides which node serves each relay that has two.
type stints struct {
	*tenure
	log    *log
	leases *leases

	// standbys are the relays that are configured to have one.
	standbys []int
	// pairs has one for each relay, or is empty if none has a standby.
	pairs []pair
}

// pair is a relay's two nodes.
type pair struct {
	exists bool
	// count is that of the relay's stints, as certified. With none, neither node serves.
	count ledger.Stint
	// added is set until the first stint, if the first node may have grants from before it had a standby. Those never expire.
	added bool
	// first is the number of the stint's first grant in this term.
	first uint64
	// By rightsEnd, every right that any leader has given is over.
	rightsEnd node.Time
	// spokeAt is the last word of any kind from the node that serves. lostAt is when the relay was given up, or Never.
	spokeAt, lostAt node.Time
	patience        time.Duration
	// failedAt is when the stint was found to have failed, or Never.
	failedAt node.Time
	spare    spare
}

// spare is the node that does not serve. It is told so, and of any bypass, which it must remember as its twin does.
type spare struct {
	boot uint64
	// Its last answer left it after answeredAt, if it has given one.
	answered         bool
	answeredAt       node.Time
	calledAt, callAt node.Time
	toldOut          node.ID
	// out and outBefore are as in that answer.
	out, outBefore node.ID
}

func (st *stints) configure(standbys []int) { st.standbys = standbys }

// meet takes up the log's stints. A relay that has lost its standby keeps its pair until its first node serves.
func (st *stints) meet() {
	if len(st.standbys)+len(st.log.saved.Stints) == 0 {
		return
	}
	st.pairs = make([]pair, len(st.zone.Relays))
	for r := range st.pairs {
		if st.configured(r) || st.log.saved.Stints.Of(r) != 0 {
			st.pairs[r].rightsEnd = st.elected + node.AtMost(rightLasts) // a deposed leader has only stamps from before then
			st.begin(st.elected, r)
			st.pairs[r].added = st.vacant(r) && len(st.zone.Relays[r].Others) > 0 && !st.log.saved.Modes.Unknown
			if !st.pairs[r].added {
				st.pairs[r].spare.callAt = st.elected + firstCall
			}
		}
	}
}

// begin starts the stint that the log has.
func (st *stints) begin(now node.Time, r int) {
	p, count := &st.pairs[r], st.log.saved.Stints.Of(r)
	*p = pair{
		exists: count != 0 || st.configured(r), count: count, first: st.leases.relays[r].number + 1, rightsEnd: p.rightsEnd,
		spokeAt: now, lostAt: node.Never, patience: min(2*p.patience, mostPatience), failedAt: node.Never,
	}
	st.leases.forgetLife(r, count.Node(st.zone.Index, r))
}

func (st *stints) configured(r int) bool { return slices.Contains(st.standbys, r) }

func (st *stints) paired(r int) bool { return r < len(st.pairs) && st.pairs[r].exists }

// vacant reports whether a relay has two nodes, and neither serves.
func (st *stints) vacant(r int) bool { return st.paired(r) && st.pairs[r].count == 0 }

// spareOf is the node that is told that it does not serve. A standby that is added cannot, until the first node has been told so.
func (st *stints) spareOf(r int) node.ID {
	if st.pairs[r].added {
		return st.leases.relays[r].ID
	}
	return st.leases.relays[r].ID.Twin()
}

// number names a relay's stint, or is 0. A new log counts from above any that an older one has had.
func (st *stints) number(r int) uint64 {
	if st.pairs[r].count == 0 {
		return 0
	}
	return st.log.saved.Began + uint64(st.pairs[r].count)
}

// admit takes in a message from a relay's node, and reports whether it is of the present stint. It then gives it that stint's own boot.
func (st *stints) admit(m *link.Message, body codec.Value) bool {
	r := m.From.Index()
	if m.From.Zone() != st.zone.Index || !st.paired(r) {
		return !m.From.IsStandby()
	}
	p := &st.pairs[r]
	report, reports := body.(*wire.RelayReport)
	if m.From == st.spareOf(r) {
		p.spare.hear(m, report, st.term)
		return false
	}
	if st.vacant(r) || (reports && report.Answered < p.first) {
		return false
	}
	p.spokeAt = m.Arrived
	m.Boot ^= st.number(r) << 32
	return true
}

func (s *spare) hear(m *link.Message, report *wire.RelayReport, term uint64) {
	if s.boot != 0 && m.Boot != s.boot {
		*s = spare{}
	}
	s.boot = m.Boot
	if report != nil && report.Term == term && m.Newest {
		s.answered, s.answeredAt, s.out, s.outBefore = true, m.Arrived, report.Out, report.OutBefore
		s.callAt = max(s.callAt, s.calledAt+callEvery)
	}
}

// watch finds the stints that have failed, and calls the spares.
func (st *stints) watch(now node.Time) {
	for r := range st.pairs {
		p, relay := &st.pairs[r], &st.leases.relays[r]
		if !p.exists {
			continue
		}
		p.lostAt = since(p.lostAt, now, relay.lost)
		if !st.leases.unseen(r) || p.patience == 0 {
			p.patience = max(leastPatience, 3*st.zone.Relays[r].WriteBound)
		}
		p.failedAt = since(p.failedAt, now, st.fails(now, r))
		st.call(now, r)
	}
}

// since is when a condition began to hold, given when it last had, or Never if it does not.
func since(began, now node.Time, holds bool) node.Time {
	if !holds {
		return node.Never
	}
	return min(began, now)
}

// fails never goes by the age of a reading, since a quiet relay's is old when all is well. A fence is put up on purpose.
func (st *stints) fails(now node.Time, r int) bool {
	p, relay := &st.pairs[r], &st.leases.relays[r]
	if !relay.lost || relay.fenced {
		return false
	}
	silence := max(deadAfter, 3*st.link.Patience(relay.ID))
	dead := relay.Awaited && st.reached(now, max(p.spokeAt, relay.AskedAt)+silence)
	return dead || st.reached(now, p.lostAt+p.patience)
}

// call tells the spare that it does not serve, if that is due. Its answer shows that it could.
func (st *stints) call(now node.Time, r int) {
	p, relay, modes := &st.pairs[r], &st.leases.relays[r], &st.log.saved.Modes
	to, s := st.spareOf(r), &p.spare
	needed := p.failedAt != node.Never && !st.relievable(now, r) && st.reached(now, s.calledAt+deadAfter/8+st.link.Patience(to))
	if !needed && s.toldOut == modes.Out && !st.reached(now, s.callAt) {
		return
	}
	s.calledAt, s.callAt, s.toldOut = now, now+callAgain, modes.Out
	if p.added {
		s.callAt = now + firstCall // nobody serves the relay until it answers
	}
	st.alarm.Reached(now, s.callAt)
	st.link.Send(now, to, &wire.Grant{
		Term: st.term, Number: relay.number, Certificate: st.log.certificate, StandBy: true, Out: modes.Out, Unknown: modes.Unknown,
	})
}

// relievable reports whether the spare has answered lately, and since the stint failed. A leader that was itself cut off so changes nothing.
func (st *stints) relievable(now node.Time, r int) bool {
	p := &st.pairs[r]
	return p.spare.answered && p.spare.answeredAt > p.failedAt && now-p.spare.answeredAt < deadAfter
}

// next is what an entry that is proposed now says.
func (st *stints) next(now node.Time) ledger.Stints {
	next := st.log.saved.Stints
	for r := range st.pairs {
		switch p := &st.pairs[r]; {
		case !p.exists:
		case !st.configured(r) && !st.leases.relays[r].ID.IsStandby():
			next = next.With(r, 0)
		case p.added && !p.spare.answered:
		case (p.count == 0 || st.relievable(now, r)) && st.reached(now, p.rightsEnd):
			next = next.With(r, p.count+1)
		}
	}
	return next
}

// certified follows the certificate of an epoch. The first of a term tells of every stint.
func (st *stints) certified(now node.Time, epoch uint64, whole bool) {
	for r := range st.pairs {
		changed := st.pairs[r].exists && st.pairs[r].count != st.log.saved.Stints.Of(r)
		if changed {
			st.begin(now, r)
		}
		if st.pairs[r].exists && (changed || whole) {
			st.cfg.Outside.Emit(node.Serving{Node: st.leases.relays[r].ID, Stint: st.number(r), Epoch: epoch, Term: st.term, New: changed})
		}
	}
}

// mayGiveRight reports whether a relay's node has a usable stamp, and no entry is in flight that ends its stint.
func (st *stints) mayGiveRight(r int) bool {
	ending := st.log.flight != nil && st.log.flight.Stints.Of(r) != st.pairs[r].count
	return st.leases.relays[r].Usable.Set && !ending
}

// mayMove reports whether a relay needs no right, or can be given one that lasts long enough for a move.
func (st *stints) mayMove(now node.Time, r int) bool {
	if !st.paired(r) {
		return true
	}
	relay := &st.leases.relays[r]
	freshest := 2*st.replica.RoundTrip() + oldestStamp/8
	// A stamp that was long on its way is as old. A right from it would be of no use, and would put off a takeover.
	stamped := min(relay.Usable.Arrived, relay.Usable.SentAfter+2*st.link.RoundTrip(relay.ID))
	return st.mayGiveRight(r) && now-stamped <= max(oldestStamp-relay.Reading(), freshest)
}

// holdsBack reports whether a grant has to wait for a fresher stamp. One that has come is confirmed at once.
func (st *stints) holdsBack(now node.Time, r int, o offer) bool {
	relay := &st.leases.relays[r]
	if o.group == plan.Inactive || o.group == relay.report.Group || st.mayMove(now, r) {
		return false
	}
	if relay.Unconfirmed() {
		st.replica.Reconfirm(relay.Newest())
	}
	return true
}

// note completes a grant that is about to be sent. A move gets a right, and so do the probes of a relay that refuses writes.
func (st *stints) note(r int, g *wire.Grant) {
	if !st.paired(r) {
		return
	}
	p, relay := &st.pairs[r], &st.leases.relays[r]
	g.Stint, g.StandBy = st.number(r), st.vacant(r)
	moves, probes := g.Group != plan.Inactive && g.Group != relay.report.Group, relay.report.Unwritable && !relay.lost
	if (moves || probes) && st.mayGiveRight(r) {
		g.Until = min(g.Expiry(), relay.Usable.Value+rightLasts)
		p.rightsEnd = max(p.rightsEnd, relay.Usable.Arrived+node.AtMost(rightLasts))
	}
}

// bypasses lists those that the spares remember.
func (st *stints) bypasses() (out []node.ID) {
	for r := range st.pairs {
		out = append(out, st.pairs[r].spare.out, st.pairs[r].spare.outBefore)
	}
	return out
}

// tellNodes sends a message to a relay's node, and to its standby if it has one.
func (t *tenure) tellNodes(now node.Time, r int, v codec.Value) {
	t.link.Send(now, node.Relay(t.zone.Index, r), v)
	if slices.Contains(t.cfg.Standbys, r) {
		t.link.Send(now, node.Standby(t.zone.Index, r), v)
	}
}
