package agent

import "time"

const (
	// longestQueue is the most that one round trip can show. A longer one has met a pause.
	longestQueue = 250 * time.Millisecond
	// queueSmoothing is a number of round trips.
	queueSmoothing = 8
)

// queue is how much longer than at best some round trips have taken lately. A zone's relays and sites
// share a substation's link or machines, so what one has met is in store for the others.
type queue struct{ delay time.Duration }

func (q *queue) observe(queued time.Duration) {
	q.delay += (min(queued, longestQueue) - q.delay) / queueSmoothing
}
