package emulate

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

// translate gives a failure in a protocol's terms, and otherwise its zero.
func translate[T any](err error, outOfRange, blocked, hedged T) (none T) {
	switch {
	case errors.Is(err, errRange):
		return outOfRange
	case errors.Is(err, errHedged):
		return hedged
	case err != nil:
		return blocked
	}
	return none
}

// DNP3: `select` is `analog-output:0`, and `active` is `counter:0` or `analog:0`. `stamp` is `analog:2`, `pickup` is `binary:0`,
// `local` is `binary:1`, `pulse` is `binary-output:0`, and `was_leased` is `binary:34`. Group N is selected by `binary-output:N`,
// and shown by binary N+1. For `alive`, `analog-output:1` counts. `tag` is `binary:35`.
//
//reference:emulators Points of the relay
func dnp3Profile() gateway.Device {
	return gateway.Device{
		Select: "analog-output:0", Active: "counter:0", Stamp: "analog:2", Pickup: []string{"binary:0"}, Local: "binary:1", Pulse: "binary-output:0",
		WasLeased: "binary:34", Direct: true,
	}
}

func (c *client) serveDNP3() error {
	status := func(err error) dnp3.Status {
		return translate(err, dnp3.OutOfRange, dnp3.Inhibited, dnp3.DownstreamFail)
	}
	outstation := dnp3.Outstation{
		Changes: c.changes, Restarted: &c.front.restarted, Condition: c.condition, Selected: c.arm,
		Read: func() dnp3.Values {
			c.refresh()
			group := int64(c.shown.Group)
			return dnp3.Values{
				dnp3.Binary: c.inputs(), dnp3.Counter: {group}, dnp3.Analog: {group, c.noise, int64(c.shown.Stamp)},
				dnp3.BinaryOutput: make([]int64, 1+c.groups), dnp3.AnalogOutput: {c.written, c.scans % 1000},
			}
		},
		Operate: func(point dnp3.Point, value int64) dnp3.Status {
			if point.Kind == dnp3.AnalogOutput {
				return status(c.choose(value))
			}
			return status(c.pulse(int64(point.Index)))
		},
	}
	if c.manners().outstation == "repeats-answers" {
		outstation.Last = &c.front.lastAnswer
	}
	return outstation.Serve(c)
}

func (c *client) condition() dnp3.Condition {
	m, pickup := c.manners(), dnp3.Point{Kind: dnp3.Binary, Index: pickupBit}
	if c.busy() {
		m.quality = "invalid"
	}
	return dnp3.Condition{
		Trouble: m.service == "off", Corrupt: m.service == "blocked", RefusesSelect: m.controls == "direct",
		KeepsRestart: m.outstation == "keeps-restart", Unflagged: m.outstation == "unflagged", NeverFlagged: m.outstation == "never-flagged",
		RefusesFlags: m.outstation == "refuses-flags", DefersReads: m.outstation == "defers-reads", HoldsEvents: m.holdEvents,
		Flags: map[string]map[dnp3.Point]dnp3.Flags{
			"invalid": {pickup: dnp3.Offline}, "old": {pickup: dnp3.Lost}, "substituted": {pickup: dnp3.Forced}, "chattering": {pickup: dnp3.Chattering},
			"lost": {{Kind: dnp3.Counter}: dnp3.Lost, {Kind: dnp3.Analog}: dnp3.Lost, {Kind: dnp3.Binary, Index: firstGroupBit}: dnp3.Lost},
		}[m.quality],
	}
}

const (
	logicalDevice = "EMULATORPROT"
	// otherDevice has the start signal too, and may have setting groups of its own that never change.
	otherDevice = "EMULATOROTHER"
	selectItem  = "LLN0$SP$SGCB$ActSG"
	activeItem  = "GGIO1$ST$IntIn1$stVal"
	stampItem   = "GGIO1$ST$IntIn2$stVal"
	aliveItem   = "GGIO1$ST$IntIn3$stVal"
	noiseItem   = "GGIO1$ST$Alm1$stVal"
	pickupItem  = "PTOC1$ST$Str$general"
	latchItem   = "GGIO1$ST$Alm2$stVal"
	localItem   = "LLN0$ST$Loc$stVal"
)

// MMS, in `EMULATORPROT/`: `select` is `LLN0$SP$SGCB$ActSG`, `active` is `GGIO1$ST$IntIn1$stVal`, and `stamp` is
// `GGIO1$ST$IntIn2$stVal`. `pickup` is `PTOC1$ST$Str$general`, `local` is `LLN0$ST$Loc$stVal`, `was_leased` is
// `GGIO1$ST$Alm2$stVal`, and `report` is `LLN0$RP$Status01`. For `alive`, `GGIO1$ST$IntIn3$stVal` counts, and is in no report.
//
//reference:emulators Points of the relay
func mmsProfile() gateway.Device {
	const in = logicalDevice + "/"
	return gateway.Device{
		Select: in + selectItem, Active: in + activeItem, Stamp: in + stampItem, Pickup: []string{in + pickupItem}, Local: in + localItem,
		Pulse: in + "GAPC1$CO$SPCSO1$Oper", Report: in + mms.ReportBlock,
		WasLeased: in + latchItem, Arm: in + "GAPC1$CO$SPCSO2$Oper", Direct: true,
	}
}

func qualityOf(item string) string { return item[:strings.LastIndex(item, "$")] + "$q" }

// mmsQuality gives the q of a point.
func (c *client) mmsQuality(item string) string {
	bits := map[[2]string]uint16{
		{pickupItem, "invalid"}: 0x4000, {pickupItem, "old"}: 0xc100, {pickupItem, "substituted"}: 0x0020, {pickupItem, "chattering"}: 0xc400,
		{activeItem, "lost"}: 0x4200, {"GGIO1$ST$Ind1$stVal", "lost"}: 0x4200,
	}[[2]string{item, c.manners().quality}]
	const unused = 3
	return string([]byte{unused, byte(bits >> 8), byte(bits)})
}

// MMS controls: `pulse` is `GAPC1$CO$SPCSO1$Oper`, and `arm` is `GAPC1$CO$SPCSO2$Oper`. Group N is selected by
// `GGIO1$CO$SPCSON$Oper`, and shown by `GGIO1$ST$IndN$stVal`.
//
//reference:emulators Points of the relay
func (c *client) serveMMS() error {
	m := c.manners()
	server := mms.Server{
		Domain: logicalDevice, Vendor: "epochrelay", Product: "relay emulator", Revision: "3",
		Password: c.front.password, Refresh: c.refresh, Changes: c.changes, Busy: c.busy,
		Model: controlModels[m.controls], Arm: c.arm, Unasked: m.reports == "unasked",
		Variables: []mms.Variable{
			{Item: "LLN0$SP$SGCB$NumOfSG", Type: mms.Unsigned, Size: 8, Read: func() int64 { return int64(c.groups) }},
			{
				Item: selectItem, Type: mms.Unsigned, Size: 8, Read: func() int64 { return int64(c.announced) },
				Write: func(v mms.Value) error {
					return translate[error](c.choose(v.N), mms.ValueInvalid, mms.AccessDenied, mms.HardwareFault)
				},
			},
			{Item: "LLN0$SP$SGCB$EditSG", Type: mms.Unsigned, Size: 8},
			{Item: "LLN0$SP$SGCB$CnfEdit", Type: mms.Boolean},
			{Item: "LLN0$SP$SGCB$LActTm", Type: mms.Time},
		},
	}
	hedged := error(mms.HardwareFault)
	if server.Model >= mms.DirectEnhanced {
		hedged = mms.ErrFailed
	}
	control := func(node string, number int, output int64) {
		server.AddControl(node, fmt.Sprint("SPCSO", number), func() error {
			return translate(c.pulse(output), error(mms.ValueInvalid), error(mms.AccessDenied), hedged)
		})
	}
	control("GAPC1", 1, 0)
	control("GAPC1", 2, armOutput)
	for group := 1; group <= c.groups; group++ {
		control("GGIO1", group, int64(group))
	}
	c.addStatus(&server)
	switch m.reports {
	case "late":
		server.BufferTime = time.Second
	case "no-trigger":
		server.ValuesOnly = true
	case "actsg":
		server.Reported = []string{pickupItem, localItem, selectItem}
	}
	return server.Serve(c)
}

// addStatus adds the points that the data set has, each with its q, and each logical node's Beh.
func (c *client) addStatus(server *mms.Server) {
	status := func(domain, item string, as mms.Type, read func() int64) {
		v := mms.Variable{Domain: domain, Item: item, Type: as, Read: read}
		if as == mms.Integer {
			v.Size = 32
		}
		server.Variables = append(server.Variables, v, mms.Variable{Domain: domain, Item: qualityOf(item), Type: mms.Bits, Size: -13, Data: func() string { return c.mmsQuality(item) }})
	}
	server.Reported = []string{pickupBit: pickupItem, localBit: localItem}
	for group := 1; group <= c.groups; group++ {
		server.Reported = append(server.Reported, fmt.Sprintf("GGIO1$ST$Ind%d$stVal", group))
	}
	for i, item := range server.Reported {
		status("", item, mms.Boolean, func() int64 { return c.inputs()[i] })
	}
	server.Reported = append(server.Reported, activeItem, noiseItem)
	for _, item := range server.Reported {
		if c.manners().reports != "no-quality" {
			server.Reported = append(server.Reported, qualityOf(item))
		}
	}
	status("", activeItem, mms.Integer, func() int64 { return int64(c.shown.Group) })
	status("", stampItem, mms.Integer, func() int64 { return int64(c.shown.Stamp) })
	status("", latchItem, mms.Boolean, func() int64 { return c.inputs()[latchBit] })
	status("", aliveItem, mms.Integer, func() int64 { return c.scans % 1000 })
	status("", noiseItem, mms.Boolean, func() int64 { return c.noise })
	behaviour := func() int64 {
		return map[string]int64{"": mms.BehaviourOn, "blocked": 2, "off": 5}[c.manners().service]
	}
	for _, node := range []string{"LLN0", "PTOC1", "GAPC1", "GGIO1"} {
		status("", node+"$ST$Beh$stVal", mms.Integer, behaviour)
	}
	status(otherDevice, pickupItem, mms.Boolean, func() int64 { return c.inputs()[pickupBit] })
	status(otherDevice, "PTOC1$ST$Beh$stVal", mms.Integer, behaviour)
	if c.manners().blocks == "apart" {
		status(otherDevice, "LLN0$ST$Beh$stVal", mms.Integer, behaviour)
		server.Variables = append(server.Variables, mms.Variable{Domain: otherDevice, Item: selectItem, Type: mms.Unsigned, Size: 8, Read: func() int64 { return int64(c.groups) }})
	}
}

// Modbus: `select` is `holding:0`, `active` is `input:0`, and `stamp` is `input:1`. `pickup` is `discrete:0`, `local` is
// `discrete:1`, `was_leased` is `discrete:34`, `pulse` is `coil:0`, and `arm` is `coil:100`. For `alive`, `input:2` counts and
// `input:4` alternates. `healthy` is `input:3`, and `tag` is `discrete:35`.
// Group N is selected by `coil:N`, and shown by discrete N+1.
//
//reference:emulators Points of the relay
func modbusProfile() gateway.Device {
	return gateway.Device{
		Select: "holding:0", Active: "input:0", Stamp: "input:1", Alive: "input:2", Pickup: []string{"discrete:0"}, Local: "discrete:1", Pulse: "coil:0",
		WasLeased: "discrete:34", Arm: "coil:100", Direct: true,
	}
}

func (c *client) serveModbus() error { return serveModbus(c, c, func(byte) bool { return true }) }

func (c *client) readRegisters(function byte, address, count int) ([]uint16, exception) {
	if c.busy() {
		return nil, deviceBusy
	}
	c.refresh()
	var table []uint16
	m := c.manners()
	switch function {
	case readCoils:
		table = make([]uint16, 1+c.groups)
	case readDiscrete:
		for _, input := range c.inputs() {
			table = append(table, uint16(input))
		}
	case readInput:
		table = []uint16{uint16(c.shown.Group), uint16(c.shown.Stamp), uint16(c.scans), bit(m.service == ""), 1 + uint16(c.scanned.UnixMilli()/30%2)}
	default:
		table = []uint16{uint16(c.written)}
	}
	values, refusal := span(table, address, count)
	if m.converter != "behind" {
		c.late = nil
	} else if function == readInput && refusal == 0 {
		if values, c.late = c.late, values; len(values) != count {
			return nil, noResponse
		}
	}
	return values, refusal
}

func (c *client) writeRegisters(_ byte, address int, values []uint16) exception {
	if address != 0 || len(values) != 1 {
		return illegalAddress
	}
	return translate(c.choose(int64(values[0])), illegalValue, deviceBusy, deviceFailure)
}

func (c *client) writeCoil(address int, on bool) exception {
	if !on {
		return 0 // a coil resets itself
	}
	return translate(c.pulse(int64(address)), illegalAddress, deviceBusy, deviceFailure)
}
