package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A device whose answers may be stored ones is in doubt until it shows its last move, so a lost write would stall its zone.
// The zone still allows for that move, and making it again is safe. But a store would hide a person too, so the tries soon end.
// A move that was accepted behind good flags is most likely only slow to show, and is not tried so soon. While good flags or a
// refusal show that the device is in reach, any move is made again much later, if a leader is still waiting.
const repeatInterval, repeatFor = time.Second, 5 * time.Second

func (s *state) mayRepeat(now node.Time) bool {
	justRead := s.command.Op == device.Read && now <= s.sent+freshFor+s.allowance()
	if !justRead || !s.unmoved || !s.selecting() || s.spec.leases(s.write.Group) {
		return false
	}
	if slowToShow := s.flagged && s.write.accepted; !slowToShow && now < s.write.sent+repeatFor {
		return !s.calledOff() && s.sent >= s.wrote+repeatInterval
	}
	inReach := s.flagged || s.write.turnedDown
	awaited := now < s.grantedAt+repeatFor && !s.fenced
	leftToTheZone := s.spec.Lag > 0 && (!s.movedForFire || s.calledOff()) // the relay will be believed again, and the zone then decides anew
	mayYetLand := s.calledOff() && s.held.Open()
	return inReach && awaited && !leftToTheZone && !mayYetLand && s.sent >= s.wrote+device.LongestHold
}

// calledOff reports whether the last selection restores reclosing, and the leader's newest grant no longer wants that.
//
// A node repeats no move that restores reclosing once its leader has told it of a hold, a tag or an order for fire. A relay that only a move
// can take out of doubt is instead sent the group that it had, 30 s later, and is believed again once it accepts that.
//
//reference:devices Moving a relay
func (s *state) calledOff() bool { return s.movedToRestore && !s.restores }

// undoing reports whether the last write was a repeat that takes such a move back. Like any repeat, it goes by the leader's last word.
func (s *state) undoing() bool { return s.calledOff() && s.selecting() && s.wrote > s.write.sent }

// turnedDown is a selection that the device has turned down, and that may be made again until a time.
type turnedDown struct {
	from    plan.Group
	choices uint64
	until   node.Time
}

// retryAt is when to make that again. A held copy would do the same, so only a move to another group has to wait for it.
// Each try needs a new word from the leader that no fast trip has been ordered or called off since. None is for a lease, nor for normal's
// default, on which the relay would have to wait out the refused copy before any fast trip.
func (s *state) retryAt(now node.Time) node.Time {
	r := s.turnedDown
	undisturbed := s.readable && !s.PickedUp && s.Group == r.from && s.choices == r.choices
	stillWanted := s.fire == s.movedForFire && !s.calledOff() && s.grantedAt > s.wrote && now <= s.grantedAt+freshFor+s.allowance()
	if !undisturbed || !stillWanted || s.held.group <= s.spec.Default || now >= r.until || s.write != nil {
		return node.Never
	}
	return s.wrote + freshFor
}

func (s *state) repeat(now node.Time) {
	s.wrote = now
	if s.calledOff() {
		s.write.Group = s.write.from
	}
	s.do(now, device.Command{Op: device.Select, Group: s.write.Group, By: s.leaveBy(now)})
}
