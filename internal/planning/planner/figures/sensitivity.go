package figures

import (
	"cmp"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Both is one figure for the defaults, whose key is "fixed", and for the adaptive groups.
type Both struct {
	Fixed    float64 `json:"fixed"`
	Adaptive float64 `json:"adaptive"`
}

// Sensitivity is what one relay sees of faults at the weakest point of its own section.
type Sensitivity struct {
	Relay string `json:"relay"`
	// GroundOhm and PhaseOhm are the highest fault resistances at which it picks up, in the
	// state that lasts longest. They are searched up to MostOhm.
	GroundOhm Both `json:"ground_ohm"`
	PhaseOhm  Both `json:"phase_ohm"`
	// BlindingShare is the part of its current in a phase fault at the stated resistance that
	// every site at full output takes away, and BlindingS the time that this adds.
	BlindingShare float64 `json:"blinding_share"`
	BlindingS     Both    `json:"blinding_s"`
}

// MostOhm ends the search for the highest resistance.
const MostOhm = 2000

// bench solves a part's true grid in the states of its anchors.
type bench struct {
	*study.Study
	ladders []study.Ladder
	solver  *fault.Solver
}

// set puts every site at its cap, with mid load and voltage.
func (b *bench) set(anchor int) {
	limits := &b.Part.Grid.Limits
	state := fault.State{
		Load: (limits.MinLoad + limits.MaxLoad) / 2, SourcePU: (limits.MinSourcePU + limits.MaxSourcePU) / 2,
		Sites: make([]fault.SiteState, len(b.Part.Grid.Sites)),
	}
	for i, level := range b.Anchors[anchor].Caps {
		if level > 0 {
			state.Sites[b.Part.Sites[i]] = fault.SiteState{Connected: true, Output: float64(study.Bands()[level-1]) / plan.FullOutput}
		}
	}
	b.solver.Set(state)
}

// weakest returns the ground or phase fault in a relay's own section with the least current.
func (b *bench) weakest(r int, kind study.Kind) (weakest fault.Fault, found bool) {
	leastA := math.Inf(1)
	for _, duty := range b.Duties[study.UnitOf(r, false)] {
		for _, weak := range duty.Weakest {
			if duty.Transfer == study.Normal && !weak.AsBackup && !weak.Damage && weak.Fault.Type.Grounded() == (kind == study.Ground) && weak.Amps[kind] < leastA {
				weakest, found, leastA = weak.Fault, true, weak.Amps[kind]
			}
		}
	}
	return weakest, found
}

// highestOhm finds the resistance at which a group stops picking up, on a scale with steps of about 1%.
// The reciprocal of the current is nearly straight in it, so the last two tries say where to try next.
func (b *bench) highestOhm(r int, group *protection.Settings, f fault.Fault) float64 {
	const leastOhm, steps, guesses = 0.1, 1024, 6
	perStep := math.Log(MostOhm/leastOhm) / steps
	ohmAt := func(step int) float64 { return leastOhm * math.Exp(perStep*float64(step)) }
	var lastOhm, last float64
	seen, unseen, step := 0, steps, steps*5/8
	for try := 0; unseen-seen > 1; try++ {
		f.Ohm = ohmAt(step)
		currents := b.solver.Solve(f).Relay(b.Part.Relays[r])
		if math.IsInf(group.Time(currents), 1) {
			unseen = step
		} else {
			seen = step
		}
		now := 1 / group.Multiple(currents)
		guess := math.Log((f.Ohm+(1-now)*(f.Ohm-lastOhm)/(now-last))/leastOhm) / perStep
		if lastOhm, last, step = f.Ohm, now, (seen+unseen)/2; try < guesses && guess >= float64(seen) && guess <= float64(unseen) {
			step = max(seen+1, min(unseen-1, int(guess)))
		}
	}
	return round(ohmAt(seen), 1)
}

func (b *bench) addResistances(figures []Sensitivity, kind study.Kind) {
	usual := 0
	for a := range b.Anchors {
		if b.Anchors[a].Share > b.Anchors[usual].Share {
			usual = a
		}
	}
	b.set(usual)
	for r, ladder := range b.ladders {
		ohms := [...]*Both{&figures[r].PhaseOhm, &figures[r].GroundOhm}[kind]
		if f, found := b.weakest(r, kind); found {
			ohms.Fixed = b.highestOhm(r, ladder.Default(), f)
			if ohms.Adaptive = ohms.Fixed; ladder.At(usual) != ladder.Default() {
				ohms.Adaptive = b.highestOhm(r, ladder.At(usual), f)
			}
		}
	}
}

func (b *bench) addBlinding(figures []Sensitivity) {
	without, with := b.phaseFaults(0), b.phaseFaults(b.Top())
	for r, ladder := range b.ladders {
		if without[r].Phase == 0 {
			continue
		}
		delay := func(group *protection.Settings) float64 {
			limitS := b.Part.Grid.Limits.BackupS
			return round(min(limitS, group.Time(with[r]))-min(limitS, group.Time(without[r])), 3)
		}
		figures[r].BlindingShare = round(1-with[r].Phase/without[r].Phase, 3)
		figures[r].BlindingS = Both{delay(ladder.Default()), delay(ladder.At(b.Top()))}
	}
}

func (b *bench) phaseFaults(anchor int) []protection.Currents {
	b.set(anchor)
	currents := make([]protection.Currents, len(b.ladders))
	for r := range currents {
		if f, found := b.weakest(r, study.Phase); found {
			currents[r] = b.solver.Solve(f).Relay(b.Part.Relays[r])
		}
	}
	return currents
}

// Sympathy counts the relays on healthy feeders that pick up, over a bolted fault of each type
// at the head of each feeder, in the state of each anchor. One that never picks up cannot trip.
type Sympathy struct {
	Checked int  `json:"checked"`
	Pickups Both `json:"pickups"`
}

func (b *bench) sympathy() (s Sympathy) {
	g := b.Part.Grid
	tree, err := b.Part.Tree()
	if err != nil {
		return s // there would be no study
	}
	for anchor := range b.Anchors {
		b.set(anchor)
		for _, section := range tree.Sections {
			if section.Depth != 1 {
				continue
			}
			head := &g.Relays[section.Relay]
			for _, kind := range fault.TypesOn(&g.Lines[head.Line]) {
				b.countSympathy(&s, head, b.solver.Solve(fault.Fault{Type: kind, Line: head.Line, At: 0.5}), anchor)
			}
		}
	}
	return s
}

func (b *bench) countSympathy(s *Sympathy, faulted *grid.Relay, result *fault.Result, anchor int) {
	for r, index := range b.Part.Relays {
		if b.Part.Grid.Relays[index].Feeder == faulted.Feeder {
			continue
		}
		s.Checked++
		currents := result.Relay(index)
		if !math.IsInf(b.ladders[r].Default().Time(currents), 1) {
			s.Pickups.Fixed++
		}
		if !math.IsInf(b.ladders[r].At(anchor).Time(currents), 1) {
			s.Pickups.Adaptive++
		}
	}
}

// Spread is the least and the median of a figure over the relays that have it.
type Spread struct {
	Least  Both `json:"least"`
	Median Both `json:"median"`
}

func spread(relays []Sensitivity, figure func(*Sensitivity) Both) (s Spread) {
	var all []Both
	for i := range relays {
		if both := figure(&relays[i]); both.Fixed > 0 {
			all = append(all, both)
		}
	}
	if len(all) == 0 {
		return s
	}
	slices.SortFunc(all, func(x, y Both) int { return cmp.Compare(x.Fixed, y.Fixed) })
	s.Least.Fixed, s.Median.Fixed = all[0].Fixed, all[len(all)/2].Fixed
	slices.SortFunc(all, func(x, y Both) int { return cmp.Compare(x.Adaptive, y.Adaptive) })
	s.Least.Adaptive, s.Median.Adaptive = all[0].Adaptive, all[len(all)/2].Adaptive
	return s
}
