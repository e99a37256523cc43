package replica

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An agent cannot tell an old disk from a current one, so after every start it learns from
// the others what it may have promised. Either of two sets of answers is enough.
//
// All the others: whoever counted a vote or an acknowledgement from its previous life is
// among them, and the link drops any that were still on their way.
//
// A majority that is itself recovered, with the leader of their highest term: that leader has
// every entry that was acknowledged, and every won election shows in their terms. They must
// answer after any campaign that the previous life voted in has been won or has run out.
//
// Either way, every answer must be later than the last new boot met. Otherwise an entry could
// pass from an agent that then loses its disk to one that has already answered.

const longestRecoveryRetry = 250 * time.Millisecond

type recovery struct {
	started, met, askAt node.Time
	asked               int
	answers             []*answer
	// adopted is set once the answers sufficed; the result must then reach the disk.
	adopted bool
}

type answer struct {
	state *durable
	// counts is set if it may be part of a majority.
	counts, leads bool
}

// recover asks the others again if it is time, and returns when it next is.
func (r *Replica) recover(now node.Time) node.Time {
	rec := &r.recovery
	if rec.adopted {
		return node.Never
	}
	if now >= rec.askAt {
		for _, id := range r.others {
			r.link.Send(now, id, &wire.Recover{})
		}
		rec.asked++
		rec.askAt = now + max(r.RoundTrip(), min(longestRecoveryRetry, time.Duration(rec.asked)*25*time.Millisecond))
	}
	return rec.askAt
}

// startOver forgets the answers so far, on meeting a new boot.
func (rec *recovery) startOver(now node.Time) {
	clear(rec.answers)
	rec.met, rec.askAt = now, now
}

func (r *Replica) answerRecovery(now node.Time, to node.ID) {
	r.link.Send(now, to, &wire.Recovery{
		Recovered: r.Recovered(), Leads: r.leads, State: codec.Append(nil, r.log.durable()),
	})
}

func (r *Replica) takeRecovery(m *link.Message, body *wire.Recovery) {
	rec := &r.recovery
	state, ok := decodeDurable(body.State)
	if rec.adopted || !ok || m.SentAfter < rec.met {
		return
	}
	rec.answers[m.From.Index()] = &answer{
		state: state, leads: body.Leads,
		counts: body.Recovered && m.SentAfter > rec.started+node.AtMost(campaignWindow),
	}

	best := r.log.durable()
	term, answered, counted := best.term, 0, 0
	var countedTerm, leaderTerm uint64
	for _, a := range rec.answers {
		if a == nil {
			continue
		}
		answered++
		term = max(term, a.state.term)
		if a.state.moreUpToDate(best) {
			best = a.state
		}
		if a.counts {
			counted++
			countedTerm = max(countedTerm, a.state.term)
			if a.leads {
				leaderTerm = max(leaderTerm, a.state.term)
			}
		}
	}
	if answered == len(r.others) || counted >= node.Majority(r.agents) && leaderTerm == countedTerm {
		// A vote for itself stands for whichever it may have cast in that term.
		best.term, best.vote = term, r.id
		r.log = newLog(best, r.agents)
		rec.adopted, rec.answers, r.writer.dirty = true, nil, true
	}
}

// rejoin starts Raft on the recovered log, which is now on disk.
func (r *Replica) rejoin(now node.Time) {
	r.startRaft(now)
	r.cfg.Outside.Emit(node.Recovered{Term: r.log.term, LastIndex: r.log.last()})
}
