package emulate

import (
	"io"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// InverterState is what an emulated inverter is really doing.
type InverterState struct {
	// Offered is what the sun or the wind would allow, and Output what it gives.
	Offered, Output plan.Status
	// Limit is the highest output that it may give, in thousandths, or -1 if it must stay off.
	Limit int16
}

// InverterSpec describes an emulated inverter.
type InverterSpec struct {
	// Plain leaves out model 122, so that it does not say what power is available.
	Plain bool
	// Changed is told of each new state. It must not call the inverter.
	Changed func(InverterState)
}

// controls is model 123's writable points, by offset.
type controls [sunspec.ControlsLimitEnable + 1]uint16

// Inverter is a 1 MW three-phase SunSpec inverter. A write to the connection or the limit
// restarts that function's revert timer; a read does not.
type Inverter struct {
	spec InverterSpec

	mutex    sync.Mutex
	state    InverterState
	controls controls
	// The revert timers end at these times; a zero time is none.
	connectAt, releaseAt time.Time
	// limit is the one in force. A new one is ramped to, as a step at rampedAt.
	limit    int16
	rampedAt time.Time
	timer    *time.Timer
	refusing bool
	delay    time.Duration
}

// NewInverter returns an unrestricted inverter with nothing to give.
func NewInverter(spec InverterSpec) *Inverter {
	v := &Inverter{spec: spec, limit: plan.FullOutput, state: InverterState{Limit: plan.FullOutput}}
	v.controls[sunspec.ControlsConn], v.controls[sunspec.ControlsLimit] = 1, plan.FullOutput
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.timer = time.AfterFunc(time.Hour, func() { v.do(func() {}) })
	return v
}

// do runs an action on the inverter as of now, and tells of what comes of it.
func (v *Inverter) do(action func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	before := v.state
	v.settle()
	action()
	if v.settle(); v.state != before && v.spec.Changed != nil {
		v.spec.Changed(v.state)
	}
}

func (v *Inverter) settle() {
	now, next := time.Now(), time.Hour
	ended := func(timer *time.Time) bool {
		if timer.IsZero() {
			return false
		}
		if left := timer.Sub(now); left > 0 {
			next = min(next, left)
			return false
		}
		*timer = time.Time{}
		return true
	}
	if ended(&v.connectAt) {
		v.controls[sunspec.ControlsConn] = 1
	}
	if ended(&v.releaseAt) {
		v.controls[sunspec.ControlsLimitEnable] = 0
	}
	asked := int16(plan.FullOutput)
	switch {
	case v.controls[sunspec.ControlsConn] == 0:
		asked = -1
	case v.controls[sunspec.ControlsLimitEnable] == 1:
		asked = int16(v.controls[sunspec.ControlsLimit])
	}
	if asked != v.limit && v.rampedAt.IsZero() {
		v.rampedAt = now.Add(v.delay)
	}
	if ended(&v.rampedAt) {
		v.limit = asked
	}
	v.timer.Reset(next)

	v.state.Limit, v.state.Output = v.limit, plan.Status{}
	if v.state.Offered.Connected && v.limit >= 0 {
		v.state.Output = plan.Status{Connected: true, Output: min(v.state.Offered.Output, v.limit)}
	}
}

// State is what the inverter is doing.
func (v *Inverter) State() (state InverterState) {
	v.do(func() { state = v.state })
	return state
}

// Offer sets what the inverter would do if nothing held it back.
func (v *Inverter) Offer(status plan.Status) { v.do(func() { v.state.Offered = status }) }

// Refuse makes the inverter turn down every write, or stop doing so.
func (v *Inverter) Refuse(refusing bool) { v.do(func() { v.refusing = refusing }) }

// Slow makes the inverter take a time to reach a new limit, which it reads back at once.
func (v *Inverter) Slow(delay time.Duration) { v.do(func() { v.delay = delay }) }

// ServeModbus answers one SunSpec client.
func (v *Inverter) ServeModbus(stream io.ReadWriter) error { return serveModbus(stream, v) }
