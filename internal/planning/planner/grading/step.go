package grading

import (
	"math"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// A site that trips in mid-fault steps the currents. A backup's stages and backstop need little more for that (held.go): one that runs
// throughout trails the primary at the lower current, and one that starts at the step trails a primary that starts no later.
// But its curve keeps the travel that it has made, and can then have too little left.

// Step is how far sites that trip can move a backup's current. The zero value is not at all.
type Step struct{ Up, Down Swing }

// Swing says that the higher of two currents is at most the lower plus Amps, and Share of that sum more.
type Swing struct{ Share, Amps float64 }

func (s Swing) from(lowerA float64) float64 { return (lowerA + s.Amps) * (1 + s.Share) }

func (s Swing) wider(other Swing) Swing {
	return Swing{max(s.Share, other.Share), max(s.Amps, other.Amps)}
}

// Wider returns a step that includes both.
func (s Step) Wider(other Step) Step { return Step{s.Up.wider(other.Up), s.Down.wider(other.Down)} }

// Includes says whether a step is at least another.
func (s Step) Includes(other Step) bool { return s.Wider(other) == s }

// MidFault is what a need asks while its currents step.
//
// Once sites have tripped in mid-fault, two things are left out: the grading of fuses, and a second such step.
//
//reference:planning What is left out
type MidFault struct {
	Step
	// LeadS is the part of the margin that may pass before the step, as the primary's blind time does.
	LeadS float64
	// Leaves lets one of the two currents be above the need's UpToA, where another need takes over.
	Leaves bool
	// HeldAlike takes the excess to fall by the dropout ratio too. No plan is proven so.
	HeldAlike bool
}

// Includes says whether it asks at least what another does.
func (m MidFault) Includes(other MidFault) bool {
	return other.Step == Step{} || m.Step.Includes(other.Step) && m.LeadS >= other.LeadS && (m.Leaves || !other.Leaves) && (other.HeldAlike || !m.HeldAlike)
}

// Slip is a step that leaves a backup too little time.
type Slip struct {
	FromA, ToA float64
	// Travel is the share of its curve that the backup would cover by the end of the margin, and ShortS how long before that it trips.
	Travel, ShortS float64
	// Held is set if it is a backstop or a stage that trips, and no curve.
	Held bool
}

// span is a range of the backup's current.
type span struct{ lowA, highA float64 }

func (s span) width() float64 { return s.highA / s.lowA }

// cell is the steps from any current of one span to any of another.
type cell struct {
	from, to span
	// travel is the most of its curve that the backup can have covered when the margin ends.
	travel float64
}

// stepper searches one need's steps against one backup.
type stepper struct {
	*Need
	backup protection.Element
}

// Slips returns a step that breaks a need which holds at steady currents, or nil. Both relays are faster at a higher current,
// so the backup's highest currents and the primary's lowest prove a whole cell. One that they do not prove is halved.
func (n *Need) Slips(backup *protection.Element) *Slip {
	if n.MidFault.Step == (Step{}) || backup.PickupA <= 0 || backup.PickupA > n.UpToA {
		return nil
	}
	if slip := n.heldSlip(backup); slip != nil {
		return slip
	}
	s, all := stepper{n, backup.Fastest()}, span{backup.PickupA, n.UpToA}
	if n.MidFault.Leaves {
		all.highA = max(n.MidFault.Up.from(n.UpToA), n.MidFault.Down.from(n.UpToA))
	}
	return s.search(s.cell(all, all))
}

func (s *stepper) search(c cell) *Slip {
	const narrowest = 1.0005 // two curves that all but touch are taken to cross
	if c.travel <= 1+ToleranceS {
		return nil
	}
	if max(c.from.width(), c.to.width()) < narrowest {
		return &Slip{FromA: c.from.lowA, ToA: c.to.lowA, Travel: c.travel, ShortS: (c.travel - 1) * s.backup.CurveTime(c.to.highA)}
	}
	worse, better := s.halves(c)
	if worse.travel < better.travel {
		worse, better = better, worse
	}
	if slip := s.search(worse); slip != nil {
		return slip
	}
	return s.search(better)
}

func (s *stepper) halves(c cell) (low, high cell) {
	if c.from.width() > c.to.width() {
		middleA := math.Sqrt(c.from.lowA * c.from.highA)
		return s.cell(span{c.from.lowA, middleA}, c.to), s.cell(span{middleA, c.from.highA}, c.to)
	}
	middleA := math.Sqrt(c.to.lowA * c.to.highA)
	return s.cell(c.from, span{c.to.lowA, middleA}), s.cell(c.from, span{middleA, c.to.highA})
}

// cell trims two spans to the steps that can happen, and bounds their travel.
func (s *stepper) cell(from, to span) cell {
	from.highA = min(from.highA, s.MidFault.Down.from(to.highA))
	to.highA = min(to.highA, s.MidFault.Up.from(from.highA))
	if from.width() < 1 || to.width() < 1 || min(from.lowA, to.lowA) > s.UpToA {
		return cell{}
	}
	rates := [2]float64{1 / s.backup.CurveTime(from.highA), 1 / s.backup.CurveTime(to.highA)}
	amps := [2]float64{(from.lowA - s.ExcessA) / s.Ratio, (to.lowA - s.ExcessA) / s.Ratio}
	margin := (s.MarginS-s.MidFault.LeadS)*rates[1] + s.MidFault.LeadS*max(rates[0], rates[1])
	return cell{from, to, s.travelOverShots(amps, rates) + margin}
}

// travelOverShots is the most that the backup travels until the primary's last trip, whichever shot the step falls in.
// The primary sees some amps, and the backup travels at some rates, before the step and after it.
func (s *stepper) travelOverShots(amps, rates [2]float64) float64 {
	// Of the shots so far, before has the step in none, and most in the worst.
	var before, most float64
	for i := range len(s.Earlier) + 1 {
		shot := s.Primary
		if i < len(s.Earlier) {
			shot = s.Earlier[i]
		}
		seconds := [2]float64{shot.Time(amps[0]), shot.Time(amps[1])}
		if math.IsInf(seconds[0]+seconds[1], 1) {
			return math.Inf(1)
		}
		most = max(most+seconds[1]*rates[1], before+travelInShot(shot, amps, seconds, rates))
		before += seconds[0] * rates[0]
	}
	return most
}

// travelInShot is the same for a step within one shot, which takes some seconds at each steady current. The primary then trips
// by the first of three clocks, each linear in the time of the step. So the worst time is at an end, or where two of them cross.
func travelInShot(primary *protection.Element, amps, seconds, rates [2]float64) (most float64) {
	const neverS = 1e12 // keeps the arithmetic finite
	heldS := min(neverS, clockS(primary, min(amps[0], amps[1])))
	firstS, secondS := min(neverS, primary.CurveTime(amps[0])), min(neverS, primary.CurveTime(amps[1]))
	times := [...]float64{0, seconds[0], heldS - seconds[1], firstS * (1 - seconds[1]/secondS), 0}
	if firstS != secondS {
		times[len(times)-1] = (heldS - secondS) / (1 - secondS/firstS)
	}
	for _, at := range times {
		at = max(0, min(at, seconds[0]))
		leftS := min(heldS-at, seconds[1], (1-at/firstS)*secondS)
		most = max(most, at*rates[0]+leftS*rates[1])
	}
	return most
}
