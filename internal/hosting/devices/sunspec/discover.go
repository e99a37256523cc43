package sunspec

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
)

// Registers is a Modbus connection.
type Registers interface {
	Read(table modbus.Table, address uint16, count int) ([]uint16, error)
	WriteRegister(address, value uint16) error
	WriteRegisters(address uint16, values ...uint16) error
}

// Inverter is a device whose models have been found. It may be given a new connection.
type Inverter struct {
	Registers Registers

	// models gives the address of each model's ID register.
	models map[uint16]int
	// end is the address at which the list of models ended, and identity the common model's text then.
	end      int
	identity []uint16
	// meter is the ID of the model that is measured.
	meter uint16
	// polled has the start of each model that a reading needs, in the order of addresses but
	// ending with the controls, so that a write follows the sight of them at once.
	polled []span
	// storage is the ID of a model that shows storage, if one does.
	storage uint16

	// What has been learnt of the device: that it reads one model at a time, and that it writes one register at a time.
	readsApart, writesSingly bool
	// otherLasted is OtherLasts of the last reading.
	otherLasted time.Duration
	ledger      ledger
	// last has the polled models as they were last read, and wMax the last WMax that was given.
	last map[uint16][]uint16
	wMax float64
	// stirred is when a reading last differed from the one before, or zero.
	stirred time.Time
}

// span is a model's registers, up to the last that is needed.
type span struct {
	model          uint16
	address, count int
}

// ErrMoved marks a failure after which the models must be discovered again.
var ErrMoved = errors.New("has moved or is too short")

// isRefusal reports whether a device said that it does not have or do something.
func isRefusal(err error) bool {
	exception, refused := errors.AsType[modbus.Exception](err)
	return refused && exception <= modbus.DeviceFailure
}

// Discover walks a device's models.
func Discover(registers Registers) (*Inverter, error) {
	v := &Inverter{Registers: registers, ledger: ledger{faithful: map[float64]bool{}}}
	err := v.walk()
	if err == nil {
		v.identity, err = v.readIdentity()
	}
	if err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(meters)) {
		if v.has(id) {
			v.meter = cmp.Or(v.meter, id)
		}
	}
	if v.meter == 0 || !v.has(modelSettings) && !v.has(modelCapacity) {
		return nil, errors.New("the device lacks an inverter model (101-103, 111-113 or 701) or one with WMax (121 or 702)")
	}
	m := meters[v.meter]
	needed := maps.Clone(storageRatings)
	maps.Copy(needed, map[uint16]int{
		v.meter: max(m.scale, m.varScale, m.state), modelSettings: settingsWMaxScale, modelStatus: statusWAvailScale, modelControls: limitScale,
		modelCapacity: capacityScale, modelEnterService: servicePermitted, modelDERControls: derScale,
	})
	for id, last := range needed {
		if v.has(id) {
			v.polled = append(v.polled, span{id, v.models[id], last + 1})
		}
	}
	v.pollLast(cmp.Or(v.models[modelControls], v.models[modelDERControls]))
	return v, nil
}

func (v *Inverter) pollLast(address int) {
	slices.SortFunc(v.polled, func(a, b span) int { return cmp.Compare(uint16(a.address-address-1), uint16(b.address-address-1)) })
}

func (v *Inverter) walk() error {
	const mostModels = 200
	address, err := findMarker(v.Registers)
	if err != nil {
		return err
	}
	var listed []span
	for len(listed) < mostModels && address+modelHeader <= math.MaxUint16 {
		header, err := v.readHeader(address)
		if err != nil {
			return err
		}
		if header == nil {
			v.end = address
			v.models, err = inverterAmong(listed)
			return err
		}
		listed = append(listed, span{model: header[0], address: address})
		address += modelHeader + int(header[1])
	}
	return errors.New("the list of SunSpec models does not end")
}

// readHeader returns a model's ID and length, or nil at the end of the list.
func (v *Inverter) readHeader(address int) ([]uint16, error) {
	header, err := v.Registers.Read(modbus.Holding, uint16(address), modelHeader)
	// Some devices end their list with this exception, and others give it when they falter.
	for try := 0; try < 2 && errors.Is(err, modbus.DeviceFailure); try++ {
		header, err = v.Registers.Read(modbus.Holding, uint16(address), modelHeader)
	}
	switch {
	// The end marker may be missing, lack its length, or be zero.
	case isRefusal(err) || err == nil && (header[0] == modelEnd || header[0] == 0):
		return nil, nil
	case err != nil:
		return nil, fmt.Errorf("reading the SunSpec model at %d: %w", address, err)
	}
	return header, nil
}

// Unchanged reports whether this is still the device that was discovered, with no model added.
// Each reading checks the places of those that it uses.
func (v *Inverter) Unchanged() (bool, error) {
	identity, err := v.readIdentity()
	if err != nil || !slices.Equal(identity, v.identity) {
		return false, err
	}
	header, err := v.readHeader(v.end)
	return header == nil, err
}

// findMarker returns the address of the first model. At a wrong base, devices give any exception.
func findMarker(registers Registers) (int, error) {
	for _, base := range [...]uint16{40000, 0, 50000} {
		marker, err := registers.Read(modbus.Holding, base, 2)
		if _, answered := errors.AsType[modbus.Exception](err); err != nil && !answered {
			return 0, err
		}
		if err == nil && marker[0] == markerHigh && marker[1] == markerLow {
			return int(base) + 2, nil
		}
	}
	return 0, errors.New("no SunSpec marker at 40000, 0 or 50000")
}

// Identity is the maker, model, firmware and serial number, as the common model gives them. It is nil without that.
func (v *Inverter) Identity() []uint16 { return v.identity }

func (v *Inverter) readIdentity() ([]uint16, error) {
	if !v.has(modelCommon) {
		return nil, nil
	}
	identity, err := v.Registers.Read(modbus.Holding, uint16(v.models[modelCommon]+modelHeader), commonText)
	if isRefusal(err) {
		return nil, nil
	}
	return identity, err
}

func (v *Inverter) has(model uint16) bool {
	_, found := v.models[model]
	return found
}

// read returns models' registers by ID and offset, in as few requests as the device allows.
func (v *Inverter) read(spans ...span) (map[uint16][]uint16, error) {
	found := map[uint16][]uint16{}
	for len(spans) > 0 {
		start, run := spans[0].address, 1
		for !v.readsApart && run < len(spans) && spans[run].address > spans[run-1].address && spans[run].address+spans[run].count-start <= modbus.MostRead {
			run++
		}
		registers, err := v.Registers.Read(modbus.Holding, uint16(start), spans[run-1].address+spans[run-1].count-start)
		if run > 1 && isRefusal(err) {
			v.readsApart = true
			continue
		}
		if isRefusal(err) {
			return nil, fmt.Errorf("SunSpec model %d %w: %w", spans[0].model, ErrMoved, err)
		}
		if err != nil {
			return nil, fmt.Errorf("reading SunSpec model %d: %w", spans[0].model, err)
		}
		for _, s := range spans[:run] {
			// New firmware can move the models under an open connection.
			points := registers[min(len(registers), s.address-start):]
			if len(points) < s.count || points[0] != s.model || int(points[1])+modelHeader < s.count {
				return nil, fmt.Errorf("SunSpec model %d %w", s.model, ErrMoved)
			}
			found[s.model] = points[:s.count]
		}
		spans = spans[run:]
	}
	return found, nil
}
