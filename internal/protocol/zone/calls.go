package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// The spare is the one of a relay's two nodes that does not serve. The leader calls it to say so, and to tell it what both must
// remember: a bypass, a person's choice, and the epoch of an order. Its answer is the one test of whether it can take over.

const (
	// The spare is called every callEvery. Repeats slow down from soonestCall to latestCall.
	callEvery, soonestCall, latestCall = 30 * time.Second, 250 * time.Millisecond, 5 * time.Second
	// A new leader's own relays come first, and so do the moves of an order.
	firstCall, callAfterOrder = time.Second, 250 * time.Millisecond
)

// spare is the leader's conversation with that node.
type spare struct {
	boot uint64
	// Its last answer left it after answerSent, and came at answeredAt, if it has given one.
	answered               bool
	answerSent, answeredAt node.Time
	// If awaited, it has owed an answer since awaitedSince.
	awaited          bool
	awaitedSince     node.Time
	calledAt, callAt node.Time
	// told is as of the last call.
	told news
	// out, outBefore and epoch are as in its last answer.
	out, outBefore node.ID
	epoch          uint64
}

// news is what the log has for a spare to remember.
type news struct {
	out     node.ID
	chosen  plan.Group
	ordered uint64
}

// hear takes in a message. A report is nil unless it is one.
func (s *spare) hear(m *link.Message, report *wire.RelayReport, term uint64) {
	if s.boot != 0 && m.Boot != s.boot {
		*s = spare{awaited: s.awaited, awaitedSince: s.awaitedSince}
	}
	s.boot = m.Boot
	if report == nil || report.Term != term || !m.Newest {
		return
	}
	s.answered, s.answerSent, s.answeredAt = true, m.SentAfter, m.Arrived
	s.out, s.outBefore, s.epoch = report.Out, report.OutBefore, report.Epoch
	if upToDate := s.epoch >= s.told.ordered; upToDate && s.awaited {
		s.awaited, s.callAt = false, s.calledAt+callEvery
	}
}

// callBy brings the next call forward.
func (s *spare) callBy(at node.Time) { s.callAt = min(s.callAt, at) }

// putOff sets the first call.
func (s *spare) putOff(at node.Time) { s.callAt = at }

// called notes a call, on a link that needs some patience.
func (s *spare) called(now node.Time, patience, latest time.Duration, told news) {
	if !s.awaited {
		s.awaited, s.awaitedSince = true, now
	}
	s.calledAt, s.told = now, told
	s.callAt = now + min(max(soonestCall+patience, now-s.awaitedSince), latest)
}

// owesFor reports whether it has owed an answer for some time, or for three tries if those take longer.
func (s *spare) owesFor(now node.Time, least, patience time.Duration) bool {
	return s.awaited && now-s.awaitedSince >= max(least, 3*patience)
}

// call tells a node that it does not serve, if that is due.
func (st *stints) call(now node.Time, id node.ID) {
	r, modes := id.Index(), &st.log.saved.Modes
	p := &st.pairs[r]
	s, patience := p.spare(id), st.link.Patience(id)
	present := news{modes.Out, st.chosen(r), st.log.ordered}
	if s.told.out != present.out || s.told.chosen != present.chosen {
		s.callBy(now)
	}
	if s.told.ordered != present.ordered {
		s.callBy(now + callAfterOrder)
	}
	if p.failedAt != node.Never && !st.relievable(now, r) {
		s.callBy(s.calledAt + soonestCall + patience)
	}
	if !st.reached(now, s.callAt) {
		return
	}
	latest := latestCall
	if st.vacant(r) {
		latest = firstCall // the relay may be waiting for its answer
	}
	s.called(now, patience, latest, present)
	st.alarm.Reached(now, s.callAt)
	st.link.Send(now, id, &wire.Grant{
		Term: st.term, Number: st.leases.relays[r].number, Certificate: st.log.certificate, StandBy: true,
		Out: modes.Out, Chosen: present.chosen, Unknown: modes.Unknown, Ordered: s.epoch < st.log.ordered,
	})
}

// chosen is wire.Grant.Chosen. A sole node knows of a person's choice by itself, but these two forget their relay with each stint.
func (st *stints) chosen(r int) plan.Group {
	if logged := st.log.saved.Chosen; r < len(logged) && logged[r] != ledger.Manned {
		return logged[r] &^ ledger.Unexplained
	}
	return plan.Inactive
}

// recallLost takes up a choice that a lost log had. It counts only if the relay is found on that group.
func (pe *people) recallLost(r int, group plan.Group) {
	if p := &pe.at[r]; group != plan.Inactive && group <= pe.zone.Relays[r].Groups() {
		p.recall(group)
	}
}

// spareState is for a view.
func (st *stints) spareState(now node.Time, r int) wire.Spare {
	if !st.paired(r) {
		return wire.NoSpare
	}
	switch s := st.spareOf(r); {
	case s.owesFor(now, deadAfter, st.link.Patience(st.leases.relays[r].ID.Twin())):
		return wire.SpareSilent
	case s.answered:
		return wire.SpareAnswers
	}
	return wire.SpareUnheard
}

// nodeCheck is the newest, for the node that serves. It began at since, and takes an answer to this grant or a later one.
type nodeCheck struct {
	since node.Time
	grant uint64
	// answered is when the last began that the node has answered.
	answered node.Time
}

// begin leaves one that is under way to end first, or a stream of questions could put every answer off.
func (c *nodeCheck) begin(since node.Time, nextGrant uint64) {
	if since > c.since && c.answered == c.since {
		c.since, c.grant = since, nextGrant
	}
}

// hear also takes the node's word that it has the grant, since a dead modem is no fault of the node's.
func (c *nodeCheck) hear(body codec.Value, term uint64) {
	var answers bool
	switch word := body.(type) {
	case *wire.RelayReport:
		answers = word.Term == term && word.Answered >= c.grant
	case *wire.Working:
		answers = word.Term == term && word.Number >= c.grant
	}
	if answers {
		c.answered = c.since
	}
}

// checkNodes lists the nodes of pairs that have answered since a time, and has the others asked. It also reports whether those have had their time.
func (st *stints) checkNodes(now, since node.Time) (answered []node.ID, over bool) {
	wait := deadAfter
	for r := range st.pairs {
		p := &st.pairs[r]
		if !p.exists {
			continue
		}
		id := st.leases.relays[r].ID
		wait = max(wait, 3*st.link.Patience(id), 3*st.link.Patience(id.Twin()))
		p.nodeCheck.begin(since, st.leases.relays[r].number+1)
		if p.nodeCheck.answered >= since {
			answered = append(answered, id)
		}
		switch s := st.spareOf(r); {
		case s.answered && s.answerSent >= since:
			answered = append(answered, id.Twin())
		case s.calledAt < since:
			s.callBy(now)
		}
	}
	return answered, now-since >= wait
}

// awaitsCheck reports whether the node that serves a relay has to be asked for one.
func (st *stints) awaitsCheck(r int) bool {
	relay := &st.leases.relays[r]
	return st.paired(r) && relay.number < st.pairs[r].nodeCheck.grant && !relay.Awaited
}

// CheckNodes tells an operator which nodes could serve their relays. The operator repeats its question.
func (l *Leader) CheckNodes(now node.Time, operator node.ID, asked *wire.NodeCheck) {
	check := wire.NodeCheck{Term: l.term, Since: now}
	if asked.Term == l.term {
		check.Since = min(asked.Since, now)
	}
	l.lull.stir(now)
	l.deferral.NeedRelays()
	check.Answered, check.Over = l.leases.stints.checkNodes(now, check.Since)
	l.link.Send(now, operator, &check)
}
