package mms

import (
	"errors"
	"strings"
)

// numberAt is the place of ctlNum in the requests of AddControl's controls.
const numberAt = 2

// ErrFailed is what a pulse returns to have the server accept the control and then report that it failed.
var ErrFailed = errors.New("the control failed")

// AddControl adds a control of the server's Model. Turning it on calls pulse, which returns nil, ErrFailed or an AccessError.
func (s *Server) AddControl(node, object string, pulse func() error) {
	in, selected := node+"$CO$"+object, false
	selects := s.Model == Selected || s.Model == SelectedEnhanced
	request := func(name string, write func(Value) error) {
		s.Variables = append(s.Variables, []Variable{
			{Item: name + controlValue, Type: Boolean, Write: write},
			{Item: name + "$origin$orCat", Type: Integer, Size: 8},
			{Item: name + "$origin$orIdent", Type: Octets, Size: -64},
			{Item: name + "$ctlNum", Type: Unsigned, Size: 8},
			{Item: name + "$T", Type: Time},
			{Item: name + "$Test", Type: Boolean},
		}...)
		if !strings.HasSuffix(name, "$Cancel") {
			s.Variables = append(s.Variables, Variable{Item: name + "$Check", Type: Bits, Size: -2, Fixed: noChecks})
		}
	}
	hold := func(Value) error {
		if selected {
			return TemporarilyUnavailable
		}
		selected = true
		s.Arm()
		return nil
	}
	if s.Model == Selected {
		s.Variables = append(s.Variables, Variable{Item: in + "$SBO", Type: Text, Size: -129, Data: func() string {
			if hold(Value{}) != nil {
				return ""
			}
			return s.Domain + "/" + in
		}})
	} else if selects {
		request(in+"$SBOw", hold)
	}
	request(in+controlSuffix, func(v Value) error {
		defer func() { selected = false }()
		if selects && !selected {
			return AccessDenied
		}
		if v.N == 0 {
			return nil
		}
		return pulse()
	})
	if selects {
		request(in+"$Cancel", func(Value) error {
			selected = false
			return nil
		})
	}
	s.Variables = append(s.Variables, Variable{Item: node + "$CF$" + object + "$ctlModel", Type: Integer, Size: 8, Read: func() int64 { return int64(s.Model) }})
}

// termination is the report of how a control ended.
func termination(control Name, request element, failed bool) element {
	variables, values := variableList(control), nest(0xa0, request)
	if failed {
		const unknown = 1
		variables = nest(0xa0, nest(tagSequence, nest(0xa0, text(0x80, lastError))), child(variables, 0))
		values = nest(0xa0, nest(structure,
			text(byte(Text), control.String()), integer(byte(Integer), unknown), child(request, 1), child(request, numberAt), integer(byte(Integer), 0)), request)
	}
	return nest(unconfirmed, nest(serviceReport, variables, values))
}
