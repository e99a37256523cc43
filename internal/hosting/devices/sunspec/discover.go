package sunspec

import (
	"errors"
	"fmt"
	"math"

	"github.com/simonvetter/modbus"
)

// Registers is a Modbus connection.
type Registers interface {
	ReadRegisters(address, quantity uint16, table modbus.RegType) ([]uint16, error)
	WriteRegisters(address uint16, values []uint16) error
}

// Inverter is a device whose models have been found.
type Inverter struct {
	registers Registers
	// models gives the address of each model's ID register.
	models map[uint16]uint16
	// measures is the ID of its inverter model.
	measures uint16
}

// Discover walks a device's models.
func Discover(registers Registers) (*Inverter, error) {
	const mostModels = 200
	address, err := findMarker(registers)
	if err != nil {
		return nil, err
	}
	v := &Inverter{registers: registers, models: map[uint16]uint16{}}
	for count := 0; ; count++ {
		if count == mostModels || address+ModelHeader > math.MaxUint16 {
			return nil, errors.New("the list of SunSpec models does not end")
		}
		header, err := registers.ReadRegisters(uint16(address), ModelHeader, modbus.HOLDING_REGISTER)
		if err != nil {
			return nil, fmt.Errorf("reading the SunSpec model at %d: %w", address, err)
		}
		id := header[0]
		if id == ModelEnd {
			break
		}
		if v.has(id) && id == ModelControls {
			return nil, errors.New("several inverters share this unit ID; a site must be one")
		}
		if id >= 101 && id <= 103 || id >= 111 && id <= 113 {
			v.measures = id
		}
		v.models[id] = uint16(address)
		address += ModelHeader + int(header[1])
	}
	if v.measures == 0 || !v.has(ModelSettings) {
		return nil, errors.New("the device lacks an inverter model (101-103 or 111-113) or the basic settings (121)")
	}
	return v, nil
}

// findMarker returns the address of the first model.
func findMarker(registers Registers) (int, error) {
	for _, base := range [...]uint16{UsualBase, 0, 50000} {
		marker, err := registers.ReadRegisters(base, 2, modbus.HOLDING_REGISTER)
		if err != nil && !errors.Is(err, modbus.ErrIllegalDataAddress) {
			return 0, err
		}
		if err == nil && marker[0] == MarkerHigh && marker[1] == MarkerLow {
			return int(base) + 2, nil
		}
	}
	return 0, errors.New("no SunSpec marker at 40000, 0 or 50000")
}

func (v *Inverter) has(model uint16) bool {
	_, found := v.models[model]
	return found
}

// read returns a model's registers up to a point, indexed by offset.
func (v *Inverter) read(model, last uint16) ([]uint16, error) {
	points, err := v.registers.ReadRegisters(v.models[model], last+1, modbus.HOLDING_REGISTER)
	if err != nil {
		return nil, fmt.Errorf("reading SunSpec model %d: %w", model, err)
	}
	// New firmware can move the models under an open connection.
	if points[0] != model || int(points[1])+ModelHeader <= int(last) {
		return nil, fmt.Errorf("SunSpec model %d has moved or is too short", model)
	}
	return points, nil
}

// CanLimit says why the inverter could not be held to a cap, if it could not.
func (v *Inverter) CanLimit() error {
	if !v.has(ModelControls) {
		return errors.New("the device lacks the immediate controls (SunSpec model 123)")
	}
	for _, storage := range [...]uint16{124, 713, 802} {
		if v.has(storage) {
			return fmt.Errorf("the device has storage (SunSpec model %d), and the power limit does not bound charging", storage)
		}
	}
	return nil
}
