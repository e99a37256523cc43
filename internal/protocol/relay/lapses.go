package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// No single time shows that a relay is too slow for its lease: a poll may be in a pulse's way, or a grant wait behind both.
// So a node also goes by what happens, and rests a slow relay that keeps falling back while its leader is in touch.

const (
	// A device counts as slow once readingsInALease of its readings would fill the room that a lease leaves.
	readingsInALease = 10
	// lapsesWithin is the longest that a lease may have lasted, for its lapse to count with the one before.
	lapsesWithin = 10 * time.Minute
	// The rest from leases doubles from shortestLapseRest with each further lapse, for mostDoublings times.
	shortestLapseRest = time.Minute
	mostDoublings     = 10
)

// lapses are the fallbacks of a slow device that have followed one another.
type lapses struct {
	count int
	// distance is how long it took to answer at the last, and restEnds when it may have a lease again all the same.
	distance time.Duration
	restEnds node.Time
}

// watch takes in a fallback.
//
// A slow relay that falls back twice within 10 minutes, while its leader is in touch, gets no lease for a minute. Each further
// fallback doubles that, up to 17 hours. It is leased again at once if its answers take a third less time.
//
//reference:devices Moving a relay
func (l *lapses) watch(now node.Time, s *state) {
	slow := readingsInALease*s.distance() > s.leaseRoom()
	inTouch := now-s.grantedAt <= s.spec.Timeout+s.took[0]
	if !slow || !inTouch || s.trial != noTrial {
		return
	}
	if now > l.restEnds+lapsesWithin {
		l.count = 0
	}
	l.count, l.distance, l.restEnds = l.count+1, s.distance(), now
	if l.count > 1 {
		l.restEnds += shortestLapseRest << min(l.count-2, mostDoublings)
	}
}

// rests reports whether the device is to have no lease, as of a reading.
func (l *lapses) rests(s *state) bool {
	return l.count > 1 && s.readAt < l.restEnds && 3*s.distance() > 2*l.distance
}
