package mms

import (
	"errors"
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

	// onChange triggers a report on a change of value or quality, and onRequest also by a general interrogation.
	onChange  = "\x02\x60"
	onRequest = "\x02\x64"
	// withDataSet is the one optional field in our reports: the data set's name.
	withDataSet = "\x06\x08\x00"
)

// IsReportBlock reports whether the name is that of an unbuffered report control block.
func (n Name) IsReportBlock() bool {
	parts := strings.Split(n.Item, "$")
	return len(parts) == 3 && parts[1] == "RP"
}

// Subscribe enables a report control block, until the association ends.
func (c *Client) Subscribe(block Name) error {
	set := func(attribute string, value Value) error {
		return c.Write(Name{block.Domain, block.Item + "$" + attribute}, value)
	}
	on := Value{Type: Boolean, N: 1}
	// Devices may fix these two themselves. One that is reserved by another client refuses the third as well.
	for _, err := range []error{set("Resv", on), set("TrgOps", Value{Type: Bits, Data: onChange})} {
		if _, refused := errors.AsType[AccessError](err); err != nil && !refused {
			return err
		}
	}
	if err := set("RptEna", on); err != nil {
		return fmt.Errorf("enabling reports: %w", err)
	}
	return nil
}

func isReport(pdu element) bool {
	return string(content(find(pdu, serviceReport, 0xa1, 0x80))) == reportName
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
	for _, v := range []Variable{
		{Item: "RptID", Type: Text, Size: -129, Fixed: s.Domain + "/" + ReportBlock},
		flag("RptEna", &r.enabled),
		flag("Resv", &r.reserved),
		{Item: "DatSet", Type: Text, Size: -129, Fixed: s.Domain + "/" + dataSet},
		{Item: "ConfRev", Type: Unsigned, Size: 32, Read: func() int64 { return 1 }},
		{Item: "OptFlds", Type: Bits, Size: -10, Fixed: withDataSet, Write: ignore},
		{Item: "BufTm", Type: Unsigned, Size: 32},
		{Item: "SqNum", Type: Unsigned, Size: 8},
		{Item: "TrgOps", Type: Bits, Size: -6, Fixed: onRequest, Write: ignore},
		{Item: "IntgPd", Type: Unsigned, Size: 32},
		flag("GI", &r.interrogated),
	} {
		v.Item = ReportBlock + "$" + v.Item
		s.Variables = append(s.Variables, v)
	}
}

// report returns a report of what has changed since the last call, or nil if none is due.
func (s *Server) report() element {
	r := &s.reporter
	included := make([]byte, 1+(len(s.Reported)+7)/8)
	included[0] = byte(-len(s.Reported) & 7)
	values, changed := make([]Value, len(s.Reported)), []element(nil)
	for i, item := range s.Reported {
		if values[i] = s.leaf(Name{s.Domain, item}).value(); r.interrogated != 0 || r.last != nil && values[i] != r.last[i] {
			included[1+i/8] |= 0x80 >> (i % 8)
			changed = append(changed, values[i].encode())
		}
	}
	r.last, r.interrogated = values, 0
	if r.enabled == 0 || changed == nil {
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
