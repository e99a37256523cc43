package bounds

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// addWeakest gives a section's faults with the least currents to their primaries and backups. The duties follow the sections.
func (t *topology) addWeakest(section int, duties []*study.Duty) {
	first, second := map[int][]study.Weak{}, map[int][]study.Weak{}
	t.assignFaults(section, t.farFaults(section), func(by, _ int, weak study.Weak) {
		if weak.AsBackup {
			second[by] = withWeak(second[by], weak)
		} else {
			first[by] = withWeak(first[by], weak)
		}
	})
	t.afterwards(func() {
		for _, by := range t.clearers(section) {
			duties[by].Weakest = append(append(duties[by].Weakest, first[by]...), second[by]...)
		}
	})
}

// assignFaults visits each of a section's faults, once the queued work has run, as its primary and its backup see it.
// Those are its own device and the one before, unless a fuse that yields is too slow.
func (t *topology) assignFaults(section int, faults []fault.Fault, visit func(by, f int, weak study.Weak)) {
	owed := make([]role, len(faults))
	for _, by := range t.clearers(section) {
		weakest := t.least(by, faults)
		t.afterwards(func() {
			for f, weak := range weakest {
				var own role
				own, owed[f] = t.takes(section, by, owed[f], &weak)
				weak.AsBackup = own == asBackup
				if own != settled {
					visit(by, f, weak)
				}
			}
		})
	}
}

// withWeak adds a fault to those of which none is weaker than another of its kind for both elements.
func withWeak(weakest []study.Weak, weak study.Weak) []study.Weak {
	covers := func(a, b study.Weak) bool {
		return !a.Damage && !b.Damage && a.Fault.Type.Grounded() == b.Fault.Type.Grounded() && a.Amps[0] <= b.Amps[0] && a.Amps[1] <= b.Amps[1]
	}
	if slices.ContainsFunc(weakest, func(other study.Weak) bool { return covers(other, weak) }) {
		return weakest
	}
	return append(slices.DeleteFunc(weakest, func(other study.Weak) bool { return covers(weak, other) }), weak)
}

// limiting says whether a type of fault can be the weakest. Two phases to ground give more than the same two alone.
func limiting(kind fault.Type) bool { return kind < fault.ABG || kind > fault.CAG }

func (t *topology) limitOhm(kind fault.Type) float64 {
	if kind.Grounded() {
		return t.g.Limits.GroundFaultOhm
	}
	return t.g.Limits.PhaseFaultOhm
}

// farFaults lists a section's faults at the stated resistances, wherever lines that can have
// their type come to an end. They also lie all along the lines of a loop.
func (t *topology) farFaults(section int) (faults []fault.Fault) {
	lines := t.ownLines(section)
	looped := t.wiring.OnLoops(lines)
	own, goesOn := map[int]bool{}, map[int]study.Types{}
	for _, line := range lines {
		if own[line] = true; !looped[line] && t.g.Lines[line].ToNodes == nil && !isCompensated(t.g, line) {
			goesOn[t.wiring.Feed(t.wiring.Beyond(line)).Parent] |= study.TypesOf(t.typesWith(t.wiring.Live(line))...)
		}
	}
	for _, line := range lines {
		beyond, places := t.wiring.Beyond(line), []float64{1}
		switch l := &t.g.Lines[line]; {
		case looped[line] && l.LengthKm > 0.05:
			places = []float64{0, 0.125, 0.25, 0.375, 0.5, 0.625, 0.75, 0.875, 1}
		case looped[line]:
			places = []float64{0, 1}
		case beyond == l.From:
			places[0] = 0
		}
		for _, at := range places {
			for _, kind := range t.typesWith(t.wiring.Live(line)) {
				weakerBeyond := !looped[line] && goesOn[beyond]&study.TypesOf(kind) != 0 && t.g.Lines[line].ToNodes == nil
				if limiting(kind) && !weakerBeyond {
					faults = append(faults, fault.Fault{Type: kind, Line: line, At: at, Ohm: t.limitOhm(kind)})
					t.markReached(own, line, kind)
				}
			}
		}
	}
	return append(faults, t.terminalFaults(section)...)
}

// markReached records the lines for which a fault stands: its own, and those on the way to it.
func (t *topology) markReached(own map[int]bool, line int, kind fault.Type) {
	types, reached := study.TypesOf(kind), t.Reached[t.transfer]
	if kind >= fault.AB && kind <= fault.CA {
		types |= study.TypesOf(kind - fault.AB + fault.ABG)
	}
	if t.balanced && kind != fault.ABC {
		types |= types<<1 | types<<2
	}
	for own[line] && reached[line]&types != types {
		reached[line] |= types
		beyond := t.wiring.Beyond(line)
		if beyond == grid.None {
			return
		}
		line = t.wiring.Feed(t.wiring.Feed(beyond).Parent).Line
	}
}

// least bounds a relay's currents from below, once the queued work has run.
func (t *topology) least(section int, faults []fault.Fault) []study.Weak {
	return t.leastWith(section, faults, false)
}

// heaviest parts the branches with the most residual current from the rest. Solving a network with each of hundreds open would take minutes.
func heaviest(branches []branch) (few, rest []branch) {
	const most = 24
	amps := func(b branch) float64 { return max(protection.Magnitude(b.flow[0]), protection.Magnitude(b.flow[1])) }
	sorted := slices.SortedStableFunc(slices.Values(branches), func(a, b branch) int { return cmp.Compare(amps(b), amps(a)) })
	return sorted[:min(most, len(sorted))], sorted[min(most, len(sorted)):]
}

// leastWith is least, and may solve the faults with each of the heaviest branches open in turn.
func (t *topology) leastWith(section int, faults []fault.Fault, finely bool) []study.Weak {
	weakest := make([]study.Weak, len(faults))
	for i, f := range faults {
		weakest[i] = study.Weak{Fault: f, Amps: [2]float64{math.Inf(1), math.Inf(1)}}
	}
	branches, solved := t.sections[section].branches, []branch(nil)
	if finely {
		solved, branches = heaviest(branches)
	}
	lower := func() {
		branches := branches
		if finely && len(t.opened) > 0 {
			branches = nil // only one is open at a time
		}
		for w := range weakest {
			if len(t.opened) > 0 && t.cutsOff(t.opened[0], faults[w]) || t.behindLost(faults[w].Bus(t.g)) {
				continue
			}
			for kind, amps := range t.leastOf(section, faults[w], branches) {
				weakest[w].Amps[kind] = min(weakest[w].Amps[kind], amps)
			}
		}
	}
	t.withEachMachineSet(section, lower)
	for _, line := range t.leading {
		t.queue(batch{opened: []int{line}}, lower)
	}
	for _, b := range solved {
		t.inEachState(batch{opened: []int{b.line}}, section, lower)
	}
	return weakest
}

// cutsOff says whether a fault lies beyond an open line. Machines may still feed it there, and must stop themselves.
func (t *topology) cutsOff(opened int, f fault.Fault) bool {
	if len(t.running) == 0 {
		return phases(t.weak.Linear(f).Silent().Fault).largest() < 1
	}
	bus := t.wiring.Beyond(f.Line)
	if f.OnBus {
		bus = f.Bus(t.g)
	}
	return t.passes(bus, func(feed *wiring.Feed) bool { return feed.Line == opened })
}

// leastOf has the weakest source, peak load behind the relay, the worse of none and peak ahead
// of it, the worst of some branches open, and every site that can blind it at its limit.
func (t *topology) leastOf(section int, f fault.Fault, branches []branch) (least [2]float64) {
	relay, sub, injectors := t.tree.Sections[section].Relay, &t.sections[section], t.injectors(section)
	peak, linear := t.weakLoaded.Linear(f), t.weak.Linear(f)
	base, loaded, gains := t.onward(section, linear), t.onward(section, peak), t.gains(linear, relay, injectors)
	at, directional := linear.Phasors(relay), t.directional(section)
	polarising := [2]phases{at.Prefault, {phases(at.Prefault).minus(at.V).residual()}}
	var peakGains [][3]complex128
	if sub.heavy {
		peakGains = make([][3]complex128, len(gains))
		for _, i := range injectors {
			peakGains[i] = peak.Gain(relay, t.Part.Sites[i])
		}
	}
	for _, kind := range study.Kinds() {
		if kind == study.Ground && !f.Type.Grounded() {
			continue // what imbalance gives it has no sure direction
		}
		for phase, phasor := range seen(kind, base) {
			// A healthy phase's current is load, or what a grounding bank returns, and may be reverse.
			if kind == study.Phase && protection.Magnitude(phasor) < 0.8*base.largest() {
				continue
			}
			// A fault ahead can look reverse, as its residual does where the star point is isolated.
			if directional && !protection.Forward(phasor, polarising[kind][phase]) {
				continue
			}
			// blinded takes from a current what an open branch and the sites can. It stops once another phase has more.
			blinded := func(amps float64, along complex128, gains [][3]complex128) float64 {
				if amps /= guard; kind == study.Ground {
					amps -= lossA(branches, along)
				}
				if !t.tree.Sections[section].Reversed {
					along = -along
				}
				against := newCone(along, 0)
				against.sagged = sub.heavy
				for _, i := range injectors {
					if amps <= least[kind] {
						break
					}
					amps -= t.push(i, seen(kind, gains[i])[phase], against) * t.infeeds[i].amps
				}
				return amps
			}
			atPeak := seen(kind, loaded)[phase]
			idleA, peakA := protection.Magnitude(phasor)*sub.weakSag, protection.Magnitude(atPeak)
			var strayA float64
			if kind == study.Ground {
				strayA = t.opposingA(sub, at, peakA-idleA)
			}
			if sub.heavy {
				least[kind] = max(least[kind], min(blinded(idleA, phasor, gains), blinded(peakA, atPeak, peakGains))-strayA)
			} else {
				least[kind] = max(least[kind], blinded(min(idleA, peakA), phasor, gains)-strayA)
			}
		}
	}
	if sub.heavy && f.Type >= fault.AB && f.Type <= fault.CA {
		least[study.Phase] = max(least[study.Phase], min(
			t.leastOfPair(section, f.Type, linear, gains, sub.weakSag), t.leastOfPair(section, f.Type, peak, peakGains, 1),
		))
	}
	if f.Type.Grounded() && least[study.Ground] <= t.blurredA(section) {
		least[study.Ground] = 0
	}
	return least
}

// Survey bounds the weakest currents at the far end of every protected line in the normal topology,
// at each of some shares of the stated resistances. It is for saying how far a refused grid is protected.
func Survey(part *grid.Part, shares []float64, visit func(u study.Unit, share int, weak *study.Weak)) error {
	if len(part.Relays) == 0 {
		return nil
	}
	states, err := statesOf(part, study.Normal, part.Feeders)
	if err != nil {
		return err
	}
	network := fault.NewNetwork(part)
	for i := range states {
		t, err := states[i].topology(network)
		if err != nil {
			return err
		}
		t.survey(shares, visit)
	}
	return nil
}

func (t *topology) survey(shares []float64, visit func(u study.Unit, share int, weak *study.Weak)) {
	for s := range t.tree.Sections {
		if !t.concerns(s) {
			continue
		}
		t.assignFaults(s, t.everyLine(s, shares), func(by, f int, weak study.Weak) { visit(t.unit(by), f%len(shares), &weak) })
	}
	t.runQueued()
}

func (t *topology) everyLine(section int, shares []float64) (faults []fault.Fault) {
	for _, line := range t.ownLines(section) {
		at := 1.0
		if t.wiring.Beyond(line) == t.g.Lines[line].From {
			at = 0
		}
		for _, kind := range t.typesWith(t.wiring.Live(line)) {
			for i := 0; i < len(shares) && limiting(kind); i++ {
				faults = append(faults, fault.Fault{Type: kind, Line: line, At: at, Ohm: shares[i] * t.limitOhm(kind)})
			}
		}
	}
	return faults
}
