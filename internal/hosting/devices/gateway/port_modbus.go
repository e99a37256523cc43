package gateway

import (
	"errors"
	"fmt"
	"io"
	"log"
	"strconv"
	"strings"

	"github.com/simonvetter/modbus"
)

func dialModbus(d Device) (*modbus.ModbusClient, error) {
	client, err := modbus.NewClient(&modbus.ClientConfiguration{
		URL: "tcp://" + d.Address, Timeout: d.timeout(), Logger: log.New(io.Discard, "", 0),
	})
	if err != nil {
		return nil, err
	}
	if err := client.SetUnitId(d.Unit); err != nil {
		return nil, err
	}
	return client, client.Open()
}

// register is a Modbus point.
type register struct {
	table   string
	address uint16
	// mask picks one bit of a register, or all.
	mask uint16
}

func parseRegister(point string, written bool) (register, error) {
	table, place, _ := strings.Cut(point, ":")
	digits, bitDigits, oneBit := strings.Cut(place, ".")
	address, err := strconv.ParseUint(digits, 10, 16)
	r := register{table: table, address: uint16(address), mask: 0xffff}
	words := table == "holding" || table == "input"
	known := err == nil && (words || table == "coil" || table == "discrete")
	if oneBit {
		bit, err := strconv.ParseUint(bitDigits, 10, 4)
		r.mask, known = 1<<bit, known && words && err == nil
	}
	if !known {
		return r, fmt.Errorf("%q is not a Modbus point, such as holding:2300, input:7.3, coil:1 or discrete:0", point)
	}
	if written && (table != "holding" || oneBit) {
		return r, fmt.Errorf("%q is written, so it must be a whole holding register", point)
	}
	return r, nil
}

type modbusPort struct {
	*modbus.ModbusClient
	points[register]
}

func modbusDialer(d Device) (func() (relayPort, error), error) {
	registers, err := parsePoints(d, parseRegister)
	return func() (relayPort, error) {
		client, err := dialModbus(d)
		return modbusPort{client, registers}, err
	}, err
}

func (p modbusPort) value(r register) (value uint16, err error) {
	var set bool
	switch r.table {
	case "holding":
		value, err = p.ReadRegister(r.address, modbus.HOLDING_REGISTER)
	case "input":
		value, err = p.ReadRegister(r.address, modbus.INPUT_REGISTER)
	case "coil":
		set, err = p.ReadCoil(r.address)
	default:
		set, err = p.ReadDiscreteInput(r.address)
	}
	if err != nil {
		return 0, fmt.Errorf("reading %s:%d: %w", r.table, r.address, err)
	}
	if set {
		value = 1
	}
	return value & r.mask, nil
}

func (p modbusPort) read() (group int64, pickup bool, err error) {
	for i, r := range p.polled {
		value, err := p.value(r)
		if err != nil {
			return 0, false, err
		}
		if i == 0 {
			group = int64(value)
		} else if value != 0 {
			pickup = true
		}
	}
	return group, pickup, nil
}

func (p modbusPort) choose(group int64) error {
	err := p.WriteRegister(p.selector.address, uint16(group))
	if errors.Is(err, modbus.ErrAcknowledge) {
		return nil // accepted, and slow
	}
	for _, refusal := range [...]error{
		modbus.ErrIllegalFunction, modbus.ErrIllegalDataAddress, modbus.ErrIllegalDataValue, modbus.ErrServerDeviceBusy, modbus.ErrServerDeviceFailure,
	} {
		if errors.Is(err, refusal) {
			return fmt.Errorf("%w: %w", errRefused, err)
		}
	}
	return err
}

func (p modbusPort) arm(milliseconds int64) error {
	return p.WriteRegister(p.watchdog.address, uint16(milliseconds))
}
