package sunspec

import (
	"errors"
	"math"
)

// idleShare is the most of WMax that a meter may show for an inverter that gives nothing.
//
// An inverter that gives over 0.5% of `WMax` is on the grid, whatever state it shows.
//
//reference:devices Inverters
const idleShare = 0.005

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

// Read measures the inverter.
func (v *Inverter) Read() (r Reading, err error) {
	found, err := v.read(v.polled...)
	if err != nil {
		return r, err
	}
	v.last = found
	if v.controls() == modelDERControls { // although the device may have model 123 too
		v.pollLast(v.models[modelDERControls])
	}
	m, points := meters[v.meter], v.last[v.meter]
	state := points[m.state] - m.firstState
	r.OnGrid = state != stateOff && state != stateSleeping && state != stateFault && state != stateStandby
	r.Output, r.Ready, r.Throttled = m.output(points), true, state == stateThrottled
	// An inverter that is asleep may give no values.
	if most := v.readWMax(); most > 0 {
		v.wMax = most
	} else if r.OnGrid || v.wMax == 0 && r.Output > 0 {
		return r, ErrNoWMax
	}
	if r.WMax = v.wMax; math.IsNaN(r.Output) || math.IsInf(r.Output, 0) {
		if r.Output = 0; r.OnGrid {
			return r, errors.New("the inverter is running, and gives no W")
		}
	}
	// A plant may show the state of its worst unit, and a state that is not implemented may read as off.
	r.OnGrid = r.OnGrid || r.Output > idleShare*r.WMax
	if status := v.last[modelStatus]; status != nil {
		r.Ready = r.OnGrid || status[statusPVConn]&pvAvailable != 0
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

func (m meter) output(points []uint16) float64 {
	switch {
	case m.float:
		return float64(math.Float32frombits(long(points[m.watts:])))
	case points[m.watts] == noSigned:
		return math.NaN()
	}
	return scaled(float64(int16(points[m.watts])), points[m.scale])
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
