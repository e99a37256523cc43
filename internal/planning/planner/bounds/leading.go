package bounds

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// exports lists what each site can add to one phase of a relay's current in a neighbour's fault, relative to the polarising voltage.
// Each leads as far as it may, and so lies just outside the lagging edge of the forward sector. The nearest comes first.
// A little load turns much of that forward: at 30 degrees, nearly four times its own size.
type exports []complex128

// exportsBelow lists them for each phase. It leaves out sites that may draw, whose current has any angle.
func (t *topology) exportsBelow(section int) (all [3]exports) {
	sites := t.sections[section].sites
	if !slices.ContainsFunc(sites, t.follows) {
		return all
	}
	idle, shared := t.strong.LinearFlow(), t.sharesPhases(section)
	atRelay := t.advances(idle, section)
	for _, i := range sites {
		if t.mayDraw(i) {
			continue
		}
		site, spread, shares := t.site(i), 0.0, [3]float64{1, 1, 1}
		if site.Rotating() {
			spread = machineSpread
		} else if t.follows(i) {
			spread = followerSpread
		}
		if site.Leg != nil && !shared {
			shares = t.phaseShares(idle, section, i)
		}
		for phase, lead := range t.voltageLead(i, sites, atRelay) {
			all[phase] = append(all[phase], cmplx.Rect(shares[phase]*limitA(site, t.kv(section)), math.Pi+min(spread+lead, math.Pi/2)))
		}
	}
	for _, list := range all {
		slices.SortStableFunc(list, func(a, b complex128) int { return cmp.Compare(inside(direction(b)), inside(direction(a))) })
	}
	return all
}

// advances gives the radians by which the full output of each site below a relay turns each of the relay's voltages.
func (t *topology) advances(idle *fault.Linear, section int) (radians [][3]float64) {
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	volts := idle.Silent().Voltage(near)
	for _, i := range t.sections[section].sites {
		var each [3]float64
		for phase, gain := range t.strong.BusGain(near, t.Part.Sites[i]) {
			if volts[phase] != 0 {
				each[phase] = imag(gain*t.heading[i]/volts[phase]) * t.site(i).RatedA()
			}
		}
		radians = append(radians, each)
	}
	return radians
}

// voltageLead is the most by which those sites turn the voltage at one of them further than the relay's, before a fault.
func (t *topology) voltageLead(i int, sites []int, atRelay [][3]float64) (lead [3]float64) {
	for n, from := range sites {
		gain := t.strong.VoltageGain(t.Part.Sites[i], t.Part.Sites[from])
		radians := imag(gain*t.heading[from]*cmplx.Conj(t.heading[i])) * t.site(from).RatedA()
		for phase := range lead {
			lead[phase] += max(0, radians-atRelay[n][phase])
		}
	}
	return lead
}

// mostForward is the largest sum of a current in a span and any share of each export that is within slackA of forward.
// Those sums fill a polygon, so it lies at a corner, or where a side leaves the sector.
func (e exports) mostForward(amps span, slackA float64) (most float64) {
	side := func(from, to complex128) {
		a, b := inside(from)+slackA, inside(to)+slackA
		if b >= 0 {
			most = max(most, protection.Magnitude(to))
		}
		if a*b < 0 {
			most = max(most, protection.Magnitude(from+scaled(to-from, a/(a-b))))
		}
	}
	for _, export := range e {
		if inside(export) <= 0 && max(inside(amps[0]), inside(amps[1]))+slackA < 0 {
			break
		}
		next := span{amps[0] + export, amps[1] + export}
		side(amps[0], next[0])
		side(amps[1], next[1])
		side(next[0], next[1])
		amps = next
	}
	return most
}

// led bounds a phase current whose exports lead, and adds the sites that may draw. As for any neighbour's fault that
// is ridden, a pickup need only clear it by lifted, so the sum leaves out the rest of a standing current's security.
func (t *topology) led(section int, amps float64) *sum {
	led := t.newSum(amps * ledShare)
	for _, i := range t.sections[section].sites {
		if amps > 0 && t.mayDraw(i) {
			led.sites[i] = atEveryLevel(limitA(t.site(i), t.kv(section)) * ledShare)
		}
	}
	return led
}

const ledShare = lifted / study.Security
