package replica

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An agent cannot tell an old disk from a current one, so after every start it learns from
// the others what it may have promised. Any of three sets of answers is enough.
//
// All the others: whoever counted a vote or an acknowledgement from its previous life is
// among them, and the link drops any that were still on their way.
//
// A majority that is itself recovered, with the leader of their highest term: that leader has
// every entry that was acknowledged, and every won election shows in their terms. They must
// answer after any campaign that the previous life voted in has been won or has run out.
//
// One of three agents, whose log shows that the third is out: see absence.go.
//
// In each case, every answer must be later than the last new boot met. Otherwise an entry could
// pass from an agent that then loses its disk to one that has already answered.
//
// The first two are not enough if most agents have no log, or an old one: see witness.go. Then the zone waits: see begin.go.

// An agent asks again within longestRecoveryRetry or, on a slow link, within slowestRecoveryRetry. A busy process adds half its stretch,
// since its agents start together and their answers are most likely waiting in its own queue.
const longestRecoveryRetry, slowestRecoveryRetry = 250 * time.Millisecond, time.Second

// A zone that waits to be begun may do so for days, beside thousands of others. Whatever ends that comes unasked, as a new boot or a base.
// So after eagerQuestions, its agents ask only every unbegunRetry.
const eagerQuestions, unbegunRetry = 12, 3 * time.Second

const firstComplaint = 10 * time.Second

type recovery struct {
	started, met, askAt node.Time
	asked               int
	// complaints counts the times that it has said whom it waits for.
	complaints int
	answers    []*answer
	// distrusted is set if the stored state may not be the last that was written.
	distrusted bool
	// labelled is set if the stored state names this deployment.
	labelled bool
	// founding is the log that this agent is trying to begin, if any.
	founding *founding
	// expects is set while the agent that it has promised a base is not known to have given that up.
	expects bool
}

type answer struct {
	state *durable.Log
	// counts is set if it may be part of a majority.
	counts, leads         bool
	recovered, distrusted bool
	labelled, asFound     bool
	promised              uint64
}

// recover asks the others again if it is time, and returns when it next is.
func (r *Replica) recover(now node.Time) node.Time {
	rec := &r.recovery
	if r.role == asking && r.survey.begun {
		r.conclude(now)
	}
	if r.role != asking {
		return node.Never
	}
	q := question{base: rec.founding.base(), oldestBase: r.oldestBase, since: rec.met}
	if now >= rec.askAt {
		for _, id := range r.others {
			if len(r.pieces.fetching[id.Index()].bytes) == 0 {
				r.pieces.ask(now, id, q)
			}
		}
		rec.asked++
		rec.complain(now, r.others, &r.survey, r.cfg.Outside)
		rec.askAt = now + r.member.Stretch()/2 + max(min(slowestRecoveryRetry, r.RoundTrip()), min(longestRecoveryRetry, time.Duration(rec.asked)*25*time.Millisecond))
		if rec.asked >= eagerQuestions && r.Unbegun() && !r.Founding() {
			rec.askAt = max(rec.askAt, now+unbegunRetry)
		}
	}
	return min(rec.askAt, r.pieces.askForMore(now, r.others, q))
}

// complain says whom recovery waits for, after firstComplaint and then ever more seldom.
func (rec *recovery) complain(now node.Time, others []node.ID, s *survey, outside node.Outside) {
	if now-rec.started < firstComplaint<<rec.complaints {
		return
	}
	rec.complaints++
	awaited := slices.DeleteFunc(slices.Clone(others), func(id node.ID) bool { return rec.answers[id.Index()] != nil })
	if len(awaited) == 0 && s.begun && s.unanswered() {
		awaited = slices.Clone(s.unheard)
	}
	if len(awaited) > 0 {
		outside.Emit(node.Awaiting{Nodes: awaited})
	}
}

// startOver forgets the answers so far, and takes none that was sent before now.
func (rec *recovery) startOver(now node.Time) {
	clear(rec.answers)
	rec.met, rec.askAt = now, now
}

func (r *Replica) recoveryAnswer(to node.ID) *wire.Recovery {
	reply := &wire.Recovery{Recovered: r.Recovered(), Leads: r.Leads(), State: codec.Append(nil, r.log.durable().Compact())}
	reply.Distrusted, reply.OldestBase, reply.Labelled = r.recovery.distrusted, r.oldestBase, r.logIsLabelled()
	reply.AsFound = r.survey.asFound
	if r.promise.to == to {
		reply.Promised = r.promise.base
	}
	return reply
}

func (r *Replica) takeRecovery(now node.Time, m *link.Message, body *wire.Recovery) {
	rec := &r.recovery
	state, err := durable.Decode(body.State)
	if r.role != asking || err != nil || m.SentAfter < rec.met {
		return
	}
	r.outdate(body.OldestBase, m.From)
	rec.answers[m.From.Index()] = &answer{
		state: state, leads: body.Leads, promised: body.Promised, recovered: body.Recovered, distrusted: body.Distrusted, labelled: body.Labelled,
		asFound: body.AsFound, counts: body.Recovered && m.SentAfter > rec.started+node.AtMost(campaignWindow),
	}
	r.passOverStrangers()
	r.conclude(now)
}

// conclude adopts or founds a log, if the answers so far allow it.
func (r *Replica) conclude(now node.Time) {
	switch t := r.tally(); {
	case t.everyone && !t.unbegun || t.withLeader || t.withPartner:
		if t.running || r.witnessed(now, t.best) {
			r.survey.asFound = t.asFound || !t.running
			if t.running && t.asFound {
				r.survey.start(now) // it may come to lead
			}
			if !t.running {
				r.detector.leader.witnessWait.take(span{r.survey.started, now})
			}
			r.adopt(t.best, t.term)
		}
	case t.everyone && !t.survived:
		r.found(now, &t)
	}
}

// tally is what the answers so far come to, with this agent's own log.
type tally struct {
	best *durable.Log
	term uint64
	// everyone, withLeader and withPartner are the three sets of answers that are enough.
	everyone, withLeader, withPartner bool
	// survived is set if one agent is sure to have every entry, since another is out. No log need then be begun.
	survived bool
	// unbegun is set if too few agents have a log for one of them to be sure to have every entry.
	unbegun bool
	// running is set if no witness need be asked: a majority has recovered already, or the log is new.
	running bool
	// asFound is set if the best log still ends where another agent found it with no majority running.
	asFound bool
}

func (r *Replica) tally() tally {
	best := r.log.durable()
	term, answered, counted, logs := best.Term, 0, 0, 0
	recovered := 0
	if countsAsALog(best, r.recovery.distrusted, r.oldestBase) {
		logs++
	}
	var countedTerm, leaderTerm uint64
	var survived, withPartner bool
	for i, a := range r.recovery.answers {
		if a == nil {
			continue
		}
		answered++
		if absent := r.vouchedAbsent(i, a); absent != 0 {
			survived, withPartner = true, withPartner || absent != r.cfg.ID
		}
		if countsAsALog(a.state, a.distrusted, r.oldestBase) {
			logs++
		}
		if a.recovered {
			recovered++
		}
		term = max(term, a.state.Term)
		if a.state.MoreUpToDate(best) {
			best = a.state
		}
		if a.counts && countsAsALog(a.state, false, r.oldestBase) {
			counted++
			countedTerm = max(countedTerm, a.state.Term)
			if a.leads {
				leaderTerm = max(leaderTerm, a.state.Term)
			}
		}
	}
	return tally{
		best: best, term: term, everyone: answered == len(r.others), survived: survived, withPartner: withPartner,
		withLeader: counted >= node.Majority(r.agents) && leaderTerm == countedTerm,
		unbegun:    logs < node.Majority(r.agents) && !r.promise.awaits(best),
		running:    recovered >= node.Majority(r.agents) || r.promise.awaits(best),
		asFound:    slices.ContainsFunc(r.recovery.answers, func(a *answer) bool { return a != nil && a.asFound && !best.MoreUpToDate(a.state) }),
	}
}

// adopt makes a log this agent's own. It takes part once that is on disk.
func (r *Replica) adopt(d *durable.Log, term uint64) {
	node.Assert(r.role == asking && term >= r.log.term, "an agent recovers once, and to no earlier term")
	node.Assert(!r.log.durable().MoreUpToDate(d), "recovery loses nothing that the disk had")
	// A vote for itself stands for whichever it may have cast in that term.
	d.Term, d.Vote = term, r.id
	r.log, r.recovery.distrusted = newLog(d, r.agents), false
	r.recovery.answers, r.recovery.founding, r.writer.dirty = nil, nil, true
	r.become(rejoining)
}

// rejoin starts Raft on the recovered log, which is now on disk.
func (r *Replica) rejoin(now node.Time) {
	r.dates = dates{arrived: now, recovered: now}
	r.startRaft(now)
	r.cfg.Outside.Emit(node.Recovered{Term: r.log.term, LastIndex: r.log.last(), Begun: r.promise.base != 0})
}
