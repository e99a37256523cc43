package bounds

import (
	"cmp"
	"maps"
	"math"
	"math/cmplx"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// straying is the residual current that each profile's loads put on a relay at their peak.
type straying map[string]complex128

func (s straying) minus(other straying) straying {
	rest := maps.Clone(s)
	for profile, amps := range other {
		rest[profile] -= amps
	}
	return rest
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

// measureProfiles fills each subtree's straying and pull, from the loads' ratings.
func (t *topology) measureProfiles() {
	if !slices.ContainsFunc(t.Part.Loads, func(load int) bool { return t.g.Loads[load].Profile != "" }) {
		return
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
		for s := t.tree.OfBus(load.Bus); s != grid.None && t.tree.Sections[s].Relay != grid.None; s = t.tree.Sections[s].Parent {
			sub, perKVA := &t.sections[s], math.Sqrt(3)/t.kv(s)
			for d := range own {
				sub.pull[d] += perKVA * own[d]
			}
			if load.Profile == "" {
				continue
			}
			if sub.straying == nil {
				sub.straying = straying{}
			}
			sub.straying[load.Profile] += scaled(kva, perKVA)
		}
	}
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

// apartA is what a subtree's residual can gain over imbalanceA, which is for loads that rise and fall as one.
// Each profile is within half the spread of their middle, and in all they give no more than the worst choice of them does.
func (t *topology) apartA(sub *subtree, imbalanceA float64) float64 {
	if len(sub.straying) == 0 {
		return 0
	}
	limits, profiles := &t.g.Limits, slices.Sorted(maps.Keys(sub.straying))
	var most float64
	for d := range directions {
		var amps float64
		for _, profile := range profiles {
			amps += math.Abs(along(sub.straying[profile], d))
		}
		most = max(most, amps)
	}
	most *= cmp.Or(limits.ProfileSpread, 1) / 2 * limits.MaxLoad * limits.MaxSourcePU
	// Two phases with unlike power factors give more than either draws, and capacitors add theirs at any load.
	loadsA := max(sub.load.largest(), slices.Max(sub.pull[:])*limits.MaxLoad*limits.MaxSourcePU)
	idleA := protection.Magnitude(sub.residual[0])
	for _, b := range sub.branches {
		idleA = max(idleA, protection.Magnitude(sub.residual[0]-b.flow[0]))
	}
	return min(most, max(0, loadsA+idleA-imbalanceA))
}
