package importer

import (
	"math"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

// concede is for a grid on which a search would take too long. It gives up speed, reach and backups together, in a few tries,
// and then wins back what backups it can.
func (f *fitter) concede(first []grid.Relay, usual grid.Limits) bool {
	f.Relays, f.Limits = slices.Clone(first), usual
	if f.mayAdd && f.headsOnly {
		f.placeAlong(f.headedFeeders(), f.options)
	}
	for _, f.Limits = range f.promising(f.concessions(usual)) {
		if f.regainBackups() {
			f.conceded = true
			f.Notes = append(f.Notes, "a full search would take too long, so the grid may give up more reach, speed, backups and wires than it must")
			return true
		}
	}
	return false
}

// promising lists limits from the highest that have a plan, if no shunt is switched. Where there is none, it adds relays for the nearest miss,
// and tries again. Lower limits ask less, so it bisects.
func (f *fitter) promising(choices []grid.Limits) []grid.Limits {
	const rounds = 3
	for range rounds {
		if f.accepting {
			f.Relays = f.withoutBackups(f.Relays)
		}
		nearest, fewest := grid.None, []Gap(nil)
		first := sort.Search(len(choices), func(i int) bool {
			trial := f.fork()
			trial.Limits, trial.Shunts = choices[i], f.Unswitched().Shunts
			planned, gaps := trial.tryRelays(f.Relays)
			if !planned && (nearest == grid.None || len(gaps) < len(fewest)) {
				nearest, fewest = i, gaps
			}
			return planned
		})
		if first < len(choices) || !f.mayAdd {
			return choices[first:]
		}
		choices = choices[nearest:]
		for _, gap := range f.judge(f.Relays, false, fewest).gaps {
			f.addOnTheWay(gap)
		}
	}
	return nil
}

// addOnTheWay adds a relay before a gap, where the load has fallen by more than the gap is short.
func (f *fitter) addOnTheWay(gap Gap) {
	const margin = 1.5
	for _, bus := range f.seatsTo(f.farEnd(gap.Line), f.protectors(f.Relays), f.Relays) {
		if margin*gap.Short*f.kva[bus] <= f.kva[f.beyond[gap.Relay]] {
			f.add(bus)
			return
		}
	}
}

// headedFeeders lists the buses beyond the first relay on each path that is at a feeder's voltage.
func (f *fitter) headedFeeders() (feeders [][]int) {
	guard := f.protectors(f.Relays)
	for i := 0; i < len(f.order); i++ {
		bus := f.order[i]
		if guard[bus] != grid.None && f.Relays[guard[bus]].Line == f.line[bus] && f.suits(bus) {
			feeders = append(feeders, f.order[i:i+f.size[bus]])
			i += f.size[bus] - 1
		}
	}
	return feeders
}

// concessions lists ever lower limits, but for those that the user has set.
func (f *fitter) concessions(usual grid.Limits) []grid.Limits {
	choices := []grid.Limits{usual}
	for _, share := range []float64{1, 0.7, 0.5, 0.35, 0.2, 0.1, 0} {
		limits, ohm := usual, math.Floor(100*share*max(usual.PhaseFaultOhm, usual.GroundFaultOhm))/100
		if f.maySlow() {
			limits.PrimaryS, limits.BackupS = usual.PrimaryS+1, usual.BackupS+1
		}
		if f.options.PhaseFaultOhm == nil {
			limits.PhaseFaultOhm = min(ohm, usual.PhaseFaultOhm)
		}
		if f.options.GroundFaultOhm == nil {
			limits.GroundFaultOhm = min(ohm, usual.GroundFaultOhm)
		}
		choices = append(choices, limits)
	}
	return slices.Compact(choices)
}

// regainBackups reports whether there is a plan. A relay that misses any fault as a backup is excused from them all, since each try shows only its worst.
func (f *fitter) regainBackups() bool {
	guard, excused := f.protectors(f.Relays), map[int]bool{}
	for range 2 {
		relays := slices.Clone(f.Relays)
		for i, relay := range relays {
			if lacksBackup(relay) && !excused[relays[guard[f.upstream(relay)]].Line] {
				relays[i].NoBackup = ""
			}
		}
		planned, gaps := f.tryRelays(relays)
		if planned {
			f.Relays = relays
			return true
		}
		for _, gap := range gaps {
			excused[gap.Relay] = true
		}
	}
	planned, _ := f.tryRelays(f.Relays)
	return planned
}

// fork returns a fitter whose grid can be altered without altering this one's.
func (f *fitter) fork() *fitter {
	other := *f
	other.proposal = new(*f.proposal)
	other.Draft = f.Clone()
	return &other
}

func sideBySide(count int, work func(i int)) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i := range count {
		workers.Go(func() error { work(i); return nil })
	}
	_ = workers.Wait()
}
