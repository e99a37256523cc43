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

// A relay with a standby has two nodes, and the log says whose stint it is. A node writes only under a right, as in rights.go.
// The leader waits out every right, and only then logs the next stint. So that entry shows any later leader that the last node
// can write no more. To the rest of the leader, a new stint is a restart.
//
// Safety never rests on who serves. All that decides when to change is only timing.

const (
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
	rights *rights

	// standbys are the relays that are configured to have one, as last taken up.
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
	// vacancy counts only while that is 0.
	vacancy vacancy
	// first is the number of the stint's first grant in this term.
	first uint64
	// spokeAt is the last word of any kind from the node that serves.
	spokeAt   node.Time
	hearing   hearing
	nodeCheck nodeCheck
	// troubledAt is since when the relay has been out of reach, or has failed to make its move. Otherwise it is Never.
	troubledAt node.Time
	patience   time.Duration
	// failedAt is when the stint was found to have failed, or Never.
	failedAt node.Time
	// spares has the first node and the standby, for as long as each does not serve.
	spares [2]spare
}

// vacancy is the time before a relay's first stint. Its nodes may have rights that no entry bounds: the first node from when it
// was alone, and either from a log that is lost. A node gives those up as it answers a call.
type vacancy struct {
	firstMayWrite, standbyMayWrite bool
	// By over they have ended anyway.
	over node.Time
}

func side(id node.ID) int {
	if id.IsStandby() {
		return 1
	}
	return 0
}

func (p *pair) spare(id node.ID) *spare { return &p.spares[side(id)] }

// meet takes up the log's stints. A relay that has lost its standby keeps its pair until its first node serves.
func (st *stints) meet() {
	st.standbys, st.rights = st.cfg.Standbys, newRights(st.tenure, st.log, st.leases)
	if len(st.standbys)+len(st.log.saved.Stints) == 0 {
		return
	}
	st.pairs = make([]pair, len(st.zone.Relays))
	for r := range st.pairs {
		if st.configured(r) || st.log.saved.Stints.Of(r) != 0 {
			st.begin(st.elected, r)
		}
		if st.paired(r) && !st.vacant(r) {
			st.spareOf(r).putOff(st.elected + firstCall)
			st.pairs[r].hearing = hearingAtElection(st.log.saved, r)
		}
	}
}

// reconfigure takes up the standbys that a reload has added or removed. An entry in flight may still give a stint.
func (st *stints) reconfigure(now node.Time) {
	if st.log.flight != nil || slices.Equal(st.standbys, st.cfg.Standbys) {
		return
	}
	st.standbys = st.cfg.Standbys
	if st.pairs == nil {
		st.pairs = make([]pair, len(st.zone.Relays))
	}
	for r := range st.pairs {
		if p := &st.pairs[r]; p.count == 0 && p.exists != st.configured(r) {
			st.begin(now, r)
			st.tell(r, st.log.certificate.Epoch, true)
		}
	}
}

// begin starts the stint that the log has.
func (st *stints) begin(now node.Time, r int) {
	p, count := &st.pairs[r], st.log.saved.Stints.Of(r)
	serving, moves := count.Node(st.zone.Index, r), len(st.zone.Relays[r].Others) > 0
	var spares [2]spare
	if count != 0 {
		spares[side(serving.Twin())] = *p.spare(serving.Twin())
	}
	*p = pair{
		exists: count != 0 || st.configured(r), count: count, first: st.leases.relays[r].number + 1,
		spokeAt: now, troubledAt: node.Never, patience: min(2*p.patience, mostPatience), failedAt: node.Never,
		vacancy: vacancy{moves, moves && st.log.saved.Modes.Unknown, now + node.AtMost(node.LongestRight)}, spares: spares,
	}
	st.leases.forgetLife(r, serving)
}

func (st *stints) configured(r int) bool { return slices.Contains(st.standbys, r) }

func (st *stints) paired(r int) bool { return r < len(st.pairs) && st.pairs[r].exists }

func (st *stints) anyPaired() bool {
	return slices.ContainsFunc(st.pairs, func(p pair) bool { return p.exists })
}

// vacant reports whether a relay has two nodes, and neither serves.
func (st *stints) vacant(r int) bool { return st.paired(r) && st.pairs[r].count == 0 }

// spareOf is the node that would take over.
func (st *stints) spareOf(r int) *spare { return st.pairs[r].spare(st.leases.relays[r].ID.Twin()) }

// standsBy reports whether one of a paired relay's nodes does not serve it.
func (st *stints) standsBy(id node.ID) bool {
	return st.vacant(id.Index()) || id != st.leases.relays[id.Index()].ID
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
	if m.From.Zone() != st.zone.Index || r >= len(st.zone.Relays) || (m.From.IsStandby() && !st.paired(r)) {
		return false
	}
	if !st.paired(r) {
		st.rights.hear(r, m)
		return true
	}
	p := &st.pairs[r]
	report, reports := body.(*wire.RelayReport)
	if st.standsBy(m.From) {
		p.spare(m.From).hear(m, report, st.term)
		if reports && st.vacant(r) && st.log.saved.Modes.Unknown {
			st.leases.people.recallLost(r, report.Chosen)
		}
		return false
	}
	if reports && report.Answered < p.first {
		return false
	}
	st.rights.hear(r, m)
	p.spokeAt, p.hearing = m.Arrived, notMissed
	p.nodeCheck.hear(body, st.term)
	m.Boot ^= st.number(r) << 32
	return true
}

// watch finds the stints that have failed, and calls the spares.
func (st *stints) watch(now node.Time) {
	st.reconfigure(now)
	orders := lastOrder{st.log.saved.Modes.Ordered, st.log.ordered}
	ordered := orders != st.orders
	st.orders = orders
	for r := range st.pairs {
		p, relay := &st.pairs[r], &st.leases.relays[r]
		if !p.exists {
			continue
		}
		p.troubledAt = since(p.troubledAt, now, relay.lost || st.balks(r))
		least := max(leastPatience, 3*st.zone.Relays[r].WriteBound)
		if doesItsJob := !st.leases.unseen(r) && !st.owesMove(r); doesItsJob || ordered || p.patience < least {
			p.patience = least
		}
		p.failedAt = since(p.failedAt, now, st.fails(now, r))
		for _, id := range [...]node.ID{relay.ID, relay.ID.Twin()} {
			if st.standsBy(id) {
				st.call(now, id)
			}
		}
	}
}

// balks reports whether a relay's node cannot write to it, or has failed to make its move.
func (st *stints) balks(r int) bool {
	relay := &st.leases.relays[r]
	return relay.report.Unwritable || (relay.attempt.failed && st.owesMove(r))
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
	deadAt := max(p.spokeAt, relay.AskedAt) + silence
	dead := relay.lost && relay.Awaited && (p.hearing == missedSinceAnEarlierTerm || st.reached(now, deadAt))
	return dead || st.reached(now, p.troubledAt+p.patience)
}

// timedOnlyAPause reports whether a paired node's first answer of the term is far quicker than its round trip. An agent that
// did not lead may have timed it only as it woke from a pause, and would wait three times that before a takeover.
func (st *stints) timedOnlyAPause(r int) bool {
	relay := &st.leases.relays[r]
	return st.paired(r) && !relay.Answered && st.link.RoundTrip(relay.ID) > slowStampTrip+2*st.link.LastTrip(relay.ID)
}

// callSpares has each called at once, unless it owes an answer already.
func (st *stints) callSpares(now node.Time) {
	for r := range st.pairs {
		if s := st.spareOf(r); !s.awaited {
			s.callBy(now)
		}
	}
}

// relievable reports whether the spare has answered lately, and since the stint failed. A leader that was itself cut off so changes nothing.
func (st *stints) relievable(now node.Time, r int) bool {
	s := st.spareOf(r)
	return s.answered && s.answeredAt > st.pairs[r].failedAt && now-s.answeredAt < deadAfter
}

// yields reports whether a node has failed, and its spare is ready. It then gets no more rights, since each would put the takeover off.
func (st *stints) yields(now node.Time, r int) bool {
	if !st.paired(r) {
		return false
	}
	return st.spareOf(r).answeredAt > st.pairs[r].failedAt && st.spareState(now, r) == wire.SpareAnswers
}

// next is what an entry that is proposed now says.
func (st *stints) next(now node.Time) ledger.Stints {
	next := st.log.saved.Stints
	for r := range st.pairs {
		switch p, relay := &st.pairs[r], &st.leases.relays[r]; {
		case !p.exists:
		case p.count == 0:
			next = next.With(r, st.firstStint(now, r))
		case !st.configured(r) && !relay.ID.IsStandby():
			// Until it has answered in its stint, it may take itself to have been alone all along.
			if relay.report.Answered >= p.first {
				next = next.With(r, 0)
			}
		case st.relievable(now, r) && st.reached(now, st.rights.ends[r]):
			next = next.With(r, p.count+1)
		}
	}
	return next
}

// firstStint ends a vacancy, or is 0 while that must last. It goes to the standby only if the first node is not heard.
func (st *stints) firstStint(now node.Time, r int) ledger.Stint {
	v, first, standby := st.pairs[r].vacancy, &st.pairs[r].spares[0], &st.pairs[r].spares[1]
	unbounded := (v.firstMayWrite && !first.answered) || (v.standbyMayWrite && !standby.answered)
	switch {
	case !st.configured(r), !st.reached(now, st.rights.ends[r]), unbounded && !st.reached(now, v.over):
		return 0
	case standby.answered && !first.answered:
		return 2
	}
	return 1
}

// nextRight is the length of rights that such an entry has.
func (st *stints) nextRight(now node.Time) time.Duration {
	if st.pairs == nil {
		return st.log.saved.Right
	}
	return st.rights.next(now, st.paired)
}

// certified follows the certificate of an epoch. The first of a term tells of every stint.
func (st *stints) certified(now node.Time, epoch uint64, whole bool) {
	for r := range st.pairs {
		changed := st.pairs[r].count != st.log.saved.Stints.Of(r)
		if changed {
			st.begin(now, r)
		}
		if changed || whole {
			st.tell(r, epoch, changed)
		}
	}
}

func (st *stints) tell(r int, epoch uint64, isNew bool) {
	if st.paired(r) {
		st.cfg.Outside.Emit(node.Serving{Node: st.leases.relays[r].ID, Stint: st.number(r), Epoch: epoch, Term: st.term, New: isNew, Removed: !st.configured(r)})
	}
}

// mayGiveRight reports whether a relay's node has a usable stamp, and no entry ends its stint or withholds its rights.
func (st *stints) mayGiveRight(now node.Time, r int) bool {
	ending := st.log.flight != nil && st.log.flight.Stints.Of(r) != st.pairs[r].count
	return st.leases.relays[r].Usable.Set && !ending && !st.log.withholds(r) && !st.yields(now, r)
}

// mayMove reports whether a relay needs no right, or can be given one that lasts long enough for a move.
func (st *stints) mayMove(now node.Time, r int) bool {
	return !st.paired(r) || (st.mayGiveRight(now, r) && st.rights.suffices(now, r))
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
	relay := &st.leases.relays[r]
	moves, probes := g.Group != plan.Inactive && g.Group != relay.report.Group, relay.report.Unwritable && !relay.lost
	if !st.paired(r) {
		mayHaveLeft := g.Group != plan.Inactive && !st.leases.only(r, g.Group)
		if moves || probes || mayHaveLeft {
			g.Until = min(g.Expiry(), st.rights.forSoleNode(now, r, g))
		}
		return
	}
	g.Stint, g.StandBy = st.number(r), st.vacant(r)
	g.Chosen = st.chosen(r)
	if (moves || probes) && st.mayGiveRight(now, r) {
		g.Until = min(g.Expiry(), st.rights.giveInStint(r))
	}
}

// bypasses lists those that the spares remember.
func (st *stints) bypasses() (out []node.ID) {
	for r := range st.pairs {
		for _, s := range st.pairs[r].spares {
			out = append(out, s.out, s.outBefore)
		}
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
