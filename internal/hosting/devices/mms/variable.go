// Package mms speaks the part of IEC 61850-8-1 that selects a setting group: MMS reads and
// writes of named variables, controls and reports, over the ISO upper layers and TCP.
package mms

import (
	"encoding/binary"
	"fmt"
	"strings"

	ber "github.com/go-asn1-ber/asn1-ber"
)

// Name is a variable in a logical device, such as PROT/LLN0$SP$SGCB$ActSG.
type Name struct{ Domain, Item string }

// ParseName reads a name in the form DEVICE/NODE$FC$OBJECT$ATTRIBUTE.
func ParseName(s string) (Name, error) {
	domain, item, _ := strings.Cut(s, "/")
	if domain == "" || !strings.Contains(item, "$") {
		return Name{}, fmt.Errorf("%q is not an MMS name, such as PROT/LLN0$SP$SGCB$ActSG", s)
	}
	return Name{domain, item}, nil
}

func (n Name) String() string { return n.Domain + "/" + n.Item }

// member names a part of a structure.
func (n Name) member(name string) Name { return Name{n.Domain, n.Item + "$" + name} }

func (n Name) encode() element {
	return nest(0xa1, text(tagVisible, n.Domain), text(tagVisible, n.Item))
}

func decodeName(parent element) Name {
	parts := find(parent, 0xa1)
	return Name{string(content(child(parts, 0))), string(content(child(parts, 1)))}
}

// variableList names the variables of a read or a write.
func variableList(names ...Name) element {
	list := nest(0xa0)
	for _, name := range names {
		list.AppendChild(nest(tagSequence, nest(0xa0, name.encode())))
	}
	return list
}

// Type is a variable's type. Its value is the tag that MMS gives it.
type Type byte

// The types.
const (
	Boolean  Type = 0x83
	Integer  Type = 0x85
	Unsigned Type = 0x86
	Bits     Type = 0x84
	Octets   Type = 0x89
	Text     Type = 0x8a
	// Time is in whole seconds since 1970.
	Time Type = 0x91
	// BinaryTime is the first edition's time of a control.
	BinaryTime Type = 0x8c

	structure = 0xa2
)

// Value is a variable's value. A Boolean is 0 or 1.
type Value struct {
	Type Type
	N    int64
	// Data is the content of Text, Octets and Bits. That of Bits starts with a count of unused bits.
	Data string
}

func (v Value) encode() element {
	switch v.Type {
	case Time:
		return octets(byte(Time), binary.BigEndian.AppendUint64(nil, uint64(v.N)<<32)...)
	case Bits, Octets, Text:
		return text(byte(v.Type), v.Data)
	}
	return integer(byte(v.Type), v.N)
}

// failure tags an AccessError where a value or a write's success would be.
const failure = 0x80

func decodeValue(e element) (Value, error) {
	if is(e, failure) {
		return Value{}, AccessError(number(e))
	}
	n, err := ber.ParseInt64(content(e))
	switch {
	case is(e, byte(Bits)):
		return Value{Type: Bits, Data: string(content(e))}, nil
	case is(e, byte(Text)):
		return Value{Type: Text, Data: string(content(e))}, nil
	case err != nil || len(content(e)) == 0:
	case is(e, byte(Boolean)) && n != 0:
		return Value{Type: Boolean, N: 1}, nil
	case is(e, byte(Boolean)):
		return Value{Type: Boolean, N: 0}, nil
	case is(e, byte(Integer)):
		return Value{Type: Integer, N: n}, nil
	case is(e, byte(Unsigned)):
		return Value{Type: Unsigned, N: n}, nil
	}
	return Value{}, TypeInconsistent
}

// AccessError is a server's reason for not reading or writing a variable. The association stays usable.
type AccessError int64

// The refusals that setting groups meet.
const (
	HardwareFault          AccessError = 1
	TemporarilyUnavailable AccessError = 2
	AccessDenied           AccessError = 3
	TypeInconsistent       AccessError = 7
	NonExistent            AccessError = 10
	ValueInvalid           AccessError = 11
)

// DidNothing reports whether the error is one that comes before a server acts.
func (e AccessError) DidNothing() bool { return e >= TemporarilyUnavailable && e <= ValueInvalid }

func (e AccessError) Error() string {
	switch e {
	case HardwareFault:
		return "hardware-fault"
	case TemporarilyUnavailable:
		return "temporarily-unavailable"
	case AccessDenied:
		return "object-access-denied"
	case TypeInconsistent:
		return "type-inconsistent"
	case NonExistent:
		return "object-non-existent"
	case ValueInvalid:
		return "object-value-invalid"
	}
	return fmt.Sprintf("data access error %d", int64(e))
}

// MMS PDUs and services.
const (
	confirmedRequest  = 0xa0
	confirmedResponse = 0xa1
	confirmedError    = 0xa2
	unconfirmed       = 0xa3
	reject            = 0xa4
	concludeRequest   = 0x8b
	concludeResponse  = 0x8c

	serviceNameList   = 0xa1
	serviceIdentify   = 0x82
	serviceRead       = 0xa4
	serviceWrite      = 0xa5
	serviceAttributes = 0xa6

	serviceListAttributes = 0xac
	serviceReport         = 0xa0

	writeSuccess = 0x81
)
