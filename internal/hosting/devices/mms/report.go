package mms

import (
	"fmt"
	"slices"
	"strings"
)

const (
	// ReportBlock is the item of a Server's report control block. Each client has its own.
	ReportBlock = "LLN0$RP$Status01"
	dataSet     = "LLN0$Status"
	// reportName is the list that every report claims to be.
	reportName = "RPT"

	// onChange triggers a report on a change of value or quality, and onRequest also by a general interrogation. onValue is that less quality.
	onChange  = "\x02\x60"
	onRequest = "\x02\x64"
	onValue   = "\x02\x44"
	// withDataSet is the one optional field in our reports: the data set's name.
	withDataSet = "\x06\x08\x00"
)

// IsReportBlock reports whether the name is that of an unbuffered report control block.
func (n Name) IsReportBlock() bool {
	parts := strings.Split(n.Item, "$")
	return len(parts) == 3 && parts[1] == "RP"
}

// Subscribe enables a report control block, until the association ends, if it will tell at once of a change in each of the points.
func (c *Client) Subscribe(block Name, points []Name) error {
	on := Value{Type: Boolean, N: 1}
	// Devices may fix these themselves, so what counts is what they read afterwards.
	for _, wish := range [...]struct {
		attribute string
		value     Value
	}{{"Resv", on}, {"TrgOps", Value{Type: Bits, Data: onChange}}, {"BufTm", Value{Type: Unsigned}}} {
		if err := c.Write(block.member(wish.attribute), wish.value); err != nil && !Answered(err) {
			return err
		}
	}
	values, err := c.fetch(block.member("BufTm"), block.member("TrgOps"), block.member("DatSet"))
	if err != nil {
		return err
	}
	switch triggers := values[1].Data; {
	case values[0].N != 0:
		return fmt.Errorf("%w: %s holds reports back for %d ms", ErrUnusable, block, values[0].N)
	case len(triggers) < 2 || triggers[1]&onChange[1] != onChange[1]:
		return fmt.Errorf("%w: %s does not report changes of both value and quality", ErrUnusable, block)
	}
	if err := c.checkDataSet(values[2].Data, points); err != nil {
		return err
	}
	return c.Write(block.member("RptEna"), on)
}

func (c *Client) checkDataSet(reference string, points []Name) error {
	set, err := ParseName(reference)
	if err != nil {
		return fmt.Errorf("%w: its data set: %w", ErrUnusable, err)
	}
	response, err := c.call(serviceListAttributes, set.encode())
	if err != nil {
		return err
	}
	var members []Name
	for _, member := range children(find(response, 0xa1)) {
		members = append(members, decodeName(find(member, 0xa0)))
	}
	for _, point := range points {
		quality, isStatus := point.quality()
		if !isStatus {
			return fmt.Errorf("%w: %s is no status, so its changes need not be reported", ErrUnusable, point)
		}
		// A start signal that is substituted reports no pickup, so only its q tells of that.
		for _, needed := range [...]Name{point, quality} {
			if !slices.ContainsFunc(members, func(member Name) bool { return member.has(needed) }) {
				return fmt.Errorf("%w: the data set %s lacks %s", ErrUnusable, set, needed)
			}
		}
	}
	c.members.Store(&members)
	return nil
}

func isReport(pdu element) bool {
	return is(pdu, unconfirmed) && string(content(find(pdu, serviceReport, 0xa1, 0x80))) == reportName
}

// reporter is the state of a server's report control block.
type reporter struct {
	enabled, interrogated, reserved int64
	// last has the values that the client knows.
	last []Value
}

func (s *Server) addReportBlock() {
	r := &s.reporter
	flag := func(attribute string, value *int64) Variable {
		return Variable{Item: attribute, Type: Boolean, Read: func() int64 { return *value }, Write: func(v Value) error {
			*value = v.N
			return nil
		}}
	}
	// A client may ask for other options, and reads back those that it gets.
	ignore := func(Value) error { return nil }
	triggers := onRequest
	if s.ValuesOnly {
		triggers = onValue
	}
	for _, v := range []Variable{
		{Item: "RptID", Type: Text, Size: -129, Fixed: s.Domain + "/" + ReportBlock},
		flag("RptEna", &r.enabled),
		flag("Resv", &r.reserved),
		{Item: "DatSet", Type: Text, Size: -129, Fixed: s.Domain + "/" + dataSet},
		{Item: "ConfRev", Type: Unsigned, Size: 32, Read: func() int64 { return 1 }},
		{Item: "OptFlds", Type: Bits, Size: -10, Fixed: withDataSet, Write: ignore},
		{Item: "BufTm", Type: Unsigned, Size: 32, Read: s.BufferTime.Milliseconds},
		{Item: "SqNum", Type: Unsigned, Size: 8},
		{Item: "TrgOps", Type: Bits, Size: -6, Fixed: triggers, Write: ignore},
		{Item: "IntgPd", Type: Unsigned, Size: 32},
		flag("GI", &r.interrogated),
	} {
		v.Item = ReportBlock + "$" + v.Item
		s.Variables = append(s.Variables, v)
	}
}

// report returns a report of what has changed since the last call, or nil if none is due. As on other servers, ActSG triggers none.
func (s *Server) report() element {
	r := &s.reporter
	included := make([]byte, 1+(len(s.Reported)+7)/8)
	included[0] = byte(-len(s.Reported) & 7)
	values, changed := make([]Value, len(s.Reported)), []element(nil)
	for i, item := range s.Reported {
		values[i] = s.leaf(Name{s.Domain, item}).value()
		triggers := item != activeGroupItem && (!s.ValuesOnly || values[i].Type != Bits)
		if r.interrogated != 0 || r.last != nil && values[i] != r.last[i] && triggers {
			included[1+i/8] |= 0x80 >> (i % 8)
			changed = append(changed, values[i].encode())
		}
	}
	r.last, r.interrogated = values, 0
	if r.enabled == 0 && !s.Unasked || changed == nil {
		return nil
	}
	head := []element{
		text(byte(Text), s.Domain+"/"+ReportBlock), text(byte(Bits), withDataSet), text(byte(Text), s.Domain+"/"+dataSet), octets(byte(Bits), included...),
	}
	return nest(unconfirmed, nest(serviceReport, nest(0xa1, text(0x80, reportName)), nest(0xa0, slices.Concat(head, changed)...)))
}

// dataSetMembers describes the data set that a request names, or returns nil if there is none.
func (s *Server) dataSetMembers(request element) element {
	if decodeName(request) != (Name{s.Domain, dataSet}) {
		return nil
	}
	var names []Name
	for _, item := range s.Reported {
		names = append(names, Name{s.Domain, item})
	}
	return nest(serviceListAttributes, octets(0x80, 0), nest(0xa1, children(variableList(names...))...)) // not deletable
}
