package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A leader that fails takes the last seconds of its record with it, and may never have had the
// signatures at all. So a relay that has just moved gives the next one the certificate.

const (
	// unrecordedFor is the most that a leader's record can lose.
	unrecordedFor = 10 * time.Second
	// Nothing confirms it, so it goes with evidenceTries reports, evidenceGap apart. The first waits as long, behind the leader's work.
	evidenceTries, evidenceGap = 3, time.Second
)

// evidence is the certificate of the last move, and when that was made.
type evidence struct {
	last *node.Certificate
	at   node.Time
	// owed is the one that a new leader is being given, so many more times, the next at dueAt.
	owed  *node.Certificate
	tries int
	dueAt node.Time
}

func (e *evidence) follow(now node.Time, term uint64) {
	if e.last != nil && e.last.Term < term && now < e.at+unrecordedFor {
		*e = evidence{owed: e.last, tries: evidenceTries, dueAt: now + evidenceGap}
	}
}

// keep comes with each move.
func (e *evidence) keep(now node.Time, c *node.Certificate) {
	e.follow(now, c.Term)
	e.last, e.at = c, now
}

func (n *Node) giveEvidence(now node.Time) {
	e := &n.evidence
	if e.follow(now, n.leader.Term); e.tries > 0 && now >= e.dueAt {
		e.tries, e.dueAt = e.tries-1, now+evidenceGap
		n.link.Send(now, n.leader.Leader, &wire.MovedUnder{Certificate: *e.owed})
	}
}
