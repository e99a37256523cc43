// Package requests puts the requests that operators give one site into one order, and refuses those that are stale or repeated.
package requests

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An API keeps its own requests in sequence, and knows nothing of another's. So a request says when its client was last known
// to want it, and the link bounds that instant on this node's clock. It is refused if another API's may have been taken since.

// keptKeys is how many requests are known again when their client repeats them at another API.
const keptKeys = 256

// Request names an operator's request.
type Request struct {
	From         node.ID
	boot, number uint64
}

// Of names the request in a message.
func Of(m *link.Message, tell *wire.Tell) Request { return Request{m.From, m.Boot, tell.Number} }

// wording tells apart the requests that have one status.
type wording struct {
	status         plan.Status
	formed, opened bool
}

// opening has that request's key, and the word before it, by which its repeat is judged.
type opening struct {
	key     uint64
	said    wording
	givenAt node.Time
}

// requester is what a site knows of one operator.
type requester struct {
	// last is its last request. overtaken is 0 unless that was refused, and is then the time of what came between.
	last      Request
	overtaken node.Time
	// tookAt is when a request of its was last taken, and checkedAt when it last asked on behalf of another transfer.
	tookAt, checkedAt node.Time
}

// Judge puts operators' requests in one order.
type Judge struct {
	started node.Time
	of      map[node.ID]*requester
	// taken is the last that was taken. keys ends with its key.
	taken Request
	keys  []uint64
	// firstAt is when that request first came, if it is a repeat that its key shows.
	firstAt node.Time
	// said is what it said, or the switchgear's controller since. None was first given after givenAt.
	said    wording
	givenAt node.Time
	// opening is set while the last word is that a switch was opened, for a request that the API refused.
	opening *opening
	// predates says that it is for switchgear, and that an earlier life may have taken another operator's since it was wanted.
	predates bool
}

// NewJudge returns that of a node which has just started.
func NewJudge(now node.Time) *Judge {
	return &Judge{started: max(1, now), of: map[node.ID]*requester{}}
}

// Started is when this life of the node did.
func (q *Judge) Started() node.Time { return q.started }

// Taken is the last request that was taken, if any.
func (q *Judge) Taken() Request { return q.taken }

// FirstAt is when that request first came.
func (q *Judge) FirstAt() node.Time { return q.firstAt }

// Predates reports whether an earlier life may have taken another operator's request since that one was wanted.
func (q *Judge) Predates() bool { return q.predates }

// Hear takes in any message of an operator's.
func (q *Judge) Hear(m *link.Message, tell *wire.Tell) {
	if q.of[m.From] == nil {
		q.of[m.From] = new(requester)
	}
	if tell.Checks {
		q.of[m.From].checkedAt = m.Arrived
	}
}

// Judged reports whether a request has been taken or refused already, or a later one of its operator's has.
func (q *Judge) Judged(r Request) bool {
	last := q.of[r.From].last
	return r.boot == last.boot && r.number <= last.number
}

// Admit judges a request, and reports whether to take it. several says that an earlier life may have taken another operator's.
// used says that a switch has the last one as its order, so that a repeat would be a second.
func (q *Judge) Admit(m *link.Message, tell *wire.Tell, several, used bool) bool {
	r, own := Of(m, tell), q.of[m.From]
	if q.Judged(r) {
		return false
	}
	own.last, own.overtaken = r, 0
	said := wording{*tell.Status, tell.Formed, tell.Opened}
	last := opening{tell.Key, q.said, q.givenAt}
	if q.opening != nil && q.opening.key == tell.Key {
		last = *q.opening
	}
	outdated := tell.Stale > 0 && last.givenAt > max(0, wantedAfter(m, tell)-tell.Stale)
	switch rival := q.lastRival(m.From, tell, several); {
	case tell.Key != 0 && slices.Contains(q.keys, tell.Key):
		if tell.Key != q.keys[len(q.keys)-1] || used || tell.Opened {
			return false // it has had its turn
		}
	case rival != 0 && wantedAfter(m, tell) < rival:
		own.overtaken = rival
		return false
	case outdated && said != last.said:
		own.overtaken = last.givenAt
		return false
	case outdated && used:
		return false
	case tell.Replaced && q.givenAt < q.started: // an earlier life has had the later one
		own.overtaken = m.Arrived
		return false
	default:
		q.said, q.givenAt = said, max(q.givenAt, m.Arrived-tell.Stale)
		key := tell.Key
		q.opening = nil
		if tell.Opened {
			key, q.opening = 0, &last // the request itself has yet to have its turn
		}
		q.noteKey(key)
		q.firstAt = m.Arrived
	}
	q.taken, own.tookAt = r, m.Arrived
	return true
}

func (q *Judge) noteKey(key uint64) { q.keys = append(q.keys[max(0, len(q.keys)-keptKeys+1):], key) }

// HearController takes in a request or a withdrawal that the switchgear has made by itself.
func (q *Judge) HearController(now node.Time, asks bool) {
	if asks != q.said.status.Connected {
		q.noteKey(0) // the last request has had its turn, even if the switchgear never took it
	}
	q.said, q.givenAt = wording{}, now
	if asks {
		q.said.status = plan.Status{Connected: true, Output: plan.FullOutput}
	}
}

// Doubt sets predates for the request that has just been taken.
func (q *Judge) Doubt(m *link.Message, tell *wire.Tell, several bool) {
	q.predates = several && wantedAfter(m, tell) < q.started
}

// TakeBack refuses that request after all.
func (q *Judge) TakeBack() {
	q.of[q.taken.From].overtaken, q.keys = q.started, q.keys[:len(q.keys)-1]
}

// wantedAfter is the earliest that the instant Wanted can have been, on this node's clock.
func wantedAfter(m *link.Message, tell *wire.Tell) node.Time {
	if tell.Wanted == 0 {
		return m.Arrived
	}
	return m.SentAfter - node.AtMost(m.Stamp-tell.Wanted)
}

// lastRival is the last time at which another operator may have done something that a request must not follow, or 0.
func (q *Judge) lastRival(from node.ID, tell *wire.Tell, several bool) (last node.Time) {
	if several {
		last = q.started // an earlier life may have taken anything
	}
	asks := tell.Status.Connected && !tell.Formed
	for id, other := range q.of {
		if id == from {
			continue
		}
		last = max(last, other.tookAt)
		if asks {
			last = max(last, other.checkedAt)
		}
	}
	return last
}

// Report adds to an answer that its request was overtaken, if it was.
func (q *Judge) Report(now node.Time, r Request, told *wire.Told) {
	if own := q.of[r.From]; own.last == r && own.overtaken != 0 {
		told.Overtaken, told.OvertakenFor = true, now-own.overtaken
	}
}
