package rival

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Relays that need not move hear of epochs as they do in epochrelay: a burst at once, and then at an interval within these bounds.
const leastNoticeInterval, longestNoticeInterval = 10 * time.Millisecond, 200 * time.Millisecond

// spacing widens that interval while there is a standing queue, so that notices never crowd out moves and saving.
type spacing struct {
	interval time.Duration
	// ordinary is the queueing that the network's jitter explains. least is the least of the window that ends at until.
	ordinary, least time.Duration
	until           node.Time
}

func (s *spacing) observe(now node.Time, queued time.Duration) {
	const window = 50 * time.Millisecond
	switch {
	case queued == link.Untimed:
	case now < s.until:
		s.least = min(s.least, queued)
	case s.least > s.ordinary:
		s.interval, s.least, s.until = min(2*s.interval, longestNoticeInterval), queued, now+window
	default:
		s.interval, s.least, s.until = max(s.interval*15/16, leastNoticeInterval), queued, now+window
	}
}

// betweenWrites is 0 until notices are far apart. Under such a flood, each write takes more changes instead.
func (s *spacing) betweenWrites() time.Duration {
	return max(0, s.interval-longestNoticeInterval/2) / 4
}
