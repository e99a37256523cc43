package bounds

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// seen returns the phasors of which an element takes the largest.
func seen(kind study.Kind, amps [3]complex128) phases {
	if kind == study.Ground {
		return phases{amps[0] + amps[1] + amps[2]}
	}
	return amps
}

// peak gathers what one of a backup's elements sees of faults beyond a primary.
type peak struct {
	kind study.Kind
	sums []*sum
	// ratio is the most of the backup's current for each amp of each of the primary's elements.
	ratio  [2]float64
	worst  fault.Fault
	worstA float64
	// loaded holds the backup's current under load, and that of the primary's elements.
	loaded []pairing
	step   grading.Step
}

type pairing struct {
	backupA  float64
	primaryA [2]float64
}

// addLinks bounds the currents of a section's relay and its backup. The nearest fault gives the
// most, or else one just beyond a series capacitor.
func (t *topology) addLinks(primary, backup int, duty *study.Duty) {
	between := t.between(primary, backup)
	places := append([]place{t.beside(primary, true)}, endsOf(t.sections[primary].compensated)...)
	peaks := [2]peak{{kind: study.Phase}, {kind: study.Ground}}
	var excess [2]*sum
	excess[study.Phase], excess[study.Ground] = t.drawn(backup, between, false)
	var leadA float64
	exported := t.exportBelow(primary, backup)
	_, below := t.drawn(primary, &t.sections[primary], false)
	_, imbalance := t.drawn(backup, &t.sections[backup], false)
	opposingA := [2]float64{study.Phase: t.sections[backup].shunt.largest(), study.Ground: imbalance.base}
	var apart foreign
	var reverse induced
	solve := func() {
		t.addInduced(&reverse, primary)
		t.solveRunning(exported)
		if len(t.running) == 0 {
			for kind, step := range t.steps(primary, backup) {
				peaks[kind].step = peaks[kind].step.Wider(widened(step, opposingA[kind]))
			}
		}
		if t.alike(primary, backup) {
			apart.widen(t.foreignTo(backup, primary, 1))
		}
		for _, p := range places {
			ohm := t.impedance(p)
			if t.directional(primary) && (len(t.sections[primary].sites) > 0 || t.sections[primary].shunt.largest() > 1) {
				leadA = max(leadA, t.leadA(primary, p, ohm)*t.kv(primary)/t.kv(backup))
			}
			for _, p.Type = range t.typesAt(p) {
				shares := []float64{0}
				if p.Type >= fault.ABG && p.Type <= fault.CAG {
					// Some resistance to ground raises one phase's current above the bolted fault's.
					shares = []float64{0, 0.12, 0.35, 1}
				}
				for _, share := range shares {
					p.Ohm = share * ohm
					t.addFault(&peaks, primary, backup, p)
				}
				for _, share := range [...]float64{0, 0.3, 1, 3, 10} {
					p.Ohm = share * ohm
					t.addPairings(&peaks, primary, backup, between, p)
				}
			}
		}
	}
	t.withEachMachineSet(backup, solve)
	t.withEachLoss(primary, backup, solve)
	t.afterwards(func() {
		excess[study.Ground].base += guard * t.rise(between) * apart.strayA
		excess[study.Ground].addSites(apart.sitesA)
		for kind := range peaks {
			if len(peaks[kind].sums) == 0 {
				continue
			}
			link := t.link(primary, backup, &peaks[kind], excess[kind], below)
			if amps := t.blurredA(primary); amps > 0 && link.Against == study.Ground {
				// Nothing can trail a primary that may not pick up.
				blind, top := link, t.Top()
				blind.Through, blind.Turned = t.bound(backup, t.newSum(link.Ratio*amps+link.Excess.At[top])), true
				blind.Excess = blind.Through
				duty.Links = append(duty.Links, blind)
			}
			if reverse.amps > 0 && link.Against == study.Ground {
				duty.Links = append(duty.Links, t.inducedLink(link, backup, reverse))
			}
			if duty.Links = append(duty.Links, link); link.Kind != study.Phase || !t.directional(primary) {
				continue
			}
			if exported != nil {
				faint := link
				lagged, laggedThrough := t.lagging(exported, between)
				lagged.add(excess[kind])
				laggedThrough.add(excess[kind])
				faint.Excess, faint.Through, faint.Turned, faint.Lagging = t.bound(backup, lagged), t.bound(backup, laggedThrough), true, true
				duty.Links = append(duty.Links, faint)
			}
			if turned, through := t.turning(excess[kind], between, primary, backup, leadA); turned != nil {
				if link.Excess, link.Turned = t.bound(backup, turned), true; through.most() < link.Through.At[0] {
					link.Through = t.bound(backup, through)
				}
				duty.Links = append(duty.Links, link)
			}
		}
	})
}

// against chooses the primary's element that one of the backup's is graded with.
//
// Elements. Phase is graded against phase, and ground against ground. Ground is graded against phase across a bank, where a fixed
// primary has no ground element, and where inverters can blur a directional primary's residual voltage.
//
//reference:planning The checks
func (t *topology) against(primary, backup int, kind study.Kind) study.Kind {
	if t.lacksPhases(primary) && t.blurredA(primary) > 0 {
		return study.Phase
	}
	if fixed := t.relay(primary).Fixed; !t.alike(primary, backup) || fixed != nil && t.unit(primary).Element(fixed, study.Ground).PickupA == 0 {
		return study.Phase
	}
	return kind
}

func (t *topology) link(primary, backup int, p *peak, excess, below *sum) study.Link {
	against := t.against(primary, backup, p.kind)
	ratio := math.Ceil(max(p.ratio[against], t.kv(primary)/t.kv(backup))*1e3-1e-3) / 1e3
	for _, pair := range p.loaded {
		excess.base = max(excess.base, excess.sitesA+guard*t.rise(&t.sections[backup])*(pair.backupA-ratio*pair.primaryA[against]))
	}
	// The residual of what hangs below passes a primary of several phases without adding to the faulted one.
	// And sites below it take from its phase current, but not from the residual.
	if singlePhase := len(t.typesAt(t.beside(primary, true))) == 1; against != p.kind && (!singlePhase || t.directional(primary)) && p.worstA > 0.1*t.sections[backup].load.largest() {
		if t.alike(primary, backup) && !singlePhase {
			excess.add(below)
		}
		for _, i := range t.sections[primary].sites {
			excess.sites[i] = atEveryLevel(excess.sites[i][0] + ratio*limitA(t.site(i), t.kv(primary)))
		}
	}
	return study.Link{
		Primary: t.unit(primary), Kind: p.kind, Against: against, Worst: p.worst, Ratio: ratio, Step: p.step,
		Through: t.bound(backup, merge(p.sums)), Excess: t.bound(backup, excess), Saved: t.saves(primary, backup),
	}
}

// saves says whether a primary is a fuse that its backup's fast shots may beat. They must still trail any relay beyond it.
func (t *topology) saves(primary, backup int) bool {
	var melts func(section int) bool
	melts = func(section int) bool {
		return study.Melts(t.relay(section)) && !slices.ContainsFunc(t.tree.Sections[section].Children, func(s int) bool { return !melts(s) })
	}
	return t.relay(backup).Fuses == grid.SaveFuses && melts(primary)
}

// givesResidual says whether a fault gives a relay a residual current to speak of. One clear of ground does so only through a bank such as an open wye.
func givesResidual(kind fault.Type, amps phases) bool {
	return kind.Grounded() || protection.Magnitude(amps.residual()) >= 0.1*amps.largest()
}

// addFault adds one fault's bounds to the peaks.
func (t *topology) addFault(peaks *[2]peak, primary, backup int, f place) {
	relay := t.tree.Sections[backup].Relay
	flow := t.strong.LinearFlow()
	idle, idleBeyond := flow.Base(relay), flow.Base(t.tree.Sections[primary].Relay)
	loaded, linear := f.solve(t.loaded).Base(relay), f.solve(t.strong)
	base, beyond := linear.Base(relay), linear.Base(t.tree.Sections[primary].Relay)
	injectors := t.injectors(backup)
	gains, siteA := t.gains(linear, relay, injectors), t.spareAmps
	for _, i := range injectors {
		siteA[i] = t.siteAmps(linear, i)
	}
	for k := range peaks {
		p := &peaks[k]
		amps := seen(p.kind, base)
		most := amps.largest()
		if p.kind == study.Ground && (f.Ohm > 0 || !givesResidual(f.Type, base)) {
			continue
		}
		for _, against := range study.Kinds() {
			if p.kind == study.Ground && against == study.Ground && !givesResidual(f.Type, beyond) {
				continue // the backup's residual then comes from between them, and counts as excess
			}
			if primaryA := seen(against, phases(beyond).minus(idleBeyond)).largest(); primaryA > 1 {
				// What capacitors between them draw counts as excess instead.
				p.ratio[against] = max(p.ratio[against], min(most/seen(against, beyond).largest(), seen(p.kind, phases(base).minus(idle)).largest()/primaryA))
			}
		}
		// Grounded capacitors between them swell the residual, and most with the weakest source.
		if p.kind == study.Ground && f.Type.Grounded() && t.sections[backup].shunt.largest() > 1 {
			weak := f.solve(t.weak)
			if primaryA := protection.Magnitude(t.onward(primary, weak).residual()); primaryA > 1 && t.alike(primary, backup) {
				backupA := protection.Magnitude(t.onward(backup, weak).residual())
				addedA := protection.Magnitude(t.onward(backup, weak).minus(t.onward(backup, t.weak.LinearFlow())).residual())
				p.ratio[study.Ground] = max(p.ratio[study.Ground], min(backupA, addedA)/primaryA)
			}
		}
		// Behind a delta, a weaker source leaves the zero sequence as it is, and so raises the residual's share.
		if p.kind == study.Ground && t.against(primary, backup, p.kind) == study.Phase {
			weak := f.solve(t.weak)
			if primaryA := t.onward(primary, weak).largest(); primaryA > 1 {
				backupA := t.onward(backup, weak)
				addedA := backupA.minus(t.onward(backup, t.weak.LinearFlow()))
				p.ratio[study.Phase] = max(p.ratio[study.Phase], min(protection.Magnitude(backupA.residual()), protection.Magnitude(addedA.residual()))/primaryA)
			}
		}
		if most > p.worstA {
			p.worst, p.worstA = f.Fault, most
		}
		for phase, phasor := range amps {
			// A phase that carries no fault current stays below pickup.
			if size := protection.Magnitude(phasor); size > most/2 || phase == 0 && p.kind == study.Ground {
				s := t.newSum(guard * max(size, protection.Magnitude(seen(p.kind, loaded)[phase])/t.sections[backup].strongSag))
				if p.kind == study.Ground {
					s.base += lossA(t.sections[backup].branches, -phasor) + swell*(t.sections[backup].strayA+t.sections[backup].foreign.strayA)
				}
				t.addInfeed(s, injectors, phasor, func(i int) complex128 { return seen(p.kind, gains[i])[phase] }, siteA)
				p.sums = append(p.sums, s)
			}
		}
	}
}

// addPairings notes what both relays see of a fault under load, with any one branch between them open.
func (t *topology) addPairings(peaks *[2]peak, primary, backup int, between *subtree, f place) {
	var idleA phases
	for _, solver := range [...]*fault.Solver{t.strong, t.loaded} {
		linear := f.solve(solver)
		before, beyond := t.onward(backup, linear), t.onward(primary, linear)
		primaryA := [2]float64{beyond.largest(), protection.Magnitude(beyond.residual())}
		if solver == t.strong && before.minus(beyond).largest() < negligibleA {
			continue
		}
		hours := []span{{}}
		if solver == t.strong {
			idleA = before.minus(beyond)
		} else if between.strayA > 0 && t.alike(primary, backup) {
			hours = t.strayed(between, before.minus(beyond).minus(idleA))
		}
		var residualA float64
		for i := -1; i < len(between.branches); i++ {
			left := before.residual()
			if i >= 0 {
				left -= between.branches[i].takes(linear)
			}
			for _, hour := range hours {
				residualA = max(residualA, protection.Magnitude(left+hour[1]))
			}
		}
		peaks[study.Phase].loaded = append(peaks[study.Phase].loaded, pairing{t.withOutput(before, linear, primary, backup), primaryA})
		peaks[study.Ground].loaded = append(peaks[study.Ground].loaded, pairing{residualA, primaryA})
	}
}

// withOutput is a backup's largest phase current, with the output of the machines between it and its primary.
func (t *topology) withOutput(amps phases, linear *fault.Linear, primary, backup int) (most float64) {
	sign, relay := 1.0, t.tree.Sections[backup].Relay
	if t.tree.Sections[backup].Reversed {
		sign = -1
	}
	for phase, phasor := range amps {
		size := protection.Magnitude(phasor)
		if size < 0.8*amps.largest() {
			continue
		}
		for _, i := range t.running {
			if t.hasSite(backup, i) && !t.hasSite(primary, i) {
				size += t.infeeds[i].amps * t.push(i, linear.Gain(relay, t.Part.Sites[i])[phase], newCone(scaled(phasor, sign), 0))
			}
		}
		most = max(most, size)
	}
	return most
}
