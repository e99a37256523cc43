package docr

// Slowing a relay only ever forces its backups to slow down too. So for fixed plugs there is one
// least set of multipliers, which is the optimum, and raising multipliers from their minimum
// until no pair objects reaches it, loops or not.
//
// With plugs still open, the same is done for each (relay, plug), taking for each pair the primary's
// quickest remaining plug. Every value reached is then a lower bound on that relay's multiplier
// if it takes that plug. If the relays' cheapest plugs keep every margin at their bounds, they are optimal.

import (
	"context"
	"math"
	"slices"
)

// slackS is added to each raise. Round a loop the raises shrink for ever; this ends them on the safe side.
const slackS = 1e-9

// roundingS is what arithmetic may take from a margin that is kept exactly.
const roundingS = 1e-13

// tables holds the problem's times at a multiplier of 1, by plug.
type tables struct {
	*Problem
	own, primary, backup [][]float64 // by relay, pair and pair
	backedBy             [][]int     // each relay's pairs as primary
}

// floors holds a lower bound on the multiplier for each relay and plug; +Inf rules the plug out.
//
// Slowing a relay can only force its backups to slow down. So for fixed plugs, raising multipliers from their minimum until no pair
// objects gives the optimum, even with loops. Doing that for every plug at once, with each primary on its quickest, gives a lower
// bound.
//
//reference:optimise Method
type floors struct {
	*tables
	tms []float64
	// trail records changes, so that the search can undo them.
	trail []change
}

type change struct {
	at  *float64
	was float64
}

func newFloors(p *Problem) *floors {
	t := &tables{Problem: p, backedBy: make([][]int, len(p.Relays))}
	f := &floors{tables: t, tms: slices.Repeat([]float64{p.MinTMS}, len(p.Relays)*len(p.PlugsA))}
	mustPickUp := func(relay int, amps float64) []float64 {
		times := p.unitTimes(relay, amps)
		for plug, time := range times {
			if math.IsInf(time, 1) {
				f.of(relay)[plug] = time
			}
		}
		return times
	}
	for i, relay := range p.Relays {
		t.own = append(t.own, mustPickUp(i, relay.OwnFaultA))
	}
	for i, pair := range p.Pairs {
		t.primary = append(t.primary, mustPickUp(pair.Primary, pair.PrimaryA))
		t.backup = append(t.backup, mustPickUp(pair.Backup, pair.BackupA))
		t.backedBy[pair.Primary] = append(t.backedBy[pair.Primary], i)
	}
	return f
}

func (f *floors) of(relay int) []float64 {
	return f.tms[relay*len(f.PlugsA):][:len(f.PlugsA)]
}

func (f *floors) set(relay, plug int, tms float64) {
	at := &f.of(relay)[plug]
	if f.trail != nil {
		f.trail = append(f.trail, change{at, *at})
	}
	*at = tms
}

func (f *floors) undo(mark int) {
	for _, c := range slices.Backward(f.trail[mark:]) {
		*c.at = c.was
	}
	f.trail = f.trail[:mark]
}

// quickest returns the relay's plug with the least time, given its times at a multiplier of 1.
func (f *floors) quickest(relay int, unit []float64) (plug int, seconds float64) {
	seconds = math.Inf(1)
	for i, tms := range f.of(relay) {
		if time := tms * unit[i]; time < seconds {
			plug, seconds = i, time
		}
	}
	return plug, seconds
}

// total is a lower bound on the total time, or +Inf if a relay has no plug left.
func (f *floors) total() (seconds float64) {
	for relay, unit := range f.own {
		_, time := f.quickest(relay, unit)
		seconds += time
	}
	return seconds
}

// raise passes changes at the given relays on to their backups, and so on. It stops at the first
// relay left with no plug and returns it, or else -1. If ctx ends first, the floors are still bounds.
func (f *floors) raise(ctx context.Context, queue ...int) (stuck int) {
	queued := map[int]bool{}
	for step := 1; len(queue) > 0 && (step%1024 != 0 || ctx.Err() == nil); step++ {
		relay := queue[0]
		queue, queued[relay] = queue[1:], false
		if _, time := f.quickest(relay, f.own[relay]); math.IsInf(time, 1) {
			return relay
		}
		for _, pair := range f.backedBy[relay] {
			if backup := f.Pairs[pair].Backup; f.grade(pair) && !queued[backup] {
				queue, queued[backup] = append(queue, backup), true
			}
		}
	}
	return -1
}

// grade raises one pair's backup behind its primary, and reports whether anything changed.
func (f *floors) grade(pair int) (changed bool) {
	_, primaryS := f.quickest(f.Pairs[pair].Primary, f.primary[pair])
	backup, needS := f.Pairs[pair].Backup, primaryS+f.MarginS
	for plug, tms := range f.of(backup) {
		if unit := f.backup[pair][plug]; tms*unit < needS-roundingS {
			slack := slackS
			if f.TMSStep > 0 {
				slack = -roundingS / 2 // steps end the raises, and one may keep the margin exactly
			}
			f.set(backup, plug, f.allowed((needS+slack)/unit))
			changed = true
		}
	}
	return changed
}
