package bounds

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// followerSpread is how far from its pre-fault voltage the current of a site that follows its
// output may turn. Any other site's current may take any angle.
const followerSpread = 30 * math.Pi / 180

// machineSpread is the same for a machine's output, which no control turns in a fault.
//
// A machine or type-3 wind is on or off, with any output within 10 degrees of unity power factor.
//
//reference:planning How currents are bounded
const machineSpread = 10 * math.Pi / 180

func (t *topology) site(i int) *grid.Site { return &t.g.Sites[t.Part.Sites[i]] }

// grounds says whether a site is a machine with a path to ground: by its star point, or on one leg.
func (t *topology) grounds(i int) bool {
	site := t.site(i)
	return site.X0PU > 0 || site.Rotating() && site.Leg != nil && !site.Leg.BetweenPhases()
}

// follows says whether a site's current reaches its relays as export, against their voltage.
//
// A battery's current may have any angle. So may that of an inverter with `support`, or one whose current reaches a relay between
// two phases. With `support` it gives its limit whenever it is connected, and never absorbs reactive power in a fault that must be
// cleared.
//
//reference:planning How currents are bounded
func (t *topology) follows(i int) bool { return t.infeeds[i].follows }

// infeed is what is asked of a site in every fault, kept close together.
type infeed struct {
	amps                       float64
	follows, support, rotating bool
}

// isAskew says whether a site on one leg puts its current on phases whose voltages lie elsewhere: it is
// between two phases, or behind a bank that shifts them. Its export can then look forward.
func (t *topology) isAskew(i int, idle *fault.Linear) bool {
	const cos15 = 0.966
	for s := t.tree.OfBus(t.site(i).Bus); t.site(i).Leg != nil && t.tree.Sections[s].Relay != grid.None; s = t.tree.Sections[s].Parent {
		relay := t.tree.Sections[s].Relay
		gains := relative(idle.Gain(relay, t.Part.Sites[i]), idle.Phasors(relay).V)
		for _, gain := range gains {
			if protection.Magnitude(gain) > 0.4*gains.largest() && math.Abs(real(direction(gain*t.heading[i]))) < cos15 {
				return true
			}
		}
	}
	return false
}

// injectedA is the most current that a site injects. For a machine that is its output, on top of
// what the voltage behind its impedance drives.
func injectedA(site *grid.Site) float64 {
	if site.Rotating() {
		return site.RatedA()
	}
	return site.RatedA() * site.LimitPU
}

// injectors lists the inverters and the running machines that share a section's source.
func (t *topology) injectors(section int) []int {
	inverters := t.sections[t.root(section)].inverters
	if len(t.running) == 0 {
		return inverters
	}
	return slices.Concat(inverters, t.running)
}

func (t *topology) root(section int) int { return root(t.tree, section) }

// limitA is the most that a site injects into a phase at a voltage level.
func limitA(site *grid.Site, kv float64) float64 {
	amps := site.KVA / (math.Sqrt(3) * kv) * max(site.LimitPU, grid.InverterLimitPU)
	if site.Rotating() {
		amps *= exportRise / grid.InverterLimitPU
	}
	if site.Leg != nil {
		amps *= 3
	}
	return amps
}

// measureSites finds what load and other inverters can do to each inverter's voltage.
func (t *topology) measureSites() {
	count := len(t.Part.Sites)
	t.sagPU, t.swingPU, t.heading = make([]float64, count), make([]float64, count), make([]complex128, count)
	t.askew, t.infeeds = make([]bool, count), make([]infeed, count)
	idle, loaded := t.strong.LinearFlow(), t.loaded.LinearFlow()
	for i, site := range t.Part.Sites {
		busbar := &t.sections[t.root(t.tree.OfBus(t.site(i).Bus))]
		if t.Counted[i] = true; t.site(i).Rotating() {
			busbar.machines = append(busbar.machines, i)
		} else {
			busbar.inverters = append(busbar.inverters, i)
		}
		volts := idle.SiteVoltage(site)
		t.heading[i] = direction(volts)
		t.askew[i] = volts != 0 && t.isAskew(i, idle)
		t.infeeds[i] = infeed{
			amps: injectedA(t.site(i)), support: t.site(i).Support, rotating: t.site(i).Rotating(), follows: !t.site(i).Support && !t.mayDraw(i),
		}
		if volts == 0 {
			continue
		}
		t.sagPU[i] = min(1, protection.Magnitude(loaded.SiteVoltage(site))/protection.Magnitude(volts))
		if t.transfer != study.Normal || t.site(i).Rotating() || t.site(i).Support {
			continue // they count at their limits
		}
		for _, from := range t.inverters {
			t.swingPU[i] += protection.Magnitude(t.strong.VoltageGain(site, t.Part.Sites[from])) * t.site(from).RatedA() * t.site(from).LimitPU
		}
	}
}

// siteAmps is the most that an inverter gives in a fault at each level. It holds its power as
// its voltage sags, up to its limit.
//
// Solar or wind that follows its output gives up to `min(limit, cap / voltage)`, within 30 degrees of its pre-fault voltage. Caps
// are 30%, 65% and 100%. It is assumed to keep unity power factor in a fault too weak to sag the voltage.
//
//reference:planning How currents are bounded
func (t *topology) siteAmps(linear *fault.Linear, i int) [study.Levels]float64 {
	site := t.site(i)
	amps := atEveryLevel(injectedA(site))
	if site.Support || site.Rotating() || t.transfer != study.Normal {
		return amps
	}
	leastPU := protection.Magnitude(linear.SiteVoltage(t.Part.Sites[i]))*t.sagPU[i] - t.swingPU[i]
	for level, band := range study.Bands() {
		if output := float64(band) / plan.FullOutput; output < leastPU*site.LimitPU {
			amps[level] = site.RatedA() * output / leastPU
		}
	}
	return amps
}

// cone is a range of directions: a centre, and a half-width to which a site's own spread is added.
type cone struct {
	centre complex128
	slack  float64
	// width is the whole half-width for an inverter, as a unit phasor.
	width complex128
	// sagged says that a fault pulls the voltages down, so that no inverter with support absorbs reactive power.
	sagged bool
}

func newCone(centre complex128, slack float64) cone {
	return cone{centre: direction(centre), slack: slack, width: cmplx.Rect(1, min(followerSpread+slack, math.Pi))}
}

// push is the most that one amp from an inverter adds along any direction in the cone.
func (t *topology) push(i int, gain complex128, along cone) float64 {
	size := protection.Magnitude(gain)
	switch {
	case along.sagged && t.infeeds[i].support:
		gain, along.width = -1i*gain, 1i
	case !t.follows(i):
		return size
	case t.infeeds[i].rotating:
		along.width = cmplx.Rect(1, min(machineSpread+along.slack, math.Pi))
	}
	relative := gain * t.heading[i] * cmplx.Conj(along.centre)
	if real(relative) >= size*real(along.width) {
		return size
	}
	return max(0, real(relative)*real(along.width)+math.Abs(imag(relative))*imag(along.width))
}

// gains gives what an amp from each inverter adds at a relay. It is valid until the next call.
func (t *topology) gains(linear *fault.Linear, relay int, injectors []int) [][3]complex128 {
	linear.Gains(t.spareGains, relay, injectors)
	return t.spareGains
}

// addInfeed adds each inverter's share along the total current, which lies within a known
// angle of the source's.
func (t *topology) addInfeed(s *sum, injectors []int, base complex128, gain func(site int) complex128, siteA [][study.Levels]float64) {
	var total float64
	for _, i := range injectors {
		total += protection.Magnitude(gain(i)) * siteA[i][study.Levels-1]
	}
	slack := math.Pi
	if total < protection.Magnitude(base) {
		slack = math.Asin(total / protection.Magnitude(base))
	}
	along := newCone(base, slack)
	for _, i := range injectors {
		perAmp := t.push(i, gain(i), along)
		for level, amps := range siteA[i] {
			s.sites[i][level] = perAmp * amps
		}
	}
}
