package emulate

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/sunspec"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const (
	// Powers are in kW, which makes them thousandths of the nameplate, and so are limits.
	kilowatts       = 3
	tenthsOfPercent = 0xffff // a scale factor of -1

	controlsLength = 24
	// The controls come last, ahead of the end marker.
	controlsFromEnd = 2*sunspec.ModelHeader + controlsLength
)

// Device is how a gateway reaches the inverter at an address. It is right so long as Slow is
// kept within 100 ms.
func (*Inverter) Device(address string) gateway.Device {
	return gateway.Device{Protocol: gateway.SunSpec, Address: address, SwitchMS: 100, PollMS: 25, Deadband: 1}
}

// model returns a model's registers. Points that the gateway does not read are left at 0.
func model(id uint16, length int, points map[int]uint16) []uint16 {
	registers := make([]uint16, sunspec.ModelHeader+length)
	registers[0], registers[1] = id, uint16(length)
	for offset, value := range points {
		registers[offset] = value
	}
	return registers
}

func commonModel() []uint16 {
	registers := model(sunspec.ModelCommon, 66, nil)
	for offset, text := range map[int]string{2: "epochrelay", 18: "inverter emulator", 50: "1"} {
		for i, c := range []byte(text) {
			registers[offset+i/2] |= uint16(c) << (8 - 8*(i%2))
		}
	}
	return registers
}

func (v *Inverter) operatingState() uint16 {
	switch s := v.state; {
	case !s.Offered.Connected:
		return sunspec.StateOff
	case !s.Output.Connected:
		return sunspec.StateStandby
	case s.Output != s.Offered:
		return sunspec.StateThrottled
	}
	return sunspec.StateTracking
}

// registers is the whole map, from sunspec.UsualBase.
func (v *Inverter) registers() []uint16 {
	offered, output := v.state.Offered, v.state.Output
	var status []uint16
	if !v.spec.Plain {
		status = model(sunspec.ModelStatus, 44, map[int]uint16{
			sunspec.StatusPVConn: bit(offered.Connected)*sunspec.PVAvailable |
				bit(output.Connected)*(sunspec.PVConnected|sunspec.PVOperating),
			sunspec.StatusWAvail:      uint16(max(0, offered.Output)),
			sunspec.StatusWAvailScale: kilowatts,
		})
	}
	controls := model(sunspec.ModelControls, controlsLength, map[int]uint16{sunspec.ControlsLimitScale: tenthsOfPercent})
	copy(controls[sunspec.ModelHeader:], v.controls[sunspec.ModelHeader:])
	return slices.Concat(
		[]uint16{sunspec.MarkerHigh, sunspec.MarkerLow},
		commonModel(),
		model(sunspec.ModelInverter, 50, map[int]uint16{
			sunspec.InverterW: uint16(output.Output), sunspec.InverterWScale: kilowatts, sunspec.InverterState: v.operatingState(),
		}),
		model(sunspec.ModelSettings, 30, map[int]uint16{sunspec.SettingsWMax: plan.FullOutput, sunspec.SettingsWMaxScale: kilowatts}),
		status,
		controls,
		model(sunspec.ModelEnd, 0, nil))
}

func (v *Inverter) readRegisters(function byte, address, count int) (values []uint16, refusal exception) {
	if function != readHolding {
		return nil, illegalFunction
	}
	v.do(func() { values, refusal = span(v.registers(), address-sunspec.UsualBase, count) })
	return values, refusal
}

func (v *Inverter) writeRegisters(address int, values []uint16) (refusal exception) {
	v.do(func() {
		refusal = v.writeControls(address-sunspec.UsualBase-len(v.registers())+controlsFromEnd, values)
	})
	return refusal
}

func (v *Inverter) writeControls(offset int, values []uint16) exception {
	next := v.controls
	if offset < sunspec.ModelHeader || offset+len(values) > len(next) {
		return illegalAddress
	}
	copy(next[offset:], values)
	if next[sunspec.ControlsConn] > 1 || next[sunspec.ControlsLimitEnable] > 1 || next[sunspec.ControlsLimit] > plan.FullOutput {
		return illegalValue
	}
	if v.refusing {
		return deviceFailure
	}
	v.controls = next
	revertAt := func(point int) time.Time {
		if next[point] == 0 {
			return time.Time{}
		}
		return time.Now().Add(time.Duration(next[point]) * time.Second)
	}
	if offset <= sunspec.ControlsConn {
		v.connectAt = revertAt(sunspec.ControlsConnRevert)
	}
	if offset+len(values) > sunspec.ControlsLimit {
		v.releaseAt = revertAt(sunspec.ControlsLimitRevert)
	}
	return 0
}
