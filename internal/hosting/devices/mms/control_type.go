package mms

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// controlType is how a control is operated, and what its requests are made of.
type controlType struct {
	model   ControlModel
	members []member
}

// member is one part of a control's request.
type member struct {
	name string
	as   Type
}

var numberMember = member{"ctlNum", Unsigned}

// usualMembers are taken for a control that the server will not describe.
var usualMembers = []member{{"ctlVal", Boolean}, {"origin", structure}, numberMember, {"T", Time}, {"Test", Boolean}, {"Check", Bits}}

// memberValues has each member that a control which is turned on may have.
var memberValues = map[member]func(Operation) element{
	{"ctlVal", Boolean}: func(Operation) element { return integer(byte(Boolean), 1) },
	{"operTm", Time}:    func(Operation) element { return Value{Type: Time}.encode() }, // 0 is at once
	{"origin", structure}: func(Operation) element {
		const automaticBay = 4
		return nest(structure, integer(byte(Integer), automaticBay), text(byte(Octets), "epochrelay"))
	},
	numberMember:      func(o Operation) element { return integer(byte(Unsigned), o.number) },
	{"T", Time}:       func(o Operation) element { return Value{Type: Time, N: o.began.Unix()}.encode() },
	{"T", BinaryTime}: func(o Operation) element { return binaryTime(o.began) },
	{"Test", Boolean}: func(Operation) element { return integer(byte(Boolean), 0) },
	{"Check", Bits}:   func(o Operation) element { return text(byte(Bits), o.checks) },
}

// binaryTime has the milliseconds since midnight, and then the days since 1984.
func binaryTime(t time.Time) element {
	const day = 24 * time.Hour
	since := t.Sub(time.Date(1984, time.January, 1, 0, 0, 0, 0, time.UTC))
	milliseconds := binary.BigEndian.AppendUint32(nil, uint32((since % day).Milliseconds()))
	return octets(byte(BinaryTime), binary.BigEndian.AppendUint16(milliseconds, uint16(since/day))...)
}

// typeOf asks once in each association.
//
// The gateway reads the type of an MMS control before it first operates it. It may have `operTm`, which is sent as 0 for "at once".
// It may lack `ctlNum`, and have the first edition's `T`. Its `ctlVal` must be a Boolean.
//
//reference:devices Writes
func (c *Client) typeOf(control Name) (t controlType, err error) {
	if t, known := c.types[control]; known {
		return t, nil
	}
	if t.model, err = c.modelOf(control); err != nil {
		return t, err
	}
	if t.members, err = c.membersOf(control); err != nil {
		return t, err
	}
	c.types[control] = t
	return t, nil
}

func (c *Client) modelOf(control Name) (ControlModel, error) {
	name := Name{control.Domain, strings.Replace(control.object().Item, "$CO$", "$CF$", 1)}.member("ctlModel")
	values, err := c.fetch(name)
	if err != nil {
		return 0, err
	}
	model := ControlModel(values[0].N)
	if model < Direct || model > SelectedEnhanced {
		return 0, fmt.Errorf("%w: %s is %d, so it cannot be operated", ErrUnusable, name, model)
	}
	return model, nil
}

func (c *Client) membersOf(control Name) (members []member, _ error) {
	response, err := c.call(serviceAttributes, nest(0xa0, control.encode()))
	if err != nil && !Answered(err) {
		return nil, err
	}
	described := children(find(response, 0xa2, structure, 0xa1))
	if len(described) == 0 {
		return usualMembers, nil
	}
	for _, part := range described {
		m := member{string(content(find(part, 0x80))), Type(tagOf(child(find(part, 0xa1), 0)))}
		if memberValues[m] == nil {
			return nil, fmt.Errorf("%w: %s has a member %q of type %#x, so it is no control that can be turned on", ErrUnusable, control, m.name, byte(m.as))
		}
		members = append(members, m)
	}
	return members, nil
}
