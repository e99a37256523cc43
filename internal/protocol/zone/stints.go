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
	// It also ends once its node has been unable to read or move the relay for leastPatience. Most likely the fault is the
	// relay's or its modem's, so that doubles, up to mostPatience. Each new order starts it afresh.
	leastPatience, mostPatience = 10 * time.Second, time.Minute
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
	// orders is the last that patience was reset for.
	orders lastOrder
}

// lastOrder changes with each order, and with each start or end of one.
type lastOrder struct {
	mode  int
	epoch uint64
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
	// spokeAt is the last word of any kind from the node that serves.
	spokeAt   node.Time
	nodeCheck nodeCheck
	// troubledAt is since when the relay has been out of reach, or has failed to make its move. Otherwise it is Never.
	troubledAt node.Time
	patience   time.Duration
	// failedAt is when the stint was found to have failed, or Never.
	failedAt node.Time
	spare    spare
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
			st.pairs[r].spare = spare{id: st.spareOf(r)}
			if !st.pairs[r].added {
				st.pairs[r].spare = spare{id: st.spareOf(r), callAt: st.elected + firstCall}
			}
		}
	}
}

// begin starts the stint that the log has.
func (st *stints) begin(now node.Time, r int) {
	p, count := &st.pairs[r], st.log.saved.Stints.Of(r)
	*p = pair{
		exists: count != 0 || st.configured(r), count: count, first: st.leases.relays[r].number + 1, rightsEnd: p.rightsEnd,
		spokeAt: now, troubledAt: node.Never, patience: min(2*p.patience, mostPatience), failedAt: node.Never,
		spare: p.spare,
	}
	st.leases.forgetLife(r, count.Node(st.zone.Index, r))
	if p.spare.id != st.spareOf(r) {
		p.spare = spare{id: st.spareOf(r)}
	}
}

func (st *stints) configured(r int) bool { return slices.Contains(st.standbys, r) }

func (st *stints) paired(r int) bool { return r < len(st.pairs) && st.pairs[r].exists }

func (st *stints) anyPaired() bool {
	return slices.ContainsFunc(st.pairs, func(p pair) bool { return p.exists })
}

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
	if m.From == p.spare.id {
		p.spare.hear(m, report, st.term)
		return false
	}
	if st.vacant(r) || (reports && report.Answered < p.first) {
		return false
	}
	p.spokeAt = m.Arrived
	p.nodeCheck.hear(body, st.term)
	m.Boot ^= st.number(r) << 32
	return true
}

// watch finds the stints that have failed, and calls the spares.
func (st *stints) watch(now node.Time) {
	orders := lastOrder{st.log.saved.Modes.Ordered, st.log.ordered}
	ordered := orders != st.orders
	st.orders = orders
	for r := range st.pairs {
		p, relay := &st.pairs[r], &st.leases.relays[r]
		if !p.exists {
			continue
		}
		balks := st.owesMove(r) && (relay.attempt.failed || relay.report.Unwritable)
		p.troubledAt = since(p.troubledAt, now, relay.lost || balks)
		least := max(leastPatience, 3*st.zone.Relays[r].WriteBound)
		if doesItsJob := !st.leases.unseen(r) && !st.owesMove(r); doesItsJob || ordered || p.patience < least {
			p.patience = least
		}
		p.failedAt = since(p.failedAt, now, st.fails(now, r))
		st.call(now, r)
	}
}

// owesMove reports whether a relay was last seen off the group that the log gives it.
func (st *stints) owesMove(r int) bool {
	return st.leases.relays[r].report.Group != st.log.certificate.Groups[r] && !st.leases.people.have(r)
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
	cannotMove := relay.report.Unwritable && st.owesMove(r)
	if (!relay.lost && !cannotMove) || relay.fenced {
		return false
	}
	silence := max(deadAfter, 3*st.link.Patience(relay.ID))
	dead := relay.lost && relay.Awaited && st.reached(now, max(p.spokeAt, relay.AskedAt)+silence)
	return dead || st.reached(now, p.troubledAt+p.patience)
}

// callSpares has each called at once, unless it owes an answer already.
func (st *stints) callSpares(now node.Time) {
	for r := range st.pairs {
		if s := &st.pairs[r].spare; !s.awaited {
			s.callBy(now)
		}
	}
}

// relievable reports whether the spare has answered lately, and since the stint failed. A leader that was itself cut off so changes nothing.
func (st *stints) relievable(now node.Time, r int) bool {
	p := &st.pairs[r]
	return p.spare.answered && p.spare.answeredAt > p.failedAt && now-p.spare.answeredAt < deadAfter
}

// yields reports whether a node has failed, and its spare is ready. It then gets no more rights, since each would put the takeover off.
func (st *stints) yields(now node.Time, r int) bool {
	if !st.paired(r) {
		return false
	}
	p := &st.pairs[r]
	return p.spare.answeredAt > p.failedAt && st.spareState(now, r) == wire.SpareAnswers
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
func (st *stints) mayGiveRight(now node.Time, r int) bool {
	ending := st.log.flight != nil && st.log.flight.Stints.Of(r) != st.pairs[r].count
	return st.leases.relays[r].Usable.Set && !ending && !st.yields(now, r)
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
	return st.mayGiveRight(now, r) && now-stamped <= max(oldestStamp-relay.Reading(), freshest)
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
func (st *stints) note(now node.Time, r int, g *wire.Grant) {
	if !st.paired(r) {
		return
	}
	p, relay := &st.pairs[r], &st.leases.relays[r]
	g.Stint, g.StandBy = st.number(r), st.vacant(r)
	moves, probes := g.Group != plan.Inactive && g.Group != relay.report.Group, relay.report.Unwritable && !relay.lost
	if (moves || probes) && st.mayGiveRight(now, r) {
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
