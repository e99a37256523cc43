package emulate

import (
	"errors"
	"io"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

const (
	logicalDevice = "EMULATORPROT"
	activeItem    = "LLN0$SP$SGCB$ActSG"
	pickupItem    = "PTOC1$ST$Str$general"
	watchdogItem  = "GAPC1$SP$OpDlTmms$setVal"

	selectRegister   = 0
	watchdogRegister = 1
)

// Device is how a gateway reaches the relay at an address that serves the protocol.
func (r *Relay) Device(protocol gateway.Protocol, address string) gateway.Device {
	const in = logicalDevice + "/"
	d := gateway.Device{Select: "holding:0", Active: "input:0", Pickup: []string{"discrete:0"}, Watchdog: "holding:1"}
	if protocol == gateway.MMS {
		d = gateway.Device{Select: in + activeItem, Pickup: []string{in + pickupItem}, Watchdog: in + watchdogItem}
	}
	if d.Protocol, d.Address = protocol, address; !r.spec.Watchdog {
		d.Watchdog = ""
	}
	return d
}

// ServeMMS answers one IEC 61850 client.
func (r *Relay) ServeMMS(stream io.ReadWriter) error {
	zero := func() int64 { return 0 }
	writer := func(write func(int64) error) func(int64) error {
		return func(value int64) error {
			switch err := write(value); {
			case errors.Is(err, errRange):
				return mms.ValueInvalid
			case err != nil:
				return mms.AccessDenied
			}
			return nil
		}
	}
	server := mms.Server{Domain: logicalDevice, Vendor: "epochrelay", Model: "relay emulator", Revision: "1", Variables: []mms.Variable{
		{Item: "LLN0$SP$SGCB$NumOfSG", Type: mms.Unsigned, Bits: 8, Read: func() int64 { return int64(r.spec.Groups) }},
		{Item: activeItem, Type: mms.Unsigned, Bits: 8, Read: func() int64 { return int64(r.Group()) }, Write: writer(r.write)},
		{Item: "LLN0$SP$SGCB$EditSG", Type: mms.Unsigned, Bits: 8, Read: zero},
		{Item: "LLN0$SP$SGCB$CnfEdit", Type: mms.Boolean, Read: zero},
		{Item: "LLN0$SP$SGCB$LActTm", Type: mms.Time, Read: func() int64 { return r.display().changedAt.Unix() }},
		{Item: pickupItem, Type: mms.Boolean, Read: func() int64 { return int64(bit(r.spec.Elements.PickedUp())) }},
	}}
	if r.spec.Watchdog {
		server.Variables = append(server.Variables, mms.Variable{
			Item: watchdogItem, Type: mms.Integer, Bits: 32, Read: func() int64 { return r.display().countdownMS }, Write: writer(r.arm),
		})
	}
	return server.Serve(stream)
}

// ServeModbus answers one Modbus TCP client. As on some real relays, the register that
// selects a group reads back the last value written, and not the group in force.
func (r *Relay) ServeModbus(stream io.ReadWriter) error { return serveModbus(stream, r) }

func (r *Relay) readRegisters(function byte, address, count int) ([]uint16, exception) {
	d := r.display()
	switch {
	case function == readDiscrete:
		return span([]uint16{bit(r.spec.Elements.PickedUp())}, address, count)
	case function == readInput:
		return span([]uint16{uint16(d.active), uint16(r.spec.Groups)}, address, count)
	case r.spec.Watchdog:
		return span([]uint16{uint16(d.selected), uint16(d.countdownMS)}, address, count)
	}
	return span([]uint16{uint16(d.selected)}, address, count)
}

func (r *Relay) writeRegisters(address int, values []uint16) exception {
	write := r.write
	if address == watchdogRegister && r.spec.Watchdog {
		write = r.arm
	} else if address != selectRegister {
		return illegalAddress
	}
	if len(values) != 1 {
		return illegalAddress
	}
	switch err := write(int64(values[0])); {
	case errors.Is(err, errRange):
		return illegalValue
	case err != nil:
		return deviceBusy
	}
	return 0
}
