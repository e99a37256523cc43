package replica

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Recovery assumes that most agents have kept their disks, and the agents alone cannot tell whether
// they have. Two things can. The driver may distrust the stored state. And a witness, which is a
// node that outlives the disks, may have seen a certificate that no log has.
//
// Either way the log counts as none, so the zone waits to be begun. What it has still carries over.
//
// For a witness that is heard late, see lineage.go.

const (
	// witnessWait is how long, round trips apart, a silent witness can hold up a recovery, once another has answered.
	// With none in reach there is nobody to lead, so waiting for the first costs nothing.
	witnessWait = time.Second
	// A witness is asked at witnessInterval meanwhile, and at lateInterval afterwards.
	witnessInterval, lateInterval = 50 * time.Millisecond, time.Second
	// mostTerms is more than an agent can have missed of its own log.
	mostTerms = 1 << 20
)

// survey is what the witnesses have said.
type survey struct {
	witnesses, unheard []node.ID
	// begun is set once the agents' answers alone would have sufficed. started is then, and again at the first answer.
	begun          bool
	started, askAt node.Time
	// term and epoch are the highest that were certified by heard, as by has said.
	term, epoch uint64
	by          node.ID
	heard       node.Time
	// asFound is set while the log ends where it was found with no majority running.
	asFound bool
	// restarted are the agents that have asked this one to recover since its last epoch.
	restarted []node.ID
	// lineage is the log's, as of when this agent last led.
	lineage ledger.Lineage
}

// outruns reports whether the witnesses know a certificate that a log lacks.
func (s *survey) outruns(d *durable.Log) bool {
	return s.term > d.LastTerm() || s.epoch > d.LastIndex()
}

// ReplaceWitnesses names nodes that remember the zone's certificates, in place of some others. A survey that has begun asks the new ones too.
func (r *Replica) ReplaceWitnesses(old, present []node.ID) {
	s := &r.survey
	gone := func(id node.ID) bool { return slices.Contains(old, id) && !slices.Contains(present, id) }
	s.witnesses, s.unheard = slices.DeleteFunc(s.witnesses, gone), slices.DeleteFunc(s.unheard, gone)
	for _, id := range present {
		if slices.Contains(old, id) {
			continue
		}
		if s.witnesses = append(s.witnesses, id); s.begun && !r.Recovered() {
			s.await(id)
		}
	}
}

// AwaitWitnesses asks nodes that have not followed this log until they answer. One may know a log that began higher.
func (r *Replica) AwaitWitnesses(ids ...node.ID) { r.survey.await(ids...) }

func (s *survey) await(ids ...node.ID) {
	for _, id := range ids {
		if !slices.Contains(s.unheard, id) {
			s.unheard = append(s.unheard, id)
		}
	}
}

// Distrust says that the stored state may not be the last that was written. Call it before the first step.
func (r *Replica) Distrust() { r.recovery.distrusted = true }

// countsAsALog reports whether one does, if those that began below a base are given up.
func countsAsALog(d *durable.Log, distrusted bool, oldestBase uint64) bool {
	return !d.IsBlank() && !distrusted && d.State.Began >= oldestBase
}

// outdate gives up every log whose base is below one.
func (r *Replica) outdate(base uint64, by node.ID) {
	if base <= r.oldestBase || base > wire.MaxBase {
		return
	}
	if began := r.log.state.Began; began >= r.oldestBase && began < base {
		r.cfg.Outside.Emit(node.Outdated{By: by})
	}
	// What the witnesses knew is spent: a new log is judged by what they know when it begins.
	r.oldestBase, r.survey.term, r.survey.epoch, r.survey.unheard, r.survey.lineage = base, 0, 0, nil, nil
}

// witnessed reports whether the witnesses have had their say, and know nothing that a log lacks.
func (r *Replica) witnessed(now node.Time, best *durable.Log) bool {
	s := &r.survey
	if !s.begun {
		s.start(now)
	}
	switch {
	case !s.outruns(best):
		return len(s.unheard) == 0 || !s.unanswered() && now >= s.end(r.RoundTrip())
	case r.recovery.met < s.heard:
		r.recovery.startOver(now) // that certificate may be newer than the agents' answers
	default:
		r.outdate(best.State.Began+1, s.by)
	}
	return false
}

// start asks every witness afresh.
func (s *survey) start(now node.Time) {
	s.begun, s.started, s.askAt, s.unheard = true, now, now, slices.Clone(s.witnesses)
}

func (s *survey) end(trip time.Duration) node.Time { return s.started + witnessWait + 4*trip }

// unanswered reports whether no witness has been heard.
func (s *survey) unanswered() bool { return len(s.unheard) == len(s.witnesses) }

// askWitnesses asks those that have yet to answer, if it is time, and returns when it next is.
func (r *Replica) askWitnesses(now node.Time) node.Time {
	s := &r.survey
	if len(s.unheard) == 0 {
		return node.Never
	}
	if now >= s.askAt {
		for _, id := range s.unheard {
			r.link.Send(now, id, &wire.Recover{})
		}
		s.askAt = now + lateInterval
		if end := s.end(r.RoundTrip()); now < end {
			s.askAt = min(end, now+witnessInterval+r.member.Stretch()/8)
		} else if s.unanswered() && r.role == asking {
			s.askAt = now + longestRecoveryRetry
		}
	}
	return s.askAt
}

// Question asks a witness that has come into reach, so that it has answered before a leader can move it.
func (r *Replica) Question(now node.Time, id node.ID) {
	if s := &r.survey; len(s.lineage) > 0 && slices.Contains(s.unheard, id) {
		r.link.Send(now, id, &wire.Recover{})
	}
}

// HearWitness takes in what a node that is no agent remembers.
func (r *Replica) HearWitness(now node.Time, from node.ID, known *wire.Recovery) {
	s := &r.survey
	if !slices.Contains(s.unheard, from) {
		return
	}
	if s.unanswered() && !r.Recovered() {
		s.started, s.askAt = now, min(s.askAt, now+witnessInterval)
	}
	if s.lineage.Lacks(known.Progress) || s.lineage.Lacks(known.Before) {
		r.outdate(min(r.log.state.Began, s.lineage[0].Term)+1, from) // a log that has begun since is above every term of this one
		return
	}
	s.unheard = slices.DeleteFunc(s.unheard, func(id node.ID) bool { return id == from })
	if known.Term > s.term || known.Epoch > s.epoch {
		s.term, s.epoch, s.by, s.heard = max(s.term, known.Term), max(s.epoch, known.Epoch), from, now
	}
}

// heedWitnesses acts on a witness that answered late. Only a leader that has been confirmed since
// then is sure to have every certificate. The others learn of it when that agent asks to recover.
func (r *Replica) heedWitnesses(now node.Time) {
	s := &r.survey
	shouldHaveAll := r.Leads() && r.Confirmed() > s.heard
	lacksOne := s.term > r.log.term || s.epoch > r.log.last()
	ofAnotherLog := r.Recovered() && s.term > r.log.term+mostTerms
	if shouldHaveAll && lacksOne || ofAnotherLog {
		r.outdate(r.log.state.Began+1, s.by)
	}
	if r.Recovered() && r.log.state.Began < r.oldestBase && r.writer.idle() {
		r.raft, r.lead, r.flight, r.promise = nil, 0, nil, promise{}
		r.recovery = recovery{started: now, met: now, labelled: r.logIsLabelled(), answers: make([]*answer, r.agents)}
		r.become(asking)
	}
}
