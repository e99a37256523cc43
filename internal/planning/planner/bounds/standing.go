package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// leastGroundShare keeps a ground pickup above a tenth of the load, for imbalance that no model has.
const leastGroundShare = 0.1

// lifted allows for sites anywhere, which can lift the healthy phases by a tenth. A pickup may lie just above a neighbour's fault.
const lifted = 1.1

// swell is how far a ground fault can raise the healthy phases.
const swell = 1.4

// addStanding bounds what a relay sees with no fault ahead of it, in the direction away from the
// source and, if behind is set, in the other. One that is not directional sees both.
func (t *topology) addStanding(section int, ahead, behind *study.Duty) {
	sub, directional := &t.sections[section], t.directional(section)
	phase, ground := t.drawn(section, sub, directional)
	ground.base = max(ground.base, leastGroundShare*sub.load.largest()/study.Security)
	ahead.Fickle = phase.fickle
	either := phase
	if directional {
		either, _ = t.drawn(section, sub, false)
	}
	seen := sympathy{loadA: swell * either.base, slackA: [2]float64{study.Ground: ground.most() - ground.base + ground.sitesA}}
	for _, i := range sub.sites {
		site, amps := t.site(i), limitA(t.site(i), t.kv(section))
		if site.Rotating() {
			seen.outputA += amps
		} else if t.follows(i) {
			seen.exportA += amps
		} else if seen.otherA += amps; !site.Support {
			seen.slackA[study.Phase] += amps
		}
	}
	if directional && t.hasNeighbours(section) {
		seen.exports = t.exportsBelow(section)
	}
	lasting := seen
	if t.hasNeighbours(section) {
		peaks := t.residualPeaks(section)
		solve := func() {
			for _, at := range append(t.placesBehind(section), peaks...) {
				t.addSympathy(&seen, section, at, false)
				t.addSympathy(&lasting, section, at, true)
			}
			for _, at := range t.servicesBehind(section) {
				t.addSympathy(&lasting, section, at, true)
			}
		}
		t.withEachMachineSet(section, solve)
		if capacitors := t.capacitorsBelow(section); len(capacitors) > 0 && t.groundedBelow(section) {
			t.inEachState(batch{lost: loss{shunts: capacitors}}, section, solve)
		}
	}
	var backwardsA [2]float64
	if behind != nil {
		t.withEachMachineSet(section, func() { t.addBackwards(&backwardsA, section, &seen) })
	}
	anyWay := func(seen *sympathy) [2]*sum {
		// What machines feed back adds to what inverters do, with no load to offset either.
		backfeed := t.newSum(seen.any[study.Phase])
		if slices.ContainsFunc(sub.sites, func(i int) bool { return t.site(i).Rotating() }) || backfeed.base > seen.loadA {
			for _, i := range sub.sites {
				backfeed.sites[i] = atEveryLevel(limitA(t.site(i), t.kv(section)))
			}
		}
		return [2]*sum{merge([]*sum{either.atLeast(0), backfeed}), ground.atLeast(seen.any[study.Ground])}
	}
	onward := func(seen *sympathy) [2]*sum {
		sums := []*sum{phase.atLeast(seen.onward[study.Phase]), t.newSum(seen.fedA), t.led(section, seen.ledA)}
		return [2]*sum{merge(sums), ground.atLeast(seen.onward[study.Ground])}
	}
	t.afterwards(func() {
		if directional {
			t.setStanding(section, ahead, onward(&seen), onward(&lasting), t.led(section, seen.ledA).most()/ledShare)
		} else {
			t.setStanding(section, ahead, anyWay(&seen), anyWay(&lasting), 0)
		}
		if behind != nil {
			lasting.any[study.Ground] = max(lasting.any[study.Ground], backwardsA[study.Ground])
			always := anyWay(&lasting)
			always[study.Phase] = merge([]*sum{always[study.Phase], t.newSum(backwardsA[study.Phase])})
			t.setStanding(section, behind, anyWay(&seen), always, 0)
		}
	})
}

// setStanding keeps pickups above all that a relay can see. Where something can feed a neighbour's fault, and
// that gives much more than anything lasting does, the relay may instead outwait the longest that the fault can take.
// ledA is the whole of the phase current that led gives a share of.
func (t *topology) setStanding(section int, duty *study.Duty, all, lasting [2]*sum, ledA float64) {
	const muchMore = 1.15
	seconds := t.g.Limits.PrimaryS + study.MarginS
	if study.Remembers(t.relay(section)) {
		seconds *= float64(t.mostShots)
	}
	if len(t.Part.Shunts)+len(t.banks)+len(t.sections[t.root(section)].machines) == 0 {
		seconds = math.Inf(1)
	}
	for _, kind := range study.Kinds() {
		standing := merge([]*sum{all[kind].atLeast(0), lasting[kind].atLeast(0)})
		if amps := standing.most(); amps > muchMore*lasting[kind].most() {
			if kind == study.Phase {
				amps = max(amps, ledA)
			}
			standing, duty.Rides = lasting[kind], append(duty.Rides, study.Ride{
				Kind: kind, Cause: "a neighbour's fault", UpToA: lifted * amps, Seconds: seconds, Sympathetic: true,
			})
		}
		duty.Standing[kind] = t.bound(section, standing)
	}
}

// drawn bounds what a subtree adds to the currents of a section's relay. In a deep sag an
// inverter is at its limit whatever its band, so only being connected counts.
func (t *topology) drawn(section int, sub *subtree, directional bool) (phase, ground *sum) {
	var loadA float64
	for i, load := range sub.load {
		// Capacitors offset the lag of loads and reactors, and either may be lost without the other.
		shuntA := imag(sub.shunt[i])
		reactiveA := max(math.Abs(imag(load)), protection.Magnitude(sub.shunt[i]), math.Abs(imag(load)+shuntA))
		if sub.reactorsA > 0 {
			reactiveA = max(reactiveA, sub.reactorsA-imag(load), sub.reactorsA+shuntA)
		}
		loadA = max(loadA, t.rise(sub)*math.Hypot(real(load)+max(0, real(sub.shunt[i])), reactiveA))
	}
	imbalanceA := t.imbalanceA(sub.residual, sub.branches)
	if sub.drained != sub.residual {
		imbalanceA = max(imbalanceA, t.imbalanceA(sub.drained, sub.branches))
	}
	for _, residual := range slices.Concat(sub.returned, sub.unshared) {
		imbalanceA = max(imbalanceA, t.imbalanceA(residual, nil))
	}
	imbalanceA += t.apartA(sub, imbalanceA, 1) + sub.foreign.strayA
	phase, ground = t.newSum(loadA+sub.foreign.phaseA()), t.newSum(guard*t.rise(sub)*imbalanceA)
	t.addSiteResiduals(ground, section, sub.sites)
	ground.addSites(sub.foreign.sitesA)

	var exportA, supportA, chargingA float64
	for _, i := range sub.sites {
		switch site := t.site(i); {
		case t.follows(i):
			exportA += limitA(site, t.kv(section))
		case t.mayDraw(i):
			chargingA += limitA(site, t.kv(section))
		default:
			supportA += limitA(site, t.kv(section))
		}
	}
	// The current is convex in the export, so its chord keeps the bound a sum over sites.
	var share float64
	if exportA > 0 {
		share = min(1, max(0, t.exportingA(sub, exportA)-loadA)/exportA)
	}
	// Generation is a reverse current. It can turn a forward one to the edge of its sector, which makes
	// it up to half as large again, or twice with support. More only takes the sum out of the sector.
	growth := 1.5
	if supportA > 0 {
		growth = 2
	}
	const nearly = 0.9
	addedA, turningA := share*exportA+supportA, (growth-1)*(loadA+chargingA)
	turned := directional && addedA > turningA
	phase.fickle = directional && !turned && addedA > nearly*turningA
	if turned {
		phase.base *= growth
	}
	for _, i := range sub.sites {
		site := t.site(i)
		amps := limitA(site, t.kv(section))
		switch {
		case turned && t.mayDraw(i):
			amps *= growth
		case turned:
			amps = 0
		case t.follows(i):
			amps *= share
		}
		phase.sites[i] = atEveryLevel(amps)
	}
	t.spreadOverPhases(phase, section, sub.sites)
	return phase, ground
}

// mayDraw says whether a site's current can look like a load's.
func (t *topology) mayDraw(i int) bool { return t.site(i).Kind == grid.Battery || t.askew[i] }

// exportingA is the most that a subtree's current can be at full export. Export opposes the
// active part of a load, but not the reactive part, nor a capacitor's or a reactor's current.
func (t *topology) exportingA(sub *subtree, exportA float64) float64 {
	most := exportA
	for i, load := range sub.load {
		for _, z := range [...]complex128{load, sub.shunt[i], load + sub.shunt[i]} {
			export := cmplx.Rect(exportA, math.Pi-math.Copysign(followerSpread, imag(z)))
			most = max(most, protection.Magnitude(scaled(z, t.rise(sub))+export))
		}
	}
	return most
}

func atEveryLevel(amps float64) (levels [study.Levels]float64) {
	for level := range levels {
		levels[level] = amps
	}
	return levels
}
