package figures

import (
	"fmt"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/coverage"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// unsaved says between which currents each recloser that saves fuses does save each. No setting can at every current:
// a large one melts the link before a breaker opens.
func unsaved(s *study.Study, ladders []study.Ladder) coverage.Omission {
	left := coverage.Omission{What: "the saving of each fuse, but for these currents through it"}
	for r, ladder := range ladders {
		u := study.UnitOf(r, false)
		if !s.InService(u) {
			continue
		}
		for i := range s.Duties[u][0].Links {
			link := &s.Duties[u][0].Links[i]
			if !link.Saved || link.Kind != study.Phase || link.Turned {
				continue
			}
			between := "none"
			if from, to := savedA(s, u, link, ladder.Default(), &ladders[link.Primary.Relay()].Default().Phase); to > from {
				between = fmt.Sprintf("%.0f to %.0f A", from, to)
			}
			left.Names = append(left.Names, fmt.Sprintf("%s by %s (%s)", s.Name(link.Primary), s.Name(u), between))
		}
	}
	return left
}

// savedA is the widest range of a fuse's current over which all the fast shots, with their breaker's time, end within
// the share of its melting time that leaves it unharmed. Both times fall as current rises, so each step proves an interval.
//
// With `fuses = "save"`, the fast shots are as fast as inrush and the relays beyond allow. A fuse counts as saved where they end,
// with 0.1 s each for the breaker, within 75% of its melting time. That is judged on the phase element in `normal`, with no machine
// feeding the fuse. At other currents the fuse may blow, and the recloser open as well.
//
//reference:planning How groups are chosen
func savedA(s *study.Study, u study.Unit, link *study.Link, group *protection.Settings, fuse *protection.Element) (from, to float64) {
	const step = 1.01
	melt, shots, most := fuse.Fastest(), u.Shots(group, study.Phase)[:group.FastShots()], link.Through.At[s.Top()]/link.Ratio
	for start, amps := fuse.PickupA, fuse.PickupA; amps < most; amps *= step {
		var seconds float64
		for _, shot := range shots {
			seconds += new(shot.Slowest()).Time(link.Ratio*amps-link.Excess.At[s.Top()]) + study.BreakerS + s.Relay(u).SlowBreakerS()
		}
		if end := min(most, amps*step); seconds > protection.FuseShare*melt.Time(end) {
			start = end
		} else if end-start > to-from {
			from, to = start, end
		}
	}
	return from, to
}
