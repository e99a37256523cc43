package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Every grant ends in a reading, and a leader that gets no answer asks again. A device that is slower than the leader's
// patience would so be read without end, and never for the newest grant. Its node therefore tells the leader to wait.

// quickReading leaves time for a move's two commands within the patience of a leader on the fastest link.
const quickReading = 10 * time.Millisecond

// reassurance is what the leader has been told of a grant that is not yet answered.
type reassurance struct {
	// askedAgain is set by a grant that comes while another is unanswered, until the next step.
	askedAgain bool
	// due is when to tell it again. Each grant makes that due at once.
	due node.Time
}

// owes reports whether a grant has yet to be answered.
func (n *Node) owes() bool { return n.waiting != nil || n.reportDue }

// slowestAnswer is the longest that the last two answers have taken, or the next has so far. One that waits for `alive` to step can take any time up to that.
func (s *state) slowestAnswer(now node.Time) time.Duration {
	slowest := max(s.took[0], s.took[1])
	if s.pending {
		slowest = max(slowest, now-s.sent)
	}
	return slowest
}

// reassure lets the leader tell a slow device from a dead link. It returns when that is next due.
//
// A node whose relay takes over 10 ms to answer says so on each grant, and again until it has the answer. Its leader repeats
// nothing meanwhile, and does not take it for silent until four readings and three times W have passed.
//
//reference:devices Moving a relay
func (n *Node) reassure(now node.Time) node.Time {
	word := wire.Working{Term: n.leader.Term, Number: n.newest}
	if slowest := n.state.slowestAnswer(now); slowest > quickReading {
		word.Reading = slowest
	}
	awaitsWrite := n.reassured.askedAgain && n.spec.WriteBound > peer.QuickWrite
	awaitsAnswer := word.Reading > 0 && n.state.pending
	n.reassured.askedAgain = false
	if !n.owes() || (!awaitsWrite && !awaitsAnswer) {
		return node.Never
	}
	if now >= n.reassured.due {
		n.link.Send(now, n.leader.Leader, new(word))
		n.reassured.due = now + word.Within()
	}
	if !awaitsAnswer {
		return node.Never
	}
	return n.reassured.due
}
