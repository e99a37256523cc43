package trial

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const (
	marginS = 0.3
	// breakerS is what the margin allows a breaker, and roundingS what sums of settings may be out by.
	breakerS, roundingS = 0.083, 1e-9
	// A line counts as part of a busbar up to jumperKm, or with a reactance of up to jumperOhm.
	jumperKm, jumperOhm = 0.01, 0.005
)

// Reach. A fault within the stated resistance must be covered, be cleared in time by its primary and its backup, and last no longer
// than its mode's longest clearing time.
//
//reference:trials Checks
func (s *search) checkFault(at spot) {
	line, path := &s.g.Lines[at.line], s.pathTo(at.section)
	f := fault.Fault{Type: pick(s.Bench, fault.TypesOn(line)), Line: at.line, At: s.edgy(0, 1)}
	if f.Type == fault.ABC && s.Faults%2 == 0 {
		f.Type = fault.AllPhase // on lines that are not transposed, this has a residual
	}
	var in stance
	if relay := s.tree.Sections[at.section].Relay; relay != grid.None {
		in = s.stances[s.g.Relays[relay].Feeder]
	}
	reachOhm := s.reachOhm(f.Type)
	if in.whole() && in.out < 0 && isToGround(f.Type) {
		reachOhm = max(reachOhm, in.GroundOhm)
	}
	f.Ohm = reachOhm * pick(s.Bench, []float64{s.edgy(0, 1), math.Pow(s.edgy(0, 0.5), 2), math.Pow(50, s.random.Float64())})
	result := s.solver.Solve(f)
	if len(s.state.Opened)+len(s.adrift) > 0 && !slices.ContainsFunc(result.Fault[:], func(amps complex128) bool { return protection.Magnitude(amps) > 1 }) {
		return // nothing feeds it
	}
	if s.Faults++; in.Mode != nil {
		s.InModes++
	}
	s.during = fmt.Sprintf("%v through %.3g ohm at %.2f of %s", f.Type, f.Ohm, f.At, line.Name)

	var after *fault.Result
	if s.tripping && len(path) > 1 {
		after = s.afterTrips.Solve(f)
	}
	// The first of clearS is the primary's time, and the second its backup's.
	var clearS []float64
	for i, d := range path {
		clearS = append(clearS, d.group(d.most).Longest(result.Relay(d.index))+d.blindS)
		// A recloser that saves fuses must still trail the relays beyond them, so the check goes on past a fuse.
		// One that is slow to reset must outlast a recloser's shots from any distance.
		next := true
		for _, backup := range path[i+1:] {
			if s.sudden && s.islandOf(at.section) != grid.None && s.tree.Sections[s.tree.OfRelay(backup.index)].Reversed {
				break // the plan names these as given up
			}
			if next || !s.fixed && !s.sudden && d.group(d.most).Shots() > 1 && backup.Spec().Reset != protection.Instant {
				s.checkPair(result, after, d, backup)
			}
			next = next && backup.group(1).IsFuse()
		}
	}
	var primary *device
	var primaryS float64
	for i, d := range path[:sharing(path)] {
		if i == 0 || clearS[i] < primaryS {
			primary, primaryS = d, clearS[i]
		}
	}
	if !s.live(line.From) {
		s.during += ", which only machines feed"
		s.checkNeighbours(result, f, path, primary, 0)
		return
	}
	if s.sudden {
		return
	}
	if island := s.islandOf(at.section); island != grid.None {
		clearS = append(clearS, s.g.Islands[island].Trips.Time(result.IslandInfeed(island)))
		if len(path) > 0 && !s.fixed && f.Ohm <= reachOhm && clearS[len(path)] < primaryS+marginS-roundingS {
			s.found("the battery takes %.2f s, and %s %.2f s", clearS[len(path)], primary.Name, primaryS)
		}
		if len(path) == 0 && f.Ohm <= reachOhm && !s.fixed {
			s.checkMachines(result, island, clearS[0])
		}
	}
	var firstS float64
	if len(clearS) > 0 {
		firstS = slices.Min(clearS[:max(1, s.racing(path))])
	}
	jumper := line.LengthKm <= jumperKm || line.LengthKm*s.g.Conductors[line.Conductor].XOhmPerKm[0][0] <= jumperOhm
	switch {
	case s.fixed || f.Ohm > reachOhm || line.Unprotected != "" || len(clearS) == 0 && jumper:
	case len(clearS) == 0:
		s.found("nothing covers the line")
	case firstS > s.g.Limits.PrimaryS+roundingS:
		s.found("the primary takes %.2f s", firstS)
	case f.Ohm <= s.reachOhm(f.Type) && firstS > s.longestS(at.section, path)+roundingS:
		s.found("the fault lasts %.3f s, which is over the plan's longest clearing time", firstS)
	case len(path) > 1 && !s.unbacked(at.section, path[0]) && f.Ohm <= s.reachOhm(f.Type) && s.backupS(path, clearS) > s.g.Limits.BackupS+roundingS:
		s.found("%s takes %.2f s at %+.0f, as the backup of %s", path[1].Name, clearS[1], result.Relay(path[1].index), path[0].Name)
	}
	if len(clearS) > 0 {
		s.checkNeighbours(result, f, path, primary, cmp.Or(primaryS, clearS[0]))
	}
}

// checkMachines checks that each machine which an island does not shed stops in time, in a fault that only its battery clears.
func (s *search) checkMachines(result *fault.Result, island int, batteryS float64) {
	for _, index := range s.part.Sites {
		site := &s.g.Sites[index]
		if !site.Rotating() || !s.state.Sites[index].Connected || !s.live(site.Bus) || s.islandOf(s.tree.OfBus(site.Bus)) != island ||
			slices.Contains(s.stances[s.g.Islands[island].Feeder].Sheds, index) {
			continue
		}
		if seconds := min(site.Trips.Time(result.Infeed(index)), batteryS+site.Trips.RunOnS()); seconds > s.g.Limits.PrimaryS+roundingS {
			s.found("%s feeds the fault for %.2f s", site.Name, seconds)
		}
	}
}

// Neighbours. No relay off the fault's path may pick up. In a substation with a machine, a capacitor or a grounding bank it may, if
// the fault is sure to be cleared, and it outwaits the limit by 0.3 s and all of the shots.
//
//reference:trials Checks
func (s *search) checkNeighbours(result *fault.Result, f fault.Fault, path []*device, primary *device, clearS float64) {
	cleared := f.Ohm <= s.reachOhm(f.Type) || f.Type >= fault.ABG && f.Type <= fault.CAG
	if island := s.islandOf(s.tree.OfLine(f.Line)); island != grid.None {
		cleared = cleared || s.g.Islands[island].Trips.Time(result.IslandInfeed(island)) <= s.g.Limits.PrimaryS
	}
	s.eachTrip(result, s.live(s.g.Lines[f.Line].From), func(d *device, g plan.Group, seconds float64) {
		switch {
		case slices.Contains(path, d):
		case !cleared || seconds < max(clearS, s.g.Limits.PrimaryS)+marginS-roundingS:
			s.found("%s trips on group %d in %.2f s at %+.0f, for a neighbour's fault that lasts %.2f s", d.Name, g, seconds, result.Relay(d.index), clearS)
		case primary != nil && afterShots(primary.group(primary.most), d.group(g), result.Relay(primary.index), result.Relay(d.index), breakerS) < breakerS:
			s.found("%s trips on group %d over the shots of %s, for a neighbour's fault", d.Name, g, primary.Name)
		case len(s.backfeeds) == 0:
			s.found("%s picks up on group %d at %+.0f, for a neighbour's fault", d.Name, g, result.Relay(d.index))
		case !s.backfed(d):
			s.unproven.during = s.during
			s.unproven.found("%s picks up on group %d at %+.0f, for a neighbour's fault that nothing beyond it feeds", d.Name, g, result.Relay(d.index))
		}
	})
}

// checkPair tries every two groups that the plan allows, which covers every step of any switch.
//
// Margin. For any two groups that the plan allows, in any shot, a backup must trail its primary by 0.3 s and the blind time, or by
// the rule for fuses. It must have that left after all of a recloser's shots too.
//
//reference:trials Checks
func (s *search) checkPair(result, after *fault.Result, primary, backup *device) {
	primaryA, backupA := result.Relay(primary.index), result.Relay(backup.index)
	_, changing := s.stances[backup.Feeder]
	ordered := slices.IndexFunc(s.plan.Zones[backup.Feeder].Pairs, func(p plan.Pair) bool {
		return p.Ordered && !changing && p.PrimaryZone == primary.Feeder && p.Primary == primary.slot && p.Backup == backup.slot
	})
	for p := primary.least; p <= primary.most; p++ {
		least, primaryS, melts := backup.least, primary.group(p).Longest(primaryA)+primary.blindS, primary.group(p).IsFuse()
		if ordered >= 0 {
			least = max(least, s.tables[backup.Feeder].Least(ordered, p))
		}
		for g := least; g <= backup.most; g++ {
			if melts && s.beatsFuses(backup, g) {
				continue
			}
			s.Combinations++
			group, saved := backup.group(g), 0
			if melts && backup.Fuses == grid.SaveFuses {
				saved = group.FastShots()
			}
			backupS := group.Shortest(backupA, saved)
			if math.IsInf(backupS, 1) {
				continue
			}
			if !melts {
				s.LeastMarginS = min(s.LeastMarginS, backupS-primaryS)
			}
			needS := marginS + primary.SlowBreakerS()
			awaitedS := primaryS
			if !group.IsFuse() {
				awaitedS = primary.planned.Band.Awaited(primaryS)
			}
			if backupS < protection.LeastBackupS(awaitedS, needS, melts, group.IsFuse())-roundingS {
				s.found("%s on group %d at %+.0f trails %s on group %d at %+.0f by %.3f s", backup.Name, g, backupA, primary.Name, p, primaryA, backupS-primaryS)
			} else if leftS := afterShots(primary.group(p), group, primaryA, backupA, cmp.Or(primary.BreakerS, breakerS)); leftS < needS-roundingS {
				s.found("%s on group %d has %.3f s left after the shots of %s on group %d", backup.Name, g, leftS, primary.Name, p)
			} else {
				s.checkStep(result, after, primary, backup, primary.group(p), group)
			}
		}
	}
}

// afterShots plays a recloser's shots on a backup's timer, and gives the time that it has left at the last trip.
func afterShots(primary, backup *protection.Settings, primaryA, backupA protection.Currents, breakerS float64) float64 {
	if primary.Shots() == 1 {
		return math.Inf(1)
	}
	var timer protection.Timer
	slow, fast := primary.Slowest(), new(backup.Fastest()).Shot(0)
	for trips := 0; ; trips++ {
		timer.Apply(&fast, backupA)
		timer.Advance(new(slow.Shot(trips)).Time(primaryA))
		if trips+1 == slow.Shots() {
			return timer.Remaining()
		}
		timer.Advance(breakerS)
		timer.Apply(&fast, protection.Currents{})
		timer.Advance(slow.Reclosing.OpenS[trips])
	}
}
