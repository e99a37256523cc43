package gateway

import (
	"errors"
	"fmt"
	"math/bits"
	"net"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// register is a Modbus point.
type register struct {
	table   modbus.Table
	address uint16
	// mask picks one bit of a register, or all.
	mask uint16
	text string
}

type modbusSession struct {
	*modbus.Client
	inputs []register
	// twice has each request made again. If replies are one request behind, the second is then to the same question.
	twice bool
	// many is set once the device has turned down function 6. It outlasts a connection.
	many *bool
}

func newModbus(d Device, conn net.Conn) *modbus.Client {
	return &modbus.Client{Conn: conn, Unit: byte(d.unit()), Timeout: d.timeout()}
}

func modbusOpener(d Device) (relayOpener, error) {
	many := new(bool)
	return opener(d, parseRegister, func(conn connection, w *wiring[register], _ func(error)) (session[register], error) {
		return modbusSession{newModbus(d, conn), w.points, !d.Vouched(), many}, nil
	})
}

// A Modbus point is `holding:N`, `input:N`, `coil:N`, `discrete:N`, or one bit such as `input:7.3`. A pulse writes 1 to a coil or a
// holding register, which the device must reset.
//
//reference:profiles Points
func parseRegister(text string, as use) (register, error) {
	name, place, _ := strings.Cut(text, ":")
	digits, bitDigits, oneBit := strings.Cut(place, ".")
	address, err := strconv.ParseUint(digits, 10, 16)
	table := map[string]modbus.Table{"coil": modbus.Coils, "discrete": modbus.Discretes, "holding": modbus.Holding, "input": modbus.Inputs}[name]
	r, known := register{table, uint16(address), 0xffff, text}, err == nil && table != 0
	if oneBit {
		bit, err := strconv.ParseUint(bitDigits, 10, 4)
		r.mask, known = 1<<bit, known && table >= modbus.Holding && err == nil
	}
	switch whole := table == modbus.Holding && !oneBit; {
	case !known:
		return r, fmt.Errorf("%q is not a Modbus point, such as holding:2300, input:7.3, coil:1 or discrete:0", text)
	case as == writeNumber && !whole:
		return r, fmt.Errorf("%q takes a number, so it must be a whole holding register", text)
	case as == readStamp && (oneBit || table < modbus.Holding):
		return r, fmt.Errorf("%q has 16 bits, so it must be a whole register", text)
	case as == pulseBit && !whole && table != modbus.Coils:
		return r, fmt.Errorf("%q is pulsed, so it must be a coil or a whole holding register", text)
	}
	return r, nil
}

// neighbours is how many of the first points fit in one request, and how many addresses that reads.
func neighbours(points []register) (run, count int) {
	for run, count = 1, 1; run < len(points); run++ {
		offset := int(points[run].address) - int(points[0].address)
		if points[run].table != points[0].table || offset < 0 || offset > count || offset == modbus.MostRead {
			break
		}
		count = max(count, offset+1)
	}
	return run, count
}

func (s modbusSession) inParts() bool {
	run, _ := neighbours(s.inputs)
	return run < len(s.inputs)
}

// read keeps the points' order, and takes neighbours in one request.
func (s modbusSession) read() (values []int64, err error) {
	for points := s.inputs; len(points) > 0; {
		first := points[0]
		run, count := neighbours(points)
		words, err := s.Read(first.table, first.address, count)
		if err == nil && s.twice {
			words, err = s.Read(first.table, first.address, count)
		}
		if err != nil {
			return nil, modbusDoubt(fmt.Errorf("reading %s: %w", first.text, err))
		}
		for _, point := range points[:run] {
			values = append(values, int64(words[point.address-first.address]&point.mask>>bits.TrailingZeros16(point.mask)))
		}
		points = points[run:]
	}
	return values, nil
}

func (s modbusSession) set(point register, value int64) (armed, error) {
	return armed{send: func() error {
		var err error
		if *s.many {
			err = s.WriteRegisters(point.address, uint16(value))
		} else {
			err = s.WriteRegister(point.address, uint16(value))
		}
		// The next try has the other function, and its own look at the clock.
		*s.many = *s.many != errors.Is(err, modbus.IllegalFunction)
		return written(err, modbusDoubt)
	}}, nil
}

func (s modbusSession) pulse(point register) (armed, error) {
	if point.table == modbus.Coils {
		return armed{send: func() error { return written(s.SetCoil(point.address), modbusDoubt) }}, nil
	}
	return s.set(point, 1)
}

func (modbusSession) silent() error { return nil }

func (modbusSession) chore() func() error { return nil }

// modbusDoubt makes a doubt of any error that leaves the connection sound.
func modbusDoubt(err error) error {
	if _, answered := errors.AsType[modbus.Exception](err); answered {
		return doubt{err, device.BadPoint}
	}
	return err
}
