package sunspec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
)

// NoLimit is all of WMax, of which limits are shares.
const NoLimit = 1.0

// LongestRevert is the longest revert time that any gateway has written. A restriction with a longer one is its owner's.
const LongestRevert = 13 * time.Second

// Near reports whether two limits may be one: some devices keep only whole percents.
func Near(a, b float64) bool { return math.Abs(a-b) < 0.01-1e-9 }

// ErrUntouched marks a failure to restrict that changed no restriction, and never will.
var ErrUntouched = errors.New("not written")

// ErrUnsent marks an error of Registers that came before the request could leave.
var ErrUnsent = errors.New("no request was sent")

// ErrNoWMax lasts until the inverter has once given what its limits are shares of.
var ErrNoWMax = errors.New("the inverter gives no WMax")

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
	if v.storage != 0 {
		return fmt.Errorf("the device has storage (SunSpec model %d), and the power limit does not bound charging", v.storage)
	}
	return v.CanWrite()
}

// CanWrite says why no limit could be written or lifted.
func (v *Inverter) CanWrite() error {
	switch model := v.controls(); {
	case model == 0:
		return errors.New("the device has no power limit with a revert timer (SunSpec model 123 or 704)")
	case v.wMax == 0:
		return ErrNoWMax
	case !(v.full(model) >= 1 && v.full(model) < noUnsigned):
		return errors.New("the device has no usable WMaxLimPct_SF")
	}
	return nil
}

// Settable returns the highest limit that can be set and is not above one that is wanted. CanWrite must hold.
func (v *Inverter) Settable(limit float64) float64 {
	full := v.full(v.controls())
	return math.Floor(limit*full+1e-6) / full // not a whole step down for an error in the last bit
}

// Restrictions are what holds an inverter back.
type Restrictions struct {
	// Limit is that of the model that is written, if it has a revert time, and otherwise NoLimit.
	Limit float64
	// Owned is set if anything else holds it back, which no node of this version can have set.
	Owned bool
	// Lasts is the revert time of Limit. OtherLasts and ConnLasts are those of a limit in another model, and of a disconnection.
	// Each is 0 if there is no such restriction, or it has no timer.
	Lasts, OtherLasts, ConnLasts time.Duration
}

func brief(seconds uint32) bool {
	return seconds != 0 && time.Duration(seconds)*time.Second <= LongestRevert
}

// revertTime is a model's, in seconds.
func (v *Inverter) revertTime(model uint16) uint32 {
	if model == modelDERControls {
		return long(v.last[model][derRevert:])
	}
	return uint32(v.last[model][limitRevert])
}

// limitIn returns a model's limit, and whether that will end by itself. One of 100% is none, since some devices cannot disable theirs.
func (v *Inverter) limitIn(model uint16) (limit float64, reverts bool) {
	points, at := v.last[model], limits[model]
	if points == nil || points[at.enable] != 1 || points[at.percent] == noUnsigned {
		return NoLimit, false
	}
	reverts = points[at.revert] != noUnsigned && v.revertTime(model) != 0
	if model == modelDERControls {
		reverts = reverts && !v.timerStopped() && points[derEnableAfter] != 1
	}
	if limit = float64(points[at.percent]) / v.full(model); limit >= NoLimit {
		return NoLimit, false
	}
	return limit, reverts && limit >= 0
}

// restrictions sorts what was last read, each control by itself.
func (v *Inverter) restrictions() Restrictions {
	r, written := Restrictions{Limit: NoLimit}, v.controls()
	if limit, reverts := v.limitIn(written); reverts || limit != NoLimit && v.lostItsTime(limit) {
		r.Limit, r.Lasts = limit, v.Revert()
	}
	for model := range limits {
		limit, reverts := v.limitIn(model)
		// A device with both models may show one limit in each.
		same := r.Limit != NoLimit && Near(limit, r.Limit) && (model == written || reverts && v.revertTime(model) == v.revertTime(written))
		if r.Owned = r.Owned || limit != NoLimit && !same; reverts && !same {
			r.OtherLasts = time.Duration(v.revertTime(model)) * time.Second
		}
	}
	if points := v.last[modelControls]; points != nil && points[conn] == 0 {
		if r.Owned = true; points[connRevert] != noUnsigned {
			r.ConnLasts = time.Duration(points[connRevert]) * time.Second
		}
	}
	service := v.last[modelEnterService]
	r.Owned = r.Owned || v.hasSetPoint() || service != nil && service[servicePermitted] == 0
	return r
}

// hasSetPoint reports whether an owner has asked for an output. No model says that a limit outranks that.
func (v *Inverter) hasSetPoint() bool {
	points := v.last[modelDERControls]
	return points != nil && (points[derSetPoint] == 1 || points[derSetPointAfter] == 1 && long(points[derSetRemaining:]) != 0)
}

// Revert is the revert time of the limit, as last read. CanWrite must hold.
func (v *Inverter) Revert() time.Duration {
	return time.Duration(v.revertTime(v.controls())) * time.Second
}

// Unlimited reports whether the model that is written has no limit at all, so that a lift undoes nobody's.
func (v *Inverter) Unlimited() bool {
	limit, _ := v.limitIn(v.controls())
	return limit == NoLimit
}

// HasTimeLeft reports whether a revert time is set that a gateway may have written. It would end a later restriction of the owner's.
func (v *Inverter) HasTimeLeft() bool {
	return brief(v.revertTime(v.controls())) || v.hasConnTimeLeft()
}

// hasConnTimeLeft finds the time of a disconnection, which gateways of the last release wrote.
func (v *Inverter) hasConnTimeLeft() bool {
	points := v.last[modelControls]
	return v.controls() == modelControls && points[conn] == 1 && brief(uint32(v.ledger.connTime))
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

// settings lists a limit's points in an order that is safe to stop in: nothing is ever limited
// without its timer. Lifting clears the timer, so that it cannot end a later limit of the owner's.
func (v *Inverter) settings(limit float64, seconds uint16) []setting {
	model := v.controls()
	at, full := limits[model], uint16(v.full(model))
	var all []setting
	if model == modelControls {
		all = []setting{{offset: limitWindow}, {offset: limitRamp}} // at once
	} else {
		all = []setting{{offset: derPercentAfter, value: full}, {offset: derEnableAfter}, {offset: derRevert}}
	}
	if v.hasConnTimeLeft() {
		all = append(all, setting{offset: connRevert})
	}
	if limit == NoLimit {
		return append(all, setting{at.percent, full, true}, setting{at.enable, 0, true}, setting{offset: at.revert})
	}
	percent := uint16(math.Round(limit * float64(full)))
	return append(all, setting{at.revert, seconds, false}, setting{at.percent, percent, true}, setting{at.enable, 1, true})
}

// WritesInALimit is how many requests renew a limit: one, or one each for its time, its value and its enabling.
func (v *Inverter) WritesInALimit() int {
	if v.writesSingly {
		return 3
	}
	return 1
}

// Restrict writes a limit that lifts itself after some whole seconds, and returns the next reading.
func (v *Inverter) Restrict(limit float64, revert time.Duration) (Reading, error) {
	model, seconds, began := v.controls(), uint16(revert/time.Second), time.Now()
	wasFull, wasUnlimited := v.showsFull(), v.Unlimited()
	if err := v.write(v.settings(limit, seconds)); err != nil {
		return Reading{}, err
	}
	reading, err := v.Read()
	if err == nil && limit == NoLimit && v.showsFull() && v.Revert() != 0 {
		l := &v.ledger
		l.keptTime = l.keptTime || !wasFull
		l.keepsTime = l.keepsTime || l.keptTime && wasUnlimited
	}
	if err != nil || limit == NoLimit || reading.Owned {
		return reading, err
	}
	if err := v.CanWrite(); err != nil { // it may have fallen asleep since
		return reading, err
	}
	if v.Revert() != revert {
		return reading, fmt.Errorf("a revert time of %d s does not read back", seconds)
	}
	if model == modelDERControls {
		if left := long(v.last[model][derRemaining:]); left != noLong && left != 0 && time.Duration(left+1)*time.Second < revert-time.Since(began) {
			return reading, fmt.Errorf("the revert timer has %d s left, just after %d s were written", left, seconds)
		}
	}
	return reading, nil
}

// showsFull reports whether the limit's value, enabled or not, is as a lift leaves it.
func (v *Inverter) showsFull() bool {
	model := v.controls()
	return v.CanWrite() == nil && float64(v.last[model][limits[model].percent]) == v.full(model)
}

// StopTimer leaves the limit that is in force without a revert time. Some devices take that up only with the enable.
func (v *Inverter) StopTimer() error {
	at := limits[v.controls()]
	return v.write([]setting{{at.revert, 0, true}, {at.enable, 1, true}})
}

// write sets neighbouring points in one request, or one by one on a device that takes nothing else.
func (v *Inverter) write(settings []setting) (err error) {
	model := v.controls()
	points, base := slices.Clone(v.last[model]), v.models[model]
	first, last, w := len(points), 0, sent{limit: NoLimit, at: time.Now()}
	for _, s := range settings {
		switch s.offset {
		case limits[model].revert:
			w.revert = time.Duration(s.value) * time.Second
		case limits[model].percent:
			w.limit = float64(s.value) / v.full(model)
		}
		points[s.offset], first, last = s.value, min(first, s.offset), max(last, s.offset)
	}
	defer func() {
		if !errors.Is(err, ErrUntouched) {
			v.enter(w, err == nil)
		}
	}()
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

// untouched marks a failure that comes before a device acts.
func untouched(err error) error {
	if exception, _ := errors.AsType[modbus.Exception](err); exception.DidNothing() || errors.Is(err, ErrUnsent) {
		return fmt.Errorf("%w: %w", ErrUntouched, err)
	}
	return err
}
