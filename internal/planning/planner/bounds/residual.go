package bounds

import (
	"cmp"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// span is a phasor with no load and with the most. It moves all but straight from one to the other.
type span [2]complex128

func (s span) minus(other span) span { return span{s[0] - other[0], s[1] - other[1]} }

// over gives the phasor at the least load, at the most and half way.
func (s span) over(limits *grid.Limits) [3]complex128 {
	least := s[1]
	if limits.MaxLoad > 0 {
		least = s[0] + scaled(s[1]-s[0], limits.MinLoad/limits.MaxLoad)
	}
	return [3]complex128{least, scaled(least+s[1], 0.5), s[1]}
}

// branch is a line whose opening takes its residual current from a relay above it.
type branch struct {
	line int
	// factor turns each phase's current into the line at its From end into the relay's.
	factor [3]float64
	// flow is what it takes with no fault.
	flow span
}

func (b *branch) takes(linear *fault.Linear) (residual complex128) {
	for phase, amps := range linear.Silent().Line(b.line) {
		residual += scaled(amps, b.factor[phase])
	}
	return residual
}

// listBranches gives each relay the devices below it that zero sequence can reach it from.
func (t *topology) listBranches() {
	if t.balanced {
		return
	}
	fed := map[int]int{}
	for s, section := range t.tree.Sections {
		if section.Relay != grid.None {
			fed[t.relay(s).Line] = s
		}
	}
	idle, peak := t.strong.LinearFlow(), t.loaded.LinearFlow()
	turns := t.turns()
	for _, bus := range t.wiring.Order {
		feed := t.wiring.Feed(bus)
		if feed.Transformer != grid.None && feed.Live == [3]bool{true, true, true} {
			if from, to := turns(feed.Parent), turns(bus); math.Abs(to[0]/from[0]-to[1]/from[1])+math.Abs(to[0]/from[0]-to[2]/from[2]) > 1e-3 {
				t.uneven = append(t.uneven, bus)
			}
		}
		if _, guarded := fed[feed.Line]; feed.Line == grid.None || t.secondary[bus] || !guarded && !isSwitch(t.Part, t.wiring, feed.Line) {
			continue
		}
		t.devices = append(t.devices, bus)
		sign := 1.0
		if t.g.Lines[feed.Line].From == bus {
			sign = -1
		}
		if t.leads(feed.Line, sign) {
			t.leading = append(t.leading, feed.Line)
		}
		for up := t.wiring.Feed(feed.Parent); up.Parent != grid.None && t.passesResidual(up); up = t.wiring.Feed(up.Parent) {
			if s, guarded := fed[up.Line]; guarded {
				b := branch{line: feed.Line}
				for phase := range b.factor {
					b.factor[phase] = sign * turns(bus)[phase] / turns(up.Parent)[phase]
				}
				b.flow = span{b.takes(idle), b.takes(peak)}
				t.sections[s].branches = append(t.sections[s].branches, b)
			}
		}
	}
}

// turns gives each phase's voltage at a bus, but for the drops on the way. Each unit of a regulator has a tap of its own.
func (t *topology) turns() func(bus int) *[3]float64 {
	all := make([][3]float64, len(t.Part.Buses))
	at := func(bus int) *[3]float64 { return &all[grid.Local(t.Part.Buses, bus)] }
	taps := map[[3]int]float64{}
	for _, index := range t.Part.Transformers {
		windings := t.g.Transformers[index].Windings
		for unit, leg := range windings[0].Legs {
			if from, to := &windings[0], &windings[1]; leg == to.Legs[unit] && leg[0].IsPhase() && !leg.BetweenPhases() && !t.secondary[to.Bus] {
				phase := int(leg[0] - grid.A)
				taps[[3]int{from.Bus, to.Bus, phase}], taps[[3]int{to.Bus, from.Bus, phase}] = to.CoilKV/from.CoilKV, from.CoilKV/to.CoilKV
			}
		}
	}
	for _, bus := range t.wiring.Order {
		feed, kv := t.wiring.Feed(bus), t.g.Buses[bus].KV
		for phase := range at(bus) {
			if at(bus)[phase] = kv; feed.Parent != grid.None {
				at(bus)[phase] = at(feed.Parent)[phase] * cmp.Or(taps[[3]int{feed.Parent, bus, phase}], kv/t.g.Buses[feed.Parent].KV)
			}
		}
	}
	return at
}

// leads says whether a line draws enough leading current, at the least load, that its opening weakens faults elsewhere.
func (t *topology) leads(line int, sign float64) bool {
	const leastA = 10
	idle, peak := t.strong.LinearFlow().Silent(), t.loaded.LinearFlow().Silent()
	volts := idle.Voltage(t.g.Lines[line].From)
	idleA, peakA := relative(idle.Line(line), volts), relative(peak.Line(line), volts)
	for phase := range idleA {
		if z := scaled(span{idleA[phase], peakA[phase]}.over(&t.g.Limits)[0], sign); imag(z) > max(leastA, real(z)) {
			return true
		}
	}
	return false
}

// passesResidual says whether residual current beyond a bus's feed can flow before it too.
func (t *topology) passesResidual(feed *wiring.Feed) bool {
	return feed.Transformer == grid.None || slices.ContainsFunc(t.g.Transformers[feed.Transformer].Windings, func(w grid.Winding) bool {
		return w.Bus == feed.Parent && !w.Legs[0].BetweenPhases()
	})
}

// SwitchKm is the length up to which a line is taken for a switch.
const SwitchKm = 0.001

// isSwitch says whether a line is a switch that opens every phase between its ends. One pole
// of several is not: that is a broken conductor, on which a ground element should trip.
// A line that a transfer or an island opens is a switch at any length.
//
// Breakers and switches may be open, and cut off any ground source behind them. A switch is a line of up to 1 m, an island's
// boundary, or a transfer's line.
//
//reference:planning The states
func isSwitch(part *grid.Part, w *wiring.Wiring, index int) bool {
	g := part.Grid
	if g.IsBoundary(index, part.Islands) || slices.ContainsFunc(part.Transfers, func(t int) bool {
		return g.Transfers[t].Close == index || g.Transfers[t].Open == index && !slices.Contains(part.Barred, t)
	}) {
		return true
	}
	line := &g.Lines[index]
	from, to := w.Feed(line.From).Live, w.Feed(line.To).Live
	for phase, has := range line.Phases() {
		if !has && from[phase] && to[phase] {
			return false
		}
	}
	return line.LengthKm <= SwitchKm
}

// imbalanceA bounds a residual current with no fault, at any load and with any one of some branches open.
func (t *topology) imbalanceA(residual span, branches []branch) (amps float64) {
	for i := -1; i < len(branches); i++ {
		left := residual
		if i >= 0 {
			left = left.minus(branches[i].flow)
		}
		for _, z := range left.over(&t.g.Limits) {
			amps = max(amps, protection.Magnitude(z))
		}
	}
	return amps
}

// lossA is the most that opening one branch takes from a residual current.
func lossA(branches []branch, residual complex128) (amps float64) {
	along := cmplx.Conj(direction(residual))
	for i := range branches {
		amps = max(amps, real(branches[i].flow[0]*along), real(branches[i].flow[1]*along))
	}
	return amps
}

// addSiteResiduals adds what some sites can give a relay's residual current. Sites on different
// phases partly cancel, and where that saves much, their most together stands for each of their caps.
func (t *topology) addSiteResiduals(ground *sum, section int, sites []int) {
	if t.balanced {
		return
	}
	const worthSaving = 0.8
	idle, relay := t.strong.LinearFlow(), t.tree.Sections[section].Relay
	gains := make([]complex128, len(t.Part.Sites))
	var totalA float64
	for _, i := range sites {
		gain := phases(idle.Gain(relay, t.Part.Sites[i])).residual()
		ground.sites[i] = atEveryLevel(protection.Magnitude(gain) * guard * t.infeeds[i].amps)
		if totalA += ground.sites[i][study.Levels-1]; ground.sites[i][0] > 0.01 {
			gains[i] = gain
		}
	}
	if togetherA := t.togetherA(gains) + 0.01*float64(len(sites)); togetherA < worthSaving*totalA {
		clear(ground.sites)
		ground.addSites(togetherA)
	}
}

// togetherA is the most current that the sites can give at once, with a gain for each.
func (t *topology) togetherA(gains []complex128) float64 {
	const directions = 12
	var along [directions]float64
	for d := range along {
		towards := newCone(cmplx.Rect(1, 2*math.Pi*float64(d)/directions), 0)
		for i, gain := range gains {
			if gain != 0 {
				along[d] += guard * t.infeeds[i].amps * t.push(i, gain, towards)
			}
		}
	}
	return slices.Max(along[:]) / math.Cos(math.Pi/directions)
}

func (t *topology) lacksPhases(section int) bool {
	near, _ := t.g.Ends(t.tree.Sections[section].Relay)
	return t.wiring.Feed(near).Live != [3]bool{true, true, true}
}

// blurredA is the residual current up to which a directional relay may take a fault ahead for one behind.
// Single-phase sites with support change their current in any fault, and so shift the little residual
// voltage that a weak one leaves. Where the relay's bus lacks a phase, three-phase ones do too. It is 0 if there are none.
func (t *topology) blurredA(section int) float64 {
	amps, known := t.blurred[section]
	if !known {
		amps = t.measureBlurred(section)
		t.blurred[section] = amps
	}
	return amps
}

func (t *topology) measureBlurred(section int) float64 {
	// A site's change is from its output to its limit, at right angles; a sector's edge is 45 degrees away at least.
	const change = 1.3
	var amps float64
	for _, i := range t.sections[t.root(section)].inverters {
		if site := t.site(i); site.Support && (site.Leg != nil || t.lacksPhases(section)) {
			amps += change * limitA(site, t.kv(section))
		}
	}
	if sub := &t.sections[section]; amps > 0 && t.directional(section) {
		imbalanceA := t.imbalanceA(sub.residual, sub.branches)
		return math.Sqrt2 * (amps + t.rise(sub)*(imbalanceA+t.apartA(sub, imbalanceA, 1)+sub.foreign.strayA))
	}
	return 0
}
