package pace

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Pages paces the pages that a leader sends to a reader. It goes by the heartbeats, which wait behind all
// that the leader sends, so pages make way for snapshots and copies of the record too.
type Pages struct {
	// queued is the most that another agent's answer has been delayed since the last page was sent.
	queued time.Duration
	sent   node.Time
	// What is asked for before lastBy is the last page of several.
	lastBy node.Time
}

// Queued takes in how long another agent's answer was delayed.
func (p *Pages) Queued(queued time.Duration) { p.queued = max(p.queued, queued) }

// At is when the next page may go. It goes by the longest delay, which is about twice the mean.
func (p *Pages) At() node.Time { return p.sent + min(drain/2*p.queued, longestPageGap) }

// Sent notes a page, and whether more follow it.
func (p *Pages) Sent(now node.Time, more bool) {
	p.sent, p.queued = now, 0
	if more {
		p.lastBy = now + 2*longestPageGap
	}
}

// Continues reports whether a page that is asked for now is one of several, even if it is the last.
func (p *Pages) Continues(now node.Time) bool { return now < p.lastBy }
