package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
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

// overdueAt is when the command that is under way has been unanswered for too long.
func (s *state) overdueAt() node.Time {
	if s.command.Op == device.Read {
		return s.sent + s.spec.longestReading()
	}
	return s.sent + s.spec.longestReading() + s.spec.WriteBound
}

// reassure lets the leader tell a slow device from a dead link. It returns when that is next due.
//
// A node whose relay takes over 10 ms to answer says so on each grant, and again until it has the answer. Its leader repeats
// nothing meanwhile, and waits for four readings and three times W. But the relay is silent once one reading has taken 2 s, or 6 s if it is quiet, or a write W more.
//
//reference:devices Moving a relay
func (n *Node) reassure(now node.Time) node.Time {
	failedWrite := n.state.timedOut && n.state.write != nil // it cannot answer until that has been waited out
	word := wire.Working{Term: n.leader.Term, Number: n.newest, Overdue: failedWrite || (n.state.pending && now >= n.state.overdueAt())}
	if slowest := n.state.slowestAnswer(now); slowest > quickReading {
		word.Reading, word.Once = slowest, n.state.usualReading() < slowest/4
	}
	awaitsWrite := n.reassured.askedAgain && n.spec.WriteBound > peer.QuickWrite
	awaitsAnswer := word.Reading > 0 && (n.state.pending || now < n.pace.until)
	n.reassured.askedAgain = false
	volunteers := n.state.pending && n.answered > 0 && n.spec.SlowToFail && !n.cfg.Metered // an idle leader may not ask for seconds
	switch {
	case !n.owes() && volunteers && !word.Overdue:
		return n.state.overdueAt()
	case !n.owes() && !volunteers, !awaitsWrite && !awaitsAnswer:
		return node.Never
	}
	if now >= n.reassured.due {
		n.link.Send(now, n.leader.Leader, new(word))
		n.reassured.due = now + word.Within()
		if awaitsAnswer && n.state.pending && !word.Overdue {
			n.reassured.due = min(n.reassured.due, n.state.overdueAt())
		}
	}
	if !awaitsAnswer {
		return node.Never
	}
	return n.reassured.due
}
