package pace

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Reports paces a site's news to one zone. After a burst it goes once a round trip, so a busy site merges more as queues build.
type Reports struct {
	pace node.Pace
	sent node.Time
}

// At is when the next may go, given the zone's backlog. If the last is late, the next would only queue behind it.
func (r *Reports) At(trip, backlog time.Duration, lastIsLate bool) node.Time {
	if lastIsLate {
		return r.sent + longestHold/2
	}
	return r.pace.Ready(reportGap(trip, backlog))
}

// Sent notes that news has gone.
func (r *Reports) Sent(now node.Time, trip, backlog time.Duration) {
	r.sent = now
	r.pace.Spend(now, reportGap(trip, backlog))
}

func reportGap(trip, backlog time.Duration) time.Duration {
	return min(max(leastGap, trip, backlog/2), longestHold/2)
}
