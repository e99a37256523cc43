package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A device whose answers may be stored ones is in doubt until it shows its last move, so a lost write would stall its zone.
// The zone still allows for that move, and making it again is safe. But a store would hide a person too, so the tries soon end.
const repeatInterval, repeatFor = time.Second, 5 * time.Second

func (s *state) mayRepeat(now node.Time) bool {
	due := s.command.Op == device.Read && s.sent >= s.wrote+repeatInterval && now <= s.sent+freshFor+s.allowance()
	return due && s.unmoved && s.selecting() && !s.spec.leases(s.write.Group) && now < s.write.sent+repeatFor
}

func (s *state) repeat(now node.Time) {
	s.wrote = now
	s.do(now, device.Command{Op: device.Select, Group: s.write.Group, By: s.leaveBy(now)})
}
