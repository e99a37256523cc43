package planner

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// loading is a part while its relays are loaded. A relay may come with other shots, another breaker or a slower reset, and those
// decide which pairs there are and what each asks. The first two matter in a primary, and the last in a backup.
type loading struct {
	// primaries has the new shots and breakers, and backups the new resets. Each is running itself if those stay.
	running, primaries, backups *study.Study
}

// studyLoading takes the shots and resets from the next ladders, and the breakers from their grid.
func studyLoading(part *grid.Part, after *grid.Grid, next []study.Ladder) (l loading, err error) {
	if l.running, err = bounds.Study(part); err != nil {
		return l, err
	}
	with := func(change func(relay *grid.Relay, loaded *protection.Settings) bool) (*study.Study, error) {
		loaded, g, changed := *part, *part.Grid, false
		loaded.Grid, g.Relays = &g, slices.Clone(g.Relays)
		for r, index := range part.Relays {
			changed = change(&g.Relays[index], next[r].Default()) || changed
		}
		if !changed {
			return l.running, nil
		}
		return bounds.Study(&loaded)
	}
	var also error
	l.primaries, err = with(func(relay *grid.Relay, loaded *protection.Settings) bool {
		shots, breakerS := study.Shots(relay), relay.BreakerS
		if i := slices.IndexFunc(after.Relays, func(r grid.Relay) bool { return r.Name == relay.Name }); i >= 0 {
			relay.BreakerS = after.Relays[i].BreakerS
		}
		if loaded.Shots() > shots {
			relay.OpenS = openS(loaded)
		}
		return study.Shots(relay) != shots || relay.BreakerS != breakerS
	})
	l.backups, also = with(func(relay *grid.Relay, loaded *protection.Settings) bool {
		reset := cmp.Or(loaded.Phase.Reset, loaded.Ground.Reset)
		if reset == "" || study.Remembers(relay) {
			return false
		}
		relay.Type = new(relay.Spec())
		relay.Type.Reset = reset
		return true
	})
	return l, cmp.Or(err, also)
}

func (l loading) without(refused func(transfer int) bool) loading {
	fewer := map[*study.Study]*study.Study{}
	for _, s := range [...]*study.Study{l.running, l.primaries, l.backups} {
		if fewer[s] == nil {
			fewer[s] = s.Without(refused)
		}
	}
	return loading{fewer[l.running], fewer[l.primaries], fewer[l.backups]}
}

// crossings is proof.Cross, with each relay as it behaves on the default that it has.
func (l loading) crossings(old, next []study.Ladder) []proof.Crossing {
	crossings := proof.Cross(l.backups, old, next)
	if l.primaries == l.backups {
		return crossings
	}
	for i := range crossings {
		crossings[i].PrimaryFirst = nil
	}
	for _, c := range slices.Concat(proof.Cross(l.primaries, old, next), l.outwaiting(old)) {
		if i := slices.IndexFunc(crossings, func(own proof.Crossing) bool { return own.Backup == c.Backup && own.Primary == c.Primary }); i >= 0 {
			crossings[i].PrimaryFirst = cmp.Or(crossings[i].PrimaryFirst, c.PrimaryFirst)
		} else {
			c.BackupFirst = nil
			crossings = append(crossings, c)
		}
	}
	return slices.DeleteFunc(crossings, func(c proof.Crossing) bool { return c.BackupFirst == nil && c.PrimaryFirst == nil })
}

// outwaiting has a relay go before any that gains shots, if its old default would not outlast those in a neighbour's fault.
func (l loading) outwaiting(old []study.Ladder) (crossings []proof.Crossing) {
	gains := func(r int) bool {
		return study.Shots(l.primaries.Relay(study.UnitOf(r, false))) > study.Shots(l.running.Relay(study.UnitOf(r, false)))
	}
	inherited := proof.Defaults(l.running, old)
	for _, f := range proof.Defaults(l.primaries, old) {
		if f.Primary != "" || f.Late != nil || slices.ContainsFunc(inherited, func(own proof.Failure) bool { return own.Relay == f.Relay && own.Problem == f.Problem }) {
			continue
		}
		for u := range study.Unit(2 * len(old)) {
			for r := 0; r < len(old) && l.running.Name(u) == f.Relay; r++ {
				if gains(r) && r != u.Relay() {
					crossings = append(crossings, proof.Crossing{Backup: u.Relay(), Primary: r, PrimaryFirst: &f})
				}
			}
		}
	}
	return crossings
}
