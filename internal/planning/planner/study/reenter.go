package study

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// Reenter returns a group of an earlier plan as it behaves on a relay of today's grid.
//
// An earlier plan gives only the values that were entered. A curve's points, where it goes flat, its reset and the sense of direction
// come from the new grid, in every group.
//
//reference:planning Schemes and kept settings
func Reenter(relay *grid.Relay, planned protection.Settings) protection.Settings {
	if !planned.Trips() {
		return planned
	}
	spec := relay.Spec()
	planned.Fuse = false
	return Complete(relay, planned.Map(func(e protection.Element) protection.Element {
		e.FlatAt, e.FlatUpTo, e.Reset = 0, 0, ""
		return spec.WithPoints(e)
	}))
}

// Present returns a relay's settings in service as they would behave as its default, with the shots that the grid gives it.
// It is nil if the planner has none to start from.
func Present(relay *grid.Relay) *protection.Settings {
	if relay.InService == nil || relay.Fixed != nil || !relay.InService.Trips() {
		return nil
	}
	s := *relay.InService
	s.Reclosing = nil
	if relay.FastShots > 0 {
		if relay.InService.FastShots() != relay.FastShots || slices.ContainsFunc(relay.InService.Reclosing.Fast, isEmpty) {
			return nil
		}
		s.Reclosing = &protection.Reclosing{OpenS: relay.OpenS, Fast: relay.InService.Reclosing.Fast}
	}
	return new(Reenter(relay, s))
}

// isEmpty says whether a fast shot has no element, so that a table of groups would have no row for it.
func isEmpty(shot protection.Shot) bool { return shot.Phase.PickupA+shot.Ground.PickupA == 0 }
