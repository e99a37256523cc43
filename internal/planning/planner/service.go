package planner

import (
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// fromService plans a part again from its relays' settings in service. It takes the outcome without them, and returns that if
// they would cost anything that it has. Nothing here bears on safety, since whatever is kept is proven like any other default.
//
// A relay keeps its `in_service` as its default where that is proven, or else one element of it. Relays further out are asked first, and
// give way if a backup cannot wait for them. Nothing is kept at the cost of a transfer, a mode or any speed of a fast trip, or with `--afresh` or `--after`.
//
//reference:planning Schemes and kept settings
func (options *Options) fromService(b bounded, fresh outcome) outcome {
	s, keeping := fresh.proof.Study, *options
	keeping.keepers = keepersOf(s)
	for len(keeping.keepers) > 0 {
		kept := keeping.solveRoomy(b)
		if !kept.offersAsMuch(&fresh) {
			break
		}
		blunted := kept.modes.BlunterThan(fresh.modes)
		if len(blunted) == 0 {
			return kept
		}
		before := len(keeping.keepers)
		maps.DeleteFunc(keeping.keepers, func(r int, _ optimiser.Keeping) bool {
			return slices.Contains(blunted, s.Relay(study.UnitOf(r, false)).Feeder)
		})
		if len(keeping.keepers) == before {
			break
		}
	}
	return fresh
}

// keepersOf finds relays that can start from their settings in service, and still leave a study its defaults.
func keepersOf(s *study.Study) map[int]optimiser.Keeping {
	keepers, units := map[int]optimiser.Keeping{}, map[string]study.Unit{}
	for u := range study.Unit(len(s.Duties)) {
		units[s.Name(u)] = u
		if study.Present(s.Relay(u)) != nil {
			keepers[u.Relay()] = optimiser.KeepAll
		}
	}
	// release frees the nearest keepers beyond a unit, which are what holds it up, and reports whether there were any.
	// One that lacks an element may hold it up only by that, so it first keeps the other.
	var release func(u study.Unit) bool
	release = func(u study.Unit) (found bool) {
		for _, primary := range s.Primaries(u) {
			switch r := primary.Relay(); {
			case keepers[r] == optimiser.KeepNothing:
				found = release(primary) || found
			case keepers[r] == optimiser.KeepAll && lacksAnElement(s.Relay(primary).InService):
				keepers[r], found = optimiser.KeepAnElement, true
			default:
				delete(keepers, r)
				found = true
			}
		}
		return found
	}
	for len(keepers) > 0 {
		o := attempt(s, optimiser.Options{FixedOnly: true, Hasty: true, Others: modes.Room(s.Part.Grid), FromService: keepers})
		if o.err == nil {
			break
		}
		if o.proof == nil {
			return nil
		}
		released := false
		for _, f := range o.proof.Failures {
			if u, isUnit := units[f.Relay]; isUnit && !released {
				released = release(u)
			}
		}
		if !released {
			break // what fails does so without them, and the slower search mends it
		}
	}
	return keepers
}

func lacksAnElement(s *protection.Settings) bool {
	return s.Phase.PickupA == 0 || s.Ground.PickupA == 0
}

// Objections says, by their names, what the proof has against devices' settings in service, beside a plan's other defaults.
func Objections(s *study.Study, ladders []study.Ladder) map[string]string {
	objections := map[string]string{}
	judge := proof.NewJudge(s, func(r int) bool { return len(ladders[r]) > 1 })
	for r := range ladders {
		u := study.UnitOf(r, false)
		if why := objection(judge, s, ladders, u); why != "" {
			objections[s.Relay(u).Name] = why
		}
	}
	return objections
}

func objection(judge *proof.Judge, s *study.Study, ladders []study.Ladder, u study.Unit) string {
	relay := s.Relay(u)
	present := relay.InService
	if relay.Fixed == nil {
		present = study.Present(relay)
	}
	if present == nil {
		return ""
	}
	if err := relay.Takes(present); err != nil && relay.Fixed == nil {
		return err.Error()
	}
	for d := range s.Duties[u] {
		duty := &s.Duties[u][d]
		failure := judge.Duty(u, duty, present)
		for l := range duty.Links {
			link := &duty.Links[l]
			if primary := ladders[link.Primary.Relay()].Default(); failure == nil && !judge.Trails(u, link, present, primary) {
				failure = judge.Undercut(u, link, present, primary, 0)
			}
		}
		if failure != nil {
			return "it " + failure.Problem
		}
	}
	return ""
}
