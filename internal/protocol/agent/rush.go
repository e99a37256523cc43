package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// When many sites change at once, as in a mass trip, their reports arrive over some milliseconds. An
// epoch for each few would cost three syncs and a notice to every relay, just as all zones need theirs.

const (
	// crowd is the number of sites with unsaved changes that makes a rush.
	crowd = 4
	// lull is the silence after which a rush's reports are taken to be in.
	lull = 4 * time.Millisecond
	// longestRush bounds what a rush can delay. Crowds that follow closer than this are one rush.
	longestRush = 100 * time.Millisecond
)

// rush is what a leader knows of the last crowd of changes.
type rush struct {
	// The crowd was last seen at seen, and is waited for no later than ends.
	seen, ends node.Time
	crowded    bool
	// heard is when the last change arrived.
	heard node.Time
}

// watchRush looks for a crowd.
func (l *leader) watchRush(now node.Time) {
	r, unsaved := &l.rush, 0
	for i := range l.sites {
		if s := &l.sites[i]; s.status != s.saved {
			unsaved++
		}
	}
	if r.crowded = unsaved >= crowd; r.crowded {
		if r.ends == 0 || now > r.seen+longestRush {
			r.ends = now + longestRush
		}
		r.seen = now
	}
}

// gathers reports whether the next epoch should wait for the rest of a rush.
func (l *leader) gathers(now node.Time) bool {
	return !l.reached(now, min(l.rush.heard+lull, l.rush.ends))
}

// outdated reports whether a notice should wait for the epoch that saves a rush.
func (l *leader) outdated(now node.Time) bool {
	return l.rush.crowded && !l.reached(now, l.rush.ends)
}
