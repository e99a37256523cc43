package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
)

// A device may take a second over each command, and an order for fast trip has five. So a slow one is spared the commands that gain nothing.

// mostInARow is how many questions a slow device answers with no rest between. More show that the leader is not hearing the answers.
const mostInARow = 2

// pace is how a slow device's commands lie around its grants.
type pace struct {
	// before is when the last command was sent that came before the waiting grant.
	before node.Time
	// came is the first step since that grant.
	came node.Time
	// inARow counts the grants, up to the last, that came before the device had rested.
	inARow int
	// until is when the device is next troubled for the waiting grant.
	until node.Time
}

func (s *state) isSlow() bool { return s.took[0] > quickReading }

// restedAt is when the device has had as long to itself as its last answer took.
func (s *state) restedAt() node.Time {
	return s.readAt + s.took[0] + min(s.usualReading(), peer.LongestRest)
}

// putOff decides whether the waiting grant waits for longer.
//
// A slow relay whose lease is about to run out is left to fall back, and is not sent its default. One that has been asked
// twice with no pause, as when its answers are lost, then rests between readings for as long as each takes, up to 1 s.
//
//reference:devices Moving a relay
func (n *Node) putOff(now node.Time) {
	s, p := &n.state, &n.pace
	p.until = 0
	switch {
	case !s.isSlow() || !s.readable || s.spared(n.waiting) || n.readSinceGrant():
	case n.waiting.Group == s.spec.Default && s.fallsBackSoon(now):
		p.until, n.look = s.expired()+1, notLooked
	case !s.onLease() && n.onlyAsks() && p.inARow >= mostInARow:
		p.until = s.restedAt()
	}
}

// fallsBackSoon reports whether the device's timer has run out since its last reading, or will within another.
// That is quicker than a selection of the default, which might meet the fallback, and then takes a further reading to confirm.
func (s *state) fallsBackSoon(now node.Time) bool {
	return s.onLease() && s.asked <= s.expired() && s.expired() < now+s.took[0]
}

// onlyAsks reports whether the waiting grant moves nothing.
func (n *Node) onlyAsks() bool {
	return n.waiting.Group == n.state.Group || !n.spec.has(n.waiting.Group)
}

// readSinceGrant reports whether a slow device has been read for the waiting grant, and showed nothing left to do. That reading answers it.
func (n *Node) readSinceGrant() bool {
	s := &n.state
	begunSince := s.readAfter > n.pace.came
	if s.command.Op == device.Read {
		begunSince = s.sent > n.pace.before
	}
	return s.isSlow() && s.readable && begunSince && n.onlyAsks()
}

// count follows the taking up of a grant.
func (p *pace) count(rested bool) {
	if p.inARow++; rested {
		p.inARow = 0
	}
}
