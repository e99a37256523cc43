package sunspec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
)

// Restriction is what holds an inverter back.
type Restriction struct {
	// Limit is the highest output, as a share of WMax. 1 is none.
	Limit float64
	Off   bool
}

// None is no restriction.
var None = Restriction{Limit: 1}

// ErrUntouched marks a failure to restrict that changed no restriction, and never will.
var ErrUntouched = errors.New("not written")

// limitPoints is where a model keeps its power limit. revert is the low register of its time.
type limitPoints struct{ enable, percent, revert, scale int }

var limits = map[uint16]limitPoints{
	modelControls:    {limitEnable, limitPercent, limitRevert, limitScale},
	modelDERControls: {derEnable, derPercent, derRevert + 1, derScale},
}

// controls is the ID of the model that is written, or 0 if none has a revert timer.
func (v *Inverter) controls() uint16 {
	for _, id := range [...]uint16{modelControls, modelDERControls} {
		if points := v.last[id]; points != nil && points[limits[id].revert] != noUnsigned {
			return id
		}
	}
	return 0
}

// full is the value of a model's limit that stands for all of WMax.
func (v *Inverter) full(model uint16) float64 {
	return math.Round(1 / scaled(0.01, v.last[model][limits[model].scale]))
}

// CanLimit says why the inverter, as it was last read, could not be held to a limit.
func (v *Inverter) CanLimit() error {
	switch model := v.controls(); {
	case v.storage != 0:
		return fmt.Errorf("the device has storage (SunSpec model %d), and the power limit does not bound charging", v.storage)
	case model == 0:
		return errors.New("the device has no power limit with a revert timer (SunSpec model 123 or 704)")
	case v.limitTimer.fault != nil:
		return v.limitTimer.fault
	case !(v.full(model) >= 1 && v.full(model) < noUnsigned):
		return errors.New("the device has no usable WMaxLimPct_SF")
	}
	return nil
}

// CanDisconnect reports whether the inverter can be kept off under a revert timer, and says when
// it would come back.
func (v *Inverter) CanDisconnect() bool {
	status := v.last[modelStatus]
	return v.timesConnection() && v.connTimer.fault == nil && status != nil && status[statusPVConn] != noUnsigned
}

func (v *Inverter) timesConnection() bool {
	return v.controls() == modelControls && v.last[modelControls][connRevert] != noUnsigned && v.last[modelControls][conn] != noUnsigned
}

// Settable returns the highest limit that can be set and is not above one that is wanted. CanLimit must hold.
func (v *Inverter) Settable(limit float64) float64 {
	full := v.full(v.controls())
	return math.Floor(limit*full+1e-6) / full // not a whole step down for an error in the last bit
}

// restrictions sorts what was last read. A limit of 100% is none, since some devices cannot disable theirs.
func (v *Inverter) restrictions() (timed Restriction, owned bool) {
	timed = None
	for model, at := range limits {
		points := v.last[model]
		if points == nil || points[at.enable] != 1 || points[at.percent] == noUnsigned {
			continue
		}
		limit, reverts := float64(points[at.percent])/v.full(model), model == v.controls() && points[at.revert] != 0
		if model == modelDERControls {
			reverts = reverts && long(points[derRemaining:]) != 0 && points[derEnableAfter] != 1
		}
		switch {
		case limit >= 1:
		case reverts && limit >= 0:
			timed.Limit = limit
		default:
			owned = true
		}
	}
	if points := v.last[modelControls]; points != nil && points[conn] == 0 {
		timed.Off = v.timesConnection() && points[connRevert] != 0
		owned = owned || !timed.Off
	}
	service := v.last[modelEnterService]
	return timed, owned || v.hasSetPoint() || service != nil && service[servicePermitted] == 0
}

// hasSetPoint reports whether an owner has asked for an output. No model says that a limit outranks that.
func (v *Inverter) hasSetPoint() bool {
	points := v.last[modelDERControls]
	return points != nil && (points[derSetPoint] == 1 || points[derSetPointAfter] == 1 && long(points[derSetRemaining:]) != 0)
}

// Revert is the revert time of the limit, as last read. CanLimit must hold.
func (v *Inverter) Revert() time.Duration {
	model := v.controls()
	return time.Duration(v.last[model][limits[model].revert]) * time.Second
}

// setting is a value for a point of the controls.
type setting struct {
	offset int
	value  uint16
	// restarts is set if it must be written even when it is unchanged, to restart a timer.
	restarts bool
}

// spares reports whether a setting only clears a point that the device lacks.
func (s setting) spares(points []uint16) bool {
	return points[s.offset] == noUnsigned && s.value == 0 && !s.restarts
}

// settings lists a restriction's points in an order that is safe to stop in: nothing is ever restricted
// without its timer. Lifting clears the timers, so that none of ours can end a later limit of the owner's.
func (v *Inverter) settings(r Restriction, seconds uint16) []setting {
	return append(v.limitSettings(r, seconds), v.connSettings(r, seconds)...)
}

func (v *Inverter) limitSettings(r Restriction, seconds uint16) []setting {
	model := v.controls()
	at, full := limits[model], uint16(v.full(model))
	var all []setting
	if model == modelControls {
		all = []setting{{offset: limitWindow}, {offset: limitRamp}} // at once
	} else {
		all = []setting{{offset: derPercentAfter, value: full}, {offset: derEnableAfter}, {offset: derRevert}}
	}
	if r == None {
		return append(all, setting{at.percent, full, true}, setting{at.enable, 0, true}, setting{offset: at.revert})
	}
	percent := uint16(math.Round(r.Limit * float64(full)))
	return append(all, setting{at.revert, seconds, false}, setting{at.percent, percent, true}, setting{at.enable, 1, true})
}

func (v *Inverter) connSettings(r Restriction, seconds uint16) []setting {
	switch {
	case !v.timesConnection():
		return nil
	case r.Off:
		return []setting{{offset: connWindow}, {connRevert, seconds, false}, {conn, 0, true}}
	}
	return []setting{{offset: connWindow}, {offset: conn, value: 1}, {offset: connRevert}}
}

// Restrict writes a restriction that lifts itself after some whole seconds, and returns the next reading.
func (v *Inverter) Restrict(r Restriction, revert time.Duration) (Reading, error) {
	model, seconds, began := v.controls(), uint16(revert/time.Second), time.Now()
	if err := v.write(v.settings(r, seconds)); err != nil {
		return Reading{}, err
	}
	reading, err := v.Read()
	if err != nil || r == None || reading.Owned {
		return reading, err
	}
	if points := v.last[model]; points[limits[model].revert] != seconds || reading.Timed.Off && points[connRevert] != seconds {
		return reading, fmt.Errorf("a revert time of %d s does not read back", seconds)
	}
	if model == modelDERControls {
		if left := long(v.last[model][derRemaining:]); left != noLong && time.Duration(left+1)*time.Second < revert-time.Since(began) {
			return reading, fmt.Errorf("the revert timer has %d s left, just after %d s were written", left, seconds)
		}
	}
	return reading, nil
}

// write sets neighbouring points in one request, or one by one on a device that takes nothing else.
func (v *Inverter) write(settings []setting) error {
	model := v.controls()
	points, base := slices.Clone(v.last[model]), v.models[model]
	first, last := len(points), 0
	for _, s := range settings {
		points[s.offset], first, last = s.value, min(first, s.offset), max(last, s.offset)
	}
	if !v.writesSingly {
		err := v.Registers.WriteRegisters(uint16(base+first), points[first:last+1]...)
		if exception, _ := errors.AsType[modbus.Exception](err); exception < modbus.IllegalFunction || exception > modbus.IllegalValue {
			return untouched(err)
		}
	}
	written := false
	for _, s := range settings {
		if was := v.last[model]; s.spares(was) || was[s.offset] == s.value && !s.restarts {
			continue
		}
		err := v.Registers.WriteRegister(uint16(base+s.offset), s.value)
		switch {
		case err == nil:
			written, v.writesSingly = true, true
		case s.offset == limits[model].enable && s.value == 0 && isRefusal(err): // it is stuck, and 100% has lifted the limit
		case written:
			return fmt.Errorf("writing SunSpec model %d in part: %w", model, err)
		default:
			return untouched(err)
		}
	}
	return nil
}

// untouched marks an exception that comes before a device acts.
func untouched(err error) error {
	if exception, _ := errors.AsType[modbus.Exception](err); exception.DidNothing() {
		return fmt.Errorf("%w: %w", ErrUntouched, err)
	}
	return err
}
