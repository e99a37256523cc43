package sunspec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// idleShare is the most of WMax that a meter may show for an inverter that gives nothing.
//
// An inverter that gives or takes over 0.5% of `WMax`, in watts or vars, is on the grid whatever state it shows. So is one whose
// storage is operating. A power of over twice `WMax` is not believed.
//
//reference:devices Inverters
const idleShare, absurdShare = 0.005, 2

// standbyWatts is more than an inverter draws while it is asleep. It serves until one has given its WMax.
const standbyWatts = 1000

// Reading is an inverter's state. Powers are in watts.
type Reading struct {
	// WMax is 0 while it has been asleep since it was found, and has given none.
	WMax, Output float64
	// Available is what it could give, or 0 if it does not say.
	Available float64
	// OnGrid is set unless it is known to feed no fault.
	OnGrid bool
	// Ready is set unless it is known that it would stay off if it were allowed on.
	Ready bool
	// Throttled is set if it says that a limit is holding it back.
	Throttled bool

	Restrictions
}

// Read measures the inverter. One that shows a limit in two models may end it between their requests, and the earlier would
// then seem to have an owner's. So a timed restriction that newly appears in another model is read again.
func (v *Inverter) Read() (Reading, error) {
	before := v.otherLasted
	r, err := v.readOnce()
	if err == nil && before == 0 && r.OtherLasts != 0 && r.OtherLasts <= LongestRevert {
		r, err = v.readOnce()
	}
	if err == nil {
		v.otherLasted = r.OtherLasts
	}
	return r, err
}

func (v *Inverter) readOnce() (r Reading, err error) {
	found, err := v.read(v.polled...)
	if err != nil {
		return r, err
	}
	v.noteChange(found)
	v.last = found
	if v.controls() == modelDERControls { // although the device may have model 123 too
		v.pollLast(v.models[modelDERControls])
	}
	m, points := meters[v.meter], v.last[v.meter]
	state := points[m.state] - m.firstState
	r.OnGrid = state != stateOff && state != stateSleeping && state != stateFault && state != stateStandby
	r.Output, r.Ready, r.Throttled = m.power(points, m.watts, m.scale), true, state == stateThrottled
	// An inverter that is asleep may give no values.
	if most := v.readWMax(); most > 0 {
		v.wMax = most
	} else if r.OnGrid || v.wMax == 0 && (r.Output > 0 || r.Output < -standbyWatts) {
		return r, ErrNoWMax
	}
	if r.WMax = v.wMax; math.IsNaN(r.Output) || math.IsInf(r.Output, 0) {
		if r.Output = 0; r.OnGrid {
			return r, errors.New("the inverter is running, and gives no W")
		}
	}
	if r.WMax > 0 && math.Abs(r.Output) > absurdShare*r.WMax {
		return r, fmt.Errorf("the inverter shows %g W, and its WMax is %g", r.Output, r.WMax)
	}
	// A plant may show the state of its worst unit, and a state that is not implemented may read as off.
	flows := func(power float64) bool { return r.WMax > 0 && math.Abs(power) > idleShare*r.WMax }
	r.OnGrid = r.OnGrid || flows(r.Output) || flows(m.power(points, m.vars, m.varScale))
	if status := v.last[modelStatus]; status != nil {
		storage := status[statusStorConn]
		if storage == noUnsigned {
			storage = 0
		}
		r.OnGrid = r.OnGrid || storage&connOperating != 0
		r.Ready = r.OnGrid || (status[statusPVConn]|storage)&connAvailable != 0
		if available := unsigned(status[statusWAvail], status[statusWAvailScale]); available > 0 {
			r.Available = available
		}
	}
	// A battery may give no rating until its cells wake.
	for id, at := range storageRatings {
		if points := v.last[id]; points != nil && points[at] != 0 && points[at] != noUnsigned {
			v.storage = max(v.storage, id)
		}
	}
	v.sight()
	r.Restrictions = v.restrictions()
	return r, nil
}

func (v *Inverter) noteChange(found map[uint16][]uint16) {
	for model, before := range v.last {
		if !slices.Equal(before, found[model]) {
			v.stirred = time.Now()
		}
	}
}

// Stirred is when any register was last seen to change. It is zero until one has.
func (v *Inverter) Stirred() time.Time { return v.stirred }

func (m meter) power(points []uint16, at, scale int) float64 {
	switch {
	case m.float:
		return float64(math.Float32frombits(long(points[at:])))
	case points[at] == noSigned:
		return math.NaN()
	}
	return scaled(float64(int16(points[at])), points[scale])
}

func long(points []uint16) uint32 { return uint32(points[0])<<16 | uint32(points[1]) }

func (v *Inverter) readWMax() float64 {
	settings, capacity := v.last[modelSettings], v.last[modelCapacity]
	switch {
	case capacity == nil || settings != nil && v.controls() != modelDERControls:
		return unsigned(settings[settingsWMax], settings[settingsWMaxScale])
	case capacity[capacityWMax] == noUnsigned:
		return unsigned(capacity[capacityRating], capacity[capacityScale])
	}
	return unsigned(capacity[capacityWMax], capacity[capacityScale])
}
