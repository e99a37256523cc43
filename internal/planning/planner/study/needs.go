package study

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

// BreakerS is what each of a recloser's shots adds to the time that its backup sees the fault.
const BreakerS = 0.1

// Shots gives the unit's element for each trip up to lockout.
func (u Unit) Shots(s *protection.Settings, kind Kind) []*protection.Element {
	shots := slices.Repeat([]*protection.Element{u.Element(s, kind)}, s.Shots())
	for i := 0; i < s.FastShots() && !u.Reverse(); i++ {
		if fast := [2]*protection.Element{&s.Reclosing.Fast[i].Phase, &s.Reclosing.Fast[i].Ground}[kind]; fast.PickupA > 0 {
			shots[i] = fast
		}
	}
	return shots
}

// Shots is how many times a device trips before it locks out.
func Shots(relay *grid.Relay) int {
	if relay.Fixed != nil {
		return max(relay.Fixed.Shots(), len(relay.OpenS)+1)
	}
	return len(relay.OpenS) + 1
}

// Complete returns a group as it behaves on its relay: with the type's flat point, reset and
// sense of direction, and the relay's reclosing.
func Complete(relay *grid.Relay, s protection.Settings) protection.Settings {
	if s.Reclosing == nil && len(relay.OpenS) > 0 {
		s.Reclosing = &protection.Reclosing{OpenS: relay.OpenS}
	}
	spec := relay.Spec()
	return spec.Stamp(s)
}

// BlindS is how long a fault can go unseen because a relay with some groups is changing between them.
func BlindS(relay *grid.Relay, groups int) float64 {
	if groups < 2 {
		return 0
	}
	return relay.SwitchTime.Seconds()
}

// grade sets the rule by which a backup trails what must end first.
func grade(n *grading.Need, primaryMelts bool, backup *grid.Relay, marginS float64) {
	n.MarginS = protection.LeastBackupS(0, marginS, primaryMelts, Melts(backup))
	if primaryMelts && Melts(backup) {
		n.Share = protection.FuseShare
	} else {
		n.Security = Security
	}
}

// Needs lists what each of a primary's shots asks of its backup at an anchor. If the backup is
// slow to reset, the last need is that of all the shots together.
func (s *Study) Needs(backup Unit, link *Link, shots []*protection.Element, anchor int, blindS float64) []grading.Need {
	primary, relay := s.Relay(link.Primary), s.Relay(backup)
	n := grading.Need{Tight: s.Tight, UpToA: link.Through.At[anchor], Ratio: link.Ratio, ExcessA: link.Excess.At[anchor]}
	grade(&n, Melts(primary), relay, MarginS+blindS+primary.SlowBreakerS())
	if !Melts(relay) {
		n.WaitS = primary.WaitS
	}
	if !Melts(primary) && !Melts(relay) {
		n.MidFault = grading.MidFault{Step: link.Step, LeadS: blindS, Leaves: link.Turned, HeldAlike: link.HeldAlike}
	}
	var needs []grading.Need
	slowest := make([]*protection.Element, len(shots))
	for i, shot := range shots {
		if i > 0 && shot == shots[i-1] {
			slowest[i] = slowest[i-1]
			continue
		}
		if slowest[i] = shot; shot.FlatUpTo != 0 || shot.IsFuse() {
			slowest[i] = new(shot.Slowest())
		}
		n.Primary = slowest[i]
		needs = append(needs, n)
	}
	if last := len(shots) - 1; last > 0 && Remembers(relay) {
		breakersS := float64(last) * (BreakerS + primary.SlowBreakerS())
		n.Earlier, n.MarginS, n.MidFault.LeadS = slowest[:last], n.MarginS+breakersS, n.MidFault.LeadS+breakersS
		needs = append(needs, n)
	}
	return needs
}

// Inheriting returns a link as it is judged while one of its relays has yet to leave its old default. If the old backup can
// outlast the old primary's dropout, that flaw is in force already, and may last until both are loaded.
func (s *Study) Inheriting(u Unit, link Link, oldBackup, oldPrimary *protection.Settings) Link {
	for _, n := range s.Needs(u, &link, link.Primary.Shots(oldPrimary, link.Against), s.Top(), 0) {
		link.HeldAlike = link.HeldAlike || slices.ContainsFunc(u.Shots(oldBackup, link.Kind), n.IsHeldTooLong)
	}
	return link
}

// Remembers says whether a device may keep its progress towards a trip while a recloser is open.
// No credit is taken for its running back.
func Remembers(relay *grid.Relay) bool {
	return Melts(relay) || relay.Spec().Reset != protection.Instant
}

// RideNeed is what a ride asks of a unit.
func (s *Study) RideNeed(u Unit, ride *Ride) grading.Need {
	// The current lasts for the whole time, so a delay of just that long would trip.
	const longerS = 1e-6
	n := grading.Need{Tight: s.Tight, UpToA: ride.UpToA, MarginS: ride.Seconds + longerS}
	if ride.Fuse != nil {
		n.Primary, n.Ratio, n.ExcessA = new(ride.Fuse.Slowest()), ride.Ratio, ride.ExcessA
		grade(&n, true, s.Relay(u), 0)
	}
	return n
}

// Seconds is the longest that a unit of a group takes to operate at some currents, in any shot.
func (u Unit) Seconds(s *protection.Settings, amps [2]float64) (seconds float64) {
	phase, ground := u.Shots(s, Phase), u.Shots(s, Ground)
	for i := range phase {
		onePhase, oneGround := phase[i].Slowest(), ground[i].Slowest()
		seconds = max(seconds, min(onePhase.Time(amps[Phase]), oneGround.Time(amps[Ground])))
	}
	return seconds
}
