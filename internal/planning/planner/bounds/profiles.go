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
)

// straying is the kVA that each profile's loads return through the ground at their peak. Loads with no profile count as one more.
type straying []complex128

func (s straying) minus(other straying) straying {
	rest := slices.Clone(s)
	for i, z := range other {
		rest[i] -= z
	}
	return rest
}

// most is what they return if each rises or falls by its peak, whichever is worse.
func (s straying) most() (kva float64) {
	s = slices.DeleteFunc(slices.Clone(s), func(z complex128) bool { return z == 0 })
	for d := range directions {
		var all float64
		turn := cmplx.Rect(1, math.Pi*float64(d)/directions)
		for _, z := range s {
			all += math.Abs(real(z * turn))
		}
		kva = max(kva, all)
	}
	return kva
}

// directions is how many the half turn is cut into, to find a residual's largest.
const directions = 24

func along(amps complex128, direction int) float64 {
	return real(amps * cmplx.Rect(1, math.Pi*float64(direction)/directions))
}

// pull is the most residual current that some loads give in each direction, with any of them off.
type pull [2 * directions]float64

func (p pull) minus(other pull) pull {
	for d := range p {
		p[d] -= other[d]
	}
	return p
}

// measureProfiles fills what each subtree's profiles do to its residual, from the loads' ratings.
func (t *topology) measureProfiles() {
	if !hasProfiles(t.Part) {
		return
	}
	for _, index := range t.Part.Loads {
		t.profiles = append(t.profiles, t.g.Loads[index].Profile)
	}
	slices.Sort(t.profiles)
	t.profiles, t.strayingBeyond = slices.Compact(t.profiles), map[int]straying{}
	for s := range t.sections {
		t.sections[s].straying = make(straying, len(t.profiles))
	}
	for _, bus := range t.devices {
		t.strayingBeyond[t.wiring.Feed(bus).Line] = make(straying, len(t.profiles))
	}
	banks := t.bankLegs()
	for _, index := range t.Part.Loads {
		load := &t.g.Loads[index]
		legs, share := t.primaryLegs(load), 1.0
		if bank := banks[t.wiring.Feed(load.Bus).Level]; len(load.Legs) == 3 && len(bank) > 0 {
			// An open bank's two currents are 60 degrees apart, and return all that it carries through the neutral.
			if legs = bank; len(bank) == 2 {
				share = 2
			}
		}
		var kva complex128
		for _, leg := range legs {
			for _, node := range leg {
				if node.IsPhase() && !leg.BetweenPhases() {
					kva += complex(load.KW, -load.KVAr) * cmplx.Rect(share/float64(len(legs)), -2*math.Pi/3*float64(node-grid.A))
				}
			}
		}
		var own pull
		for d := range own {
			own[d] = max(0, along(kva, d))
		}
		profile, _ := slices.BinarySearch(t.profiles, load.Profile)
		for s := t.tree.OfBus(load.Bus); s != grid.None; s = t.tree.Sections[s].Parent {
			sub := &t.sections[s]
			sub.straying[profile] += kva
			for d := 0; d < len(own) && t.tree.Sections[s].Relay != grid.None; d++ {
				sub.pull[d] += math.Sqrt(3) / t.kv(s) * own[d]
			}
		}
		for bus := load.Bus; bus != grid.None; bus = t.wiring.Feed(bus).Parent {
			if beyond := t.strayingBeyond[t.wiring.Feed(bus).Line]; beyond != nil {
				beyond[profile] += kva
			}
		}
	}
	for s, section := range t.tree.Sections {
		if section.Relay != grid.None {
			t.measureStray(s, &t.sections[s])
			t.sections[s].asideA = t.asideA(s)
		}
	}
}

// spread is the most by which two profiles differ, as a share of their peaks.
func (t *topology) spread() float64 { return cmp.Or(t.g.Limits.ProfileSpread, 1) }

// strayedA is a relay's current for some straying, with each profile half the spread from their middle.
func (t *topology) strayedA(section int, s straying) float64 {
	return s.most() * math.Sqrt(3) / t.kv(section) * t.spread() / 2 * t.g.Limits.MaxLoad * t.g.Limits.MaxSourcePU
}

// measureStray sets a subtree's strayA. Profiles that are even in all may not be with a branch open.
func (t *topology) measureStray(section int, sub *subtree) {
	if sub.straying == nil {
		return
	}
	sub.strayA = t.strayedA(section, sub.straying)
	for _, b := range sub.branches {
		sub.strayA = max(sub.strayA, t.strayedA(section, sub.straying.minus(t.strayingBeyond[b.line])))
	}
}

// asideA is the straying of all that branches off in the section before a relay, with any one device there open.
func (t *topology) asideA(section int) float64 {
	parent, onTheWay := t.tree.Sections[section].Parent, map[int]bool{}
	for bus := t.wiring.Beyond(t.relay(section).Line); bus != grid.None; bus = t.wiring.Feed(bus).Parent {
		onTheWay[bus] = true
	}
	aside := t.sections[parent].straying.minus(t.sections[section].straying)
	amps := t.strayedA(section, aside)
	for _, bus := range t.devices {
		if at := t.tree.OfBus(bus); !onTheWay[bus] && t.below(at, parent) && !t.below(at, section) {
			amps = max(amps, t.strayedA(section, aside.minus(t.strayingBeyond[t.wiring.Feed(bus).Line])))
		}
	}
	return amps
}

// bankLegs lists the primary legs of all the transformers that feed each level, since a bank may be given unit by unit.
func (t *topology) bankLegs() map[int][]grid.Leg {
	legs := map[int][]grid.Leg{}
	for _, index := range t.Part.Transformers {
		bank := &t.g.Transformers[index]
		primary := t.g.Primary(bank)
		for _, w := range bank.Windings {
			level := t.wiring.Feed(w.Bus).Level
			for _, leg := range t.atSource(primary.Bus, primary.Legs) {
				if t.g.Buses[w.Bus].KV < t.g.Buses[primary.Bus].KV && !slices.Contains(legs[level], leg) {
					legs[level] = append(legs[level], leg)
				}
			}
		}
	}
	return legs
}

// primaryLegs are those on which the feeder carries a load: its service transformer's, unless that passes each phase on as it is.
func (t *topology) primaryLegs(load *grid.Load) []grid.Leg {
	if t.secondary[load.Bus] {
		if feed := t.wiring.Feed(t.wiring.Feed(load.Bus).Level); feed.Transformer != grid.None {
			if w := t.g.Primary(&t.g.Transformers[feed.Transformer]); len(w.Legs) < 3 || w.Legs[0].BetweenPhases() {
				return t.atSource(w.Bus, w.Legs)
			}
		}
	}
	return t.atSource(load.Bus, load.Legs)
}

// apartA is what a subtree's own residual can gain over imbalanceA, which is for loads that rise and fall as one, at some times their peak.
// Each profile is within half the spread of their middle, and in all they give no more than the worst choice of them does.
func (t *topology) apartA(sub *subtree, imbalanceA, times float64) float64 {
	if sub.straying == nil {
		return 0
	}
	// Two phases with unlike power factors give more than either draws, and capacitors add theirs at any load.
	limits := &t.g.Limits
	loadsA := max(sub.load.largest(), slices.Max(sub.pull[:])*limits.MaxLoad*limits.MaxSourcePU)
	idleA := protection.Magnitude(sub.residual[0])
	for _, b := range sub.branches {
		idleA = max(idleA, protection.Magnitude(sub.residual[0]-b.flow[0]))
	}
	return min(times*sub.strayA, max(0, times*loadsA+idleA-imbalanceA))
}

// strayed lists what other hours add to the residual of a subtree's loads, with the least load and with the most. The loads draw
// some currents at their peak, as a fault's voltages drive them. The first is the hour at which they are level.
func (t *topology) strayed(sub *subtree, loadA phases) []span {
	hours := []span{{}}
	if sub.strayA == 0 || sub.load.largest() == 0 {
		return hours
	}
	share := min(t.spread(), 2*sub.strayA/sub.load.largest())
	for _, amps := range loadA {
		alone, rest := scaled(amps, share), scaled(loadA.residual()-amps, share)
		hours = append(hours, span{alone, -rest}, span{rest, -alone})
	}
	return hours
}

// opposingA is what profiles can take from a ground fault's residual, beyond the less of that with no load and with level peaks.
// Profiles that are apart have their middle half the spread from each of those, which differ by levelA.
func (t *topology) opposingA(sub *subtree, at protection.Phasors, levelA float64) float64 {
	if sub.straying == nil {
		return 0
	}
	volts := phases(at.V).largest() / phases(at.Prefault).largest() * t.g.Limits.MinSourcePU / t.g.Limits.MaxSourcePU
	return max(0, volts*(sub.strayA+sub.foreign.strayA)-t.spread()/2*math.Abs(levelA))
}

// Hours gives a part with one source at the hours that unbalance it the most in each direction. It has none if its loads rise as one.
//
// Loads of different profiles are up to `profile_spread` apart, and those with none count as one more profile. An island's battery
// is solved at the hours that unbalance it most, in 12 directions.
//
//reference:planning The states
func Hours(part *grid.Part) (hours []*grid.Part) {
	if !hasProfiles(part) {
		return nil
	}
	t, err := (&state{part: part, transfer: study.Normal}).topology(fault.NewNetwork(part))
	if err != nil {
		return nil // its chain gives the error
	}
	var listed [][]bool
	for d := 0; d < 2*directions; d += directions / 6 {
		var low []bool
		for _, kva := range t.sections[t.root(0)].straying {
			low = append(low, along(kva, d) < -1e-6)
		}
		if !slices.Contains(low, true) || slices.ContainsFunc(listed, func(other []bool) bool { return slices.Equal(other, low) }) {
			continue
		}
		hour, g := *part, *part.Grid
		hour.Grid, g.Loads = &g, slices.Clone(g.Loads)
		for _, index := range part.Loads {
			load := &g.Loads[index]
			if profile, _ := slices.BinarySearch(t.profiles, load.Profile); low[profile] {
				load.KW, load.KVAr = (1-t.spread())*load.KW, (1-t.spread())*load.KVAr
			}
		}
		listed, hours = append(listed, low), append(hours, &hour)
	}
	return hours
}

func hasProfiles(part *grid.Part) bool {
	return slices.ContainsFunc(part.Loads, func(load int) bool { return part.Grid.Loads[load].Profile != "" })
}
