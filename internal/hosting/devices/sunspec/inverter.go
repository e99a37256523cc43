package sunspec

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// Reading is an inverter's state. Powers are shares of its greatest power, WMax.
type Reading struct {
	Output float64
	// Available is what it could give, or 0 if it does not say.
	Available float64
	// OnGrid is set unless it is known to feed no fault.
	OnGrid bool
	// Ready is set unless it is known that it would stay off if it were allowed on.
	Ready bool
	// Throttled is set if it says that a limit is holding it back.
	Throttled bool
}

// Restriction is what the immediate controls ask of an inverter. The zero value is none.
type Restriction struct {
	Disconnect bool
	// Limit is the highest output, as a share of WMax.
	Limit float64
	// Revert is how long after it is written the restriction lifts itself, in whole seconds.
	Revert time.Duration
}

// scaled applies a scale factor, and gives NaN for one that is missing or out of range.
func scaled(value float64, factor uint16) float64 {
	if exponent := int(int16(factor)); exponent >= -10 && exponent <= 10 {
		return value * math.Pow10(exponent)
	}
	return math.NaN()
}

// Read measures the inverter.
func (v *Inverter) Read() (Reading, error) {
	settings, err := v.read(ModelSettings, SettingsWMaxScale)
	if err != nil {
		return Reading{}, err
	}
	watts, state, err := v.measure()
	if err != nil {
		return Reading{}, err
	}
	most := scaled(float64(settings[SettingsWMax]), settings[SettingsWMaxScale])
	r := Reading{Output: watts / most, Ready: true, Throttled: state == StateThrottled}
	if settings[SettingsWMax] == NoUnsigned || math.IsNaN(r.Output) || math.IsInf(r.Output, 0) {
		return Reading{}, errors.New("the inverter gives no W or no WMax")
	}
	switch state {
	case StateOff, StateSleeping, StateFault, StateStandby:
	default:
		r.OnGrid = true
	}
	if !v.has(ModelStatus) {
		return r, nil
	}
	status, err := v.read(ModelStatus, StatusWAvailScale)
	if err != nil {
		return Reading{}, err
	}
	if flags := status[StatusPVConn]; flags != NoUnsigned {
		r.Ready = r.OnGrid || flags&PVAvailable != 0
	}
	available := scaled(float64(status[StatusWAvail]), status[StatusWAvailScale])
	if status[StatusWAvail] != NoUnsigned && !math.IsNaN(available) {
		r.Available = available / most
	}
	return r, nil
}

func (v *Inverter) measure() (watts float64, state uint16, err error) {
	if v.measures > ModelInverter {
		points, err := v.read(v.measures, floatState)
		if err != nil {
			return 0, 0, err
		}
		return float64(math.Float32frombits(uint32(points[floatW])<<16 | uint32(points[floatW+1]))), points[floatState], nil
	}
	points, err := v.read(v.measures, InverterState)
	if err != nil {
		return 0, 0, err
	}
	if points[InverterW] == NoSigned {
		return math.NaN(), points[InverterState], nil
	}
	return scaled(float64(int16(points[InverterW])), points[InverterWScale]), points[InverterState], nil
}

// Restricted reports whether a disconnection or a limit is in force.
func (v *Inverter) Restricted() (bool, error) {
	controls, err := v.read(ModelControls, ControlsLimitEnable)
	return err == nil && (controls[ControlsConn] == 0 || controls[ControlsLimitEnable] == 1), err
}

// Restrict writes a restriction, which restarts its revert timers, and reads it back.
func (v *Inverter) Restrict(r Restriction) error {
	before, err := v.read(ModelControls, ControlsLimitScale)
	if err != nil {
		return err
	}
	step := scaled(0.01, before[ControlsLimitScale])
	if math.IsNaN(step) || 1/step >= NoUnsigned {
		return errors.New("the inverter has no usable WMaxLimPct_SF")
	}
	// Windows and the ramp time stay 0: at once.
	var want [ControlsLimitEnable + 1]uint16
	seconds := uint16(r.Revert / time.Second)
	want[ControlsConn], want[ControlsLimit] = 1, uint16(math.Round(1/step))
	if r != (Restriction{}) {
		// Rounded down, but not by a whole step for an error in the last bit.
		want[ControlsLimit] = uint16(r.Limit/step + 1e-6)
		want[ControlsLimitRevert], want[ControlsLimitEnable] = seconds, 1
	}
	if r.Disconnect {
		want[ControlsConn], want[ControlsConnRevert] = 0, seconds
	}
	if err := v.registers.WriteRegisters(v.models[ModelControls]+ControlsConnWindow, want[ControlsConnWindow:]); err != nil {
		return fmt.Errorf("writing the immediate controls: %w", err)
	}
	after, err := v.read(ModelControls, ControlsLimitEnable)
	if err != nil {
		return err
	}
	for _, point := range [...]struct {
		offset int
		name   string
	}{
		{ControlsConn, "Conn"}, {ControlsConnRevert, "Conn_RvrtTms"}, {ControlsLimit, "WMaxLimPct"},
		{ControlsLimitRevert, "WMaxLimPct_RvrtTms"}, {ControlsLimitEnable, "WMaxLim_Ena"},
	} {
		if after[point.offset] != want[point.offset] {
			return fmt.Errorf("%s reads %d after %d was written", point.name, after[point.offset], want[point.offset])
		}
	}
	return nil
}
