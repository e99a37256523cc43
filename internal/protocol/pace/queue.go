package pace

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// queue judges by round trips how far to hold back. It keeps no memory of a queue that has gone.
type queue struct {
	// mean is how much longer than the shortest the last few round trips took.
	mean time.Duration
	// wanted is the mean of what each round trip in the window asks for, as of measured.
	wanted   time.Duration
	measured node.Time
	// rounds lets a burst through before a queue counts, since one stall or a spell of jitter looks the same at first.
	rounds node.Pace
}

// observe takes in a round trip, and the part of it that was beyond its link's shortest.
func (q *queue) observe(now node.Time, trip, queued time.Duration) {
	q.mean += (min(queued, longestHold) - q.mean) / node.Burst
	// A cellular link's jitter is as long as its delay, so only what more than doubles a trip is a queue.
	excess := max(0, queued-max(jitter, trip-queued))
	// Several zones share a core or a link, and each must leave the time for all their work to drain.
	asked := min(drain*drain*excess, 2*longestHold)
	// A quiet zone has few round trips, so each also counts for the time that it speaks for.
	covered := now - q.measured
	if excess > 0 {
		covered = min(covered, drain*queued)
	}
	weight := min(1, 1.0/window+float64(covered)/float64(drain*longestHold))
	q.wanted += time.Duration(weight * float64(asked-q.wanted))
	q.measured = now
}

// gap is the time that it asks for between two rounds of notices.
func (q *queue) gap() time.Duration { return min(max(leastGap, q.wanted), longestHold) }

func (q *queue) noteRound(now node.Time) { q.rounds.Spend(now, q.gap()) }

// lasting is what it asks for once the burst is spent. All that it asks for beyond the longest hold counts at once.
func (q *queue) lasting(now node.Time) time.Duration {
	if q.rounds.Low(now, q.gap()) {
		return q.wanted
	}
	return q.wanted - longestHold
}
