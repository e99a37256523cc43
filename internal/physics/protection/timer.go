package protection

import "math"

// DropoutRatio is the share of its pickup below which an element or a stage resets.
const DropoutRatio = 0.97

// coolingS is how long a link that has all but melted takes to cool with no current.
const coolingS = 20

// Timer follows a relay towards a trip while its currents change. The zero value is at rest.
type Timer struct {
	elements [4]elementTimer
}

// elementTimer holds the clocks of one element. Each counts from 0 to its own limit.
type elementTimer struct {
	// travel is the share of the curve covered, and rate its growth per second.
	travel, rate float64
	backstop     clock
	stages       []clock
}

// clock is a definite-time delay that runs from pickup to dropout.
type clock struct {
	running bool
	leftS   float64
}

// Apply sets the currents from now on. The settings must not change while it is picked up.
func (t *Timer) Apply(s *Settings, c Currents) {
	amps := s.seen(c)
	for i, element := range s.Elements() {
		t.elements[i].apply(element, amps[i])
	}
}

func (t *elementTimer) apply(e *Element, amps float64) {
	backstopS := e.BackstopS
	if backstopS == 0 {
		backstopS = math.Inf(1)
	}
	t.backstop.apply(Stage{PickupA: e.PickupA, DelayS: backstopS}, amps)
	if e.PickupA <= 0 || !t.backstop.running {
		*t = t.runningBack(e, amps)
		return
	}
	t.rate = 1 / e.CurveTime(amps)
	if len(t.stages) != len(e.Stages) {
		t.stages = make([]clock, len(e.Stages))
	}
	for i, stage := range e.Stages {
		t.stages[i].apply(stage, amps)
	}
}

// runningBack is what is left below pickup: nothing, or a disk's travel or a fuse's heat.
func (t *elementTimer) runningBack(e *Element, amps float64) elementTimer {
	var wholeS float64
	if e.IsFuse() {
		wholeS = coolingS
	} else if e.Reset == Disk || e.Reset == UnknownReset {
		wholeS = e.TMS * e.Curve.diskS()
	}
	if e.PickupA <= 0 || wholeS == 0 || t.travel == 0 {
		return elementTimer{}
	}
	multiple := amps / e.PickupA
	return elementTimer{travel: min(t.travel, 1), rate: -(1 - multiple*multiple) / wholeS}
}

func (c *clock) apply(stage Stage, amps float64) {
	switch {
	case !c.running && amps >= stage.PickupA:
		*c = clock{running: true, leftS: stage.DelayS}
	case amps < DropoutRatio*stage.PickupA:
		*c = clock{}
	}
}

// Advance lets time pass at the currents last applied.
func (t *Timer) Advance(seconds float64) {
	if seconds <= 0 {
		return
	}
	for i := range t.elements {
		e := &t.elements[i]
		e.travel = max(0, e.travel+e.rate*seconds)
		e.backstop.leftS -= seconds
		for s := range e.stages {
			e.stages[s].leftS -= seconds
		}
	}
}

// PickedUp says whether any element is between pickup and dropout.
func (t *Timer) PickedUp() bool {
	for i := range t.elements {
		if t.elements[i].backstop.running {
			return true
		}
	}
	return false
}

// Remaining is the time in seconds until it trips if the currents stay: +Inf if it never
// will, and 0 or less once it has.
func (t *Timer) Remaining() float64 {
	seconds := math.Inf(1)
	for i := range t.elements {
		e := &t.elements[i]
		if !e.backstop.running {
			continue
		}
		seconds = min(seconds, e.backstop.leftS)
		if e.rate > 0 {
			seconds = min(seconds, (1-e.travel)/e.rate)
		}
		for _, stage := range e.stages {
			if stage.running {
				seconds = min(seconds, stage.leftS)
			}
		}
	}
	return seconds
}

// Reset abandons any pickup, and any travel.
func (t *Timer) Reset() { *t = Timer{} }
