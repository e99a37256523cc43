package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// On a metered link the leader's next question may be a minute away, and cannot make up for lost news. So the node
// repeats its news until a grant comes, or one is due anyway. From then on it is the leader that repeats.

// newsInterval is the least time between those repeats.
const newsInterval = 250 * time.Millisecond

// untold is news that no grant has followed. A start is news too.
type untold struct{ repeatAt, until node.Time }

// tellsNews notes a message that the leader did not ask for.
func (n *Node) tellsNews(now node.Time) {
	if n.cfg.Metered {
		n.untold = untold{now + n.repeatGap(), now + node.MeteredSilence}
	}
}

func (n *Node) repeatGap() time.Duration { return max(newsInterval, n.link.Patience(n.leader.Leader)) }

// repeatNews sends that message again, or has it sent, if it is time.
func (n *Node) repeatNews(now node.Time) {
	if now < n.untold.due() {
		return
	}
	n.untold.repeatAt = now + n.repeatGap()
	if n.answered == 0 {
		n.greet(now)
	} else {
		n.repeatDue = true
	}
}

func (u untold) due() node.Time {
	if u.repeatAt >= u.until {
		return node.Never
	}
	return u.repeatAt
}

// differsInDetail reports whether a report has anything new that is otherwise left for the leader's next question.
func differsInDetail(last, r *wire.RelayReport) bool {
	ofDevice := last.Settings != r.Settings || last.Unvouched != r.Unvouched || last.Untested != r.Untested
	ofMoves := last.Holding != r.Holding || last.Lapsed != r.Lapsed || last.Chose != r.Chose
	return ofDevice || ofMoves
}
