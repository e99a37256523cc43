package study

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

// Headroom is the share by which loads may move before settings fail. Settings are designed for duties that are
// widened by it, and proven on the true ones. So it is an estimate, and does not bear on safety.
type Headroom float64

// Designs try these in turn. They are for a tenth and a fiftieth, and a little more since currents do not follow loads exactly.
const (
	Ample  Headroom = 0.13
	Slight Headroom = 0.03
	// Scant covers rounding, and loads that move apart from each other.
	Scant Headroom = 0.01
	None  Headroom = 0
)

// A fault's current moves by about this share of what the loads do.
const faultsFollow = 0.1

// Load widens a current that loads give. Bounds are in whole amps, so it may gain one by rounding.
func (h Headroom) Load(amps float64) float64 { return amps + math.Ceil(amps*float64(h)) }

func (h Headroom) fault() float64 { return 1 + faultsFollow*float64(h) }

// Duty returns a widened copy.
func (h Headroom) Duty(duty Duty) Duty {
	if phase := duty.Standing[Phase]; duty.Fickle && h != None {
		duty.Standing[Phase] = phase.mapped(func(float64) float64 { return phase.At[len(phase.At)-1] })
	}
	for kind, bound := range duty.Standing {
		if bound != nil {
			duty.Standing[kind] = bound.mapped(h.Load)
		}
	}
	duty.Rides, duty.Weakest, duty.Links = slices.Clone(duty.Rides), h.Weakest(duty.Weakest), slices.Clone(duty.Links)
	for i, ride := range duty.Rides {
		duty.Rides[i] = h.Ride(ride)
	}
	for i, link := range duty.Links {
		duty.Links[i] = h.Link(link)
	}
	return duty
}

// Weakest returns fainter copies.
func (h Headroom) Weakest(weakest []Weak) []Weak {
	fainter := slices.Clone(weakest)
	for i := range fainter {
		if weak := &fainter[i]; !weak.Damage {
			share := 1 - float64(h)/2 // loads take up to half of a weak fault's current
			weak.Amps = [2]float64{share * weak.Amps[Phase], share * weak.Amps[Ground]}
		}
	}
	return fainter
}

// Ride returns a widened copy.
func (h Headroom) Ride(ride Ride) Ride {
	if ride.Sympathetic {
		h /= 2 // most of it is a fault's or a motor's
	}
	if ride.Fuse == nil {
		ride.UpToA *= 1 + float64(h)
		return ride
	}
	moreA := float64(h) * ride.ExcessA
	ride.UpToA, ride.Ratio, ride.ExcessA = h.fault()*ride.UpToA+moreA, h.fault()*ride.Ratio, ride.ExcessA+moreA
	return ride
}

// Link returns a widened copy.
func (h Headroom) Link(link Link) Link {
	moreA := float64(h) * link.Excess.At[len(link.Excess.At)-1]
	link.Through = link.Through.mapped(func(amps float64) float64 { return math.Ceil(h.fault()*amps + moreA) })
	link.Excess, link.Ratio = link.Excess.mapped(h.Load), link.Ratio*(1+min(float64(h), 0.001))
	link.HeldAlike = h == Ample
	for _, swing := range [...]*grading.Swing{&link.Step.Up, &link.Step.Down} {
		swing.Share, swing.Amps = h.fault()*swing.Share, (1+float64(h))*swing.Amps
	}
	return link
}

// mapped returns a bound that has only other values at the anchors.
func (b *Bound) mapped(change func(amps float64) float64) *Bound {
	at := slices.Clone(b.At)
	for a := range at {
		at[a] = change(at[a])
	}
	return &Bound{At: at}
}
