package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Each time that the zone stops counting on a node and starts again, relays switch twice. So one that keeps
// dropping out must first be steady for a while. A bad link then costs gain, and wears no relay out.

const (
	// A third lapse within flapMemory costs shortRest, after which the zone still converges in time.
	flapMemory, shortRest = 20 * time.Second, 4 * time.Second
	// Lapses are chronic once there have been chronicLapses, over chronicAfter. Each then doubles the rest.
	chronicLapses, chronicAfter = 5, 2 * time.Minute
	longRest, longestRest       = time.Minute, time.Hour
	// forgivenAfter is how long the zone must have counted on a node for its lapses to be forgotten.
	forgivenAfter = 5 * time.Minute
)

// steadiness is how one node has kept in touch.
type steadiness struct {
	// lapses counts the times, from first, that the zone has stopped counting on it. last has the latest two, oldest first.
	lapses int
	first  node.Time
	last   [2]node.Time
	// down is set during a lapse, and resting until it has been steady for rest. since is when either was last cleared.
	down, resting bool
	rest          time.Duration
	since         node.Time
}

// follow takes in whether a node is out of touch, and reports whether the zone must do without it.
func (s *steadiness) follow(now node.Time, down bool, alarm *node.Alarm) bool {
	if down && !s.resting {
		s.lapse(now)
	}
	if s.down && !down {
		s.since = now
	}
	s.down = down
	if s.resting && !down && alarm.Reached(now, s.since+s.rest) {
		s.resting, s.since = false, now
	}
	return s.resting
}

func (s *steadiness) lapse(now node.Time) {
	if s.lapses == 0 || now-s.since > forgivenAfter {
		s.lapses, s.first = 0, now
	}
	s.lapses++
	switch {
	case s.lapses >= chronicLapses && now-s.first >= chronicAfter:
		s.rest = min(max(longRest, 2*s.rest), longestRest)
	case s.lapses > len(s.last) && now-s.last[0] < flapMemory:
		s.rest = shortRest
	default:
		s.rest = 0
	}
	s.last, s.resting = [2]node.Time{s.last[1], now}, true
}

// restarted leaves a short rest at most, so that whoever has mended a link can end a long one.
func (s *steadiness) restarted(now node.Time) {
	s.lapses, s.first, s.rest = min(s.lapses, len(s.last)), now, min(s.rest, shortRest)
}
