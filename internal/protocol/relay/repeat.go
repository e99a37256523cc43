package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A device whose answers may be stored ones is in doubt until it shows its last move, so a lost write would stall its zone.
// The zone still allows for that move, and making it again is safe. But a store would hide a person too, so the tries soon end.
// Behind good flags they go on, but so seldom that a slow store has shown the last one, or a person.
const repeatInterval, repeatFor = time.Second, 5 * time.Second

func (s *state) mayRepeat(now node.Time) bool {
	justRead := s.command.Op == device.Read && now <= s.sent+freshFor+s.allowance()
	if !justRead || !s.unmoved || !s.selecting() || s.spec.leases(s.write.Group) {
		return false
	}
	early := now < s.write.sent+repeatFor
	if s.flagged && (s.write.accepted || !early) {
		return s.sent >= s.wrote+device.LongestHold
	}
	return early && s.sent >= s.wrote+repeatInterval
}

func (s *state) repeat(now node.Time) {
	s.wrote = now
	s.do(now, device.Command{Op: device.Select, Group: s.write.Group, By: s.leaveBy(now)})
}
