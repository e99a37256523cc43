package emulate

import (
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

// translate gives a refusal in a protocol's terms, and otherwise its zero.
func translate[T any](err error, outOfRange, blocked T) (none T) {
	switch {
	case errors.Is(err, errRange):
		return outOfRange
	case err != nil:
		return blocked
	}
	return none
}

func dnp3Profile() gateway.Device {
	return gateway.Device{Select: "analog-output:0", Active: "counter:0", Pickup: []string{"binary:0"}, Local: "binary:1", Pulse: "binary-output:0"}
}

func (c *client) serveDNP3() error {
	outstation := dnp3.Outstation{
		Changes: c.changes, Restarted: &c.front.restarted,
		Read: func() dnp3.Values {
			c.refresh()
			group := []int64{int64(c.shown.Group)}
			return dnp3.Values{
				dnp3.Binary: c.inputs(), dnp3.Counter: group, dnp3.Analog: group,
				dnp3.BinaryOutput: make([]int64, 1+c.groups), dnp3.AnalogOutput: {c.written},
			}
		},
		Operate: func(point dnp3.Point, value int64) dnp3.Refusal {
			if point.Kind == dnp3.AnalogOutput {
				return translate(c.choose(value), dnp3.OutOfRange, dnp3.Inhibited)
			}
			return translate(c.pulse(int64(point.Index)), dnp3.OutOfRange, dnp3.Inhibited)
		},
	}
	return outstation.Serve(c)
}

const (
	logicalDevice = "EMULATORPROT"
	activeItem    = "LLN0$SP$SGCB$ActSG"
	pickupItem    = "PTOC1$ST$Str$general"
	localItem     = "LLN0$ST$Loc$stVal"
)

func mmsProfile() gateway.Device {
	const in = logicalDevice + "/"
	return gateway.Device{
		Select: in + activeItem, Pickup: []string{in + pickupItem}, Local: in + localItem,
		Pulse: in + "GAPC1$CO$SPCSO1$Oper", Report: in + mms.ReportBlock,
	}
}

func (c *client) serveMMS() error {
	refusal := func(err error) error { return translate[error](err, mms.ValueInvalid, mms.AccessDenied) }
	server := mms.Server{
		Domain: logicalDevice, Vendor: "epochrelay", Model: "relay emulator", Revision: "2",
		Password: c.front.password, Refresh: c.refresh, Changes: c.changes,
		Variables: append([]mms.Variable{
			{Item: "LLN0$SP$SGCB$NumOfSG", Type: mms.Unsigned, Size: 8, Read: func() int64 { return int64(c.groups) }},
			{
				Item: activeItem, Type: mms.Unsigned, Size: 8, Read: func() int64 { return int64(c.shown.Group) },
				Write: func(v mms.Value) error { return refusal(c.choose(v.N)) },
			},
			{Item: "LLN0$SP$SGCB$EditSG", Type: mms.Unsigned, Size: 8},
			{Item: "LLN0$SP$SGCB$CnfEdit", Type: mms.Boolean},
			{Item: "LLN0$SP$SGCB$LActTm", Type: mms.Time},
		}, mms.Control("GAPC1", "SPCSO1", func() error { return refusal(c.pulse(0)) })...),
	}
	server.Reported = []string{pickupBit: pickupItem, localBit: localItem}
	for group := 1; group <= c.groups; group++ {
		server.Reported = append(server.Reported, fmt.Sprintf("GGIO1$ST$Ind%d$stVal", group))
		server.Variables = append(server.Variables, mms.Control("GGIO1", fmt.Sprint("SPCSO", group), func() error { return refusal(c.choose(int64(group))) })...)
	}
	for i, item := range server.Reported {
		server.Variables = append(server.Variables, mms.Variable{Item: item, Type: mms.Boolean, Read: func() int64 { return c.inputs()[i] }})
	}
	return server.Serve(c)
}

func modbusProfile() gateway.Device {
	return gateway.Device{Select: "holding:0", Active: "input:0", Pickup: []string{"discrete:0"}, Local: "discrete:1", Pulse: "coil:0"}
}

func (c *client) serveModbus() error { return serveModbus(c, c, func(byte) bool { return true }) }

func (c *client) readRegisters(function byte, address, count int) ([]uint16, exception) {
	c.refresh()
	var table []uint16
	switch function {
	case readCoils:
		table = make([]uint16, 1+c.groups)
	case readDiscrete:
		for _, input := range c.inputs() {
			table = append(table, uint16(input))
		}
	case readInput:
		table = []uint16{uint16(c.shown.Group), uint16(c.groups)}
	default:
		table = []uint16{uint16(c.written)}
	}
	return span(table, address, count)
}

func (c *client) writeRegisters(_ byte, address int, values []uint16) exception {
	if address != 0 || len(values) != 1 {
		return illegalAddress
	}
	return translate(c.choose(int64(values[0])), illegalValue, deviceBusy)
}

func (c *client) writeCoil(address int, on bool) exception {
	if !on {
		return 0 // a coil resets itself
	}
	return translate(c.pulse(int64(address)), illegalAddress, deviceBusy)
}
