package mms

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"
	"time"
)

// Variable is a leaf of a server's logical device. Structures follow from the $ in names.
type Variable struct {
	// Domain is given only if it is not the server's.
	Domain, Item string
	Type         Type
	// Size is an integer's width in bits, or the greatest length of Text, Octets or Bits.
	Size int64
	// Read gives a number, and Data anything else. With neither, it is always Fixed.
	Read  func() int64
	Data  func() string
	Fixed string
	// Write is nil if the variable is read-only. It returns nil or an AccessError.
	Write func(Value) error
}

func (v *Variable) value() Value {
	if v.Data != nil {
		return Value{Type: v.Type, Data: v.Data()}
	}
	if v.Read == nil {
		return Value{Type: v.Type, Data: v.Fixed}
	}
	return Value{Type: v.Type, N: v.Read()}
}

// Server serves one logical device to one client.
type Server struct {
	Domain                    string
	Vendor, Product, Revision string
	// Password, unless it is empty, must be given by the client.
	Password string
	// Variables are in the order of their structures' members.
	Variables []Variable
	// Refresh is called before variables are read, so that they can show one moment.
	Refresh func()
	// Reported lists the items in the data set of ReportBlock, and Changes says when to look at them.
	Reported []string
	Changes  <-chan struct{}

	// BufferTime holds each report back. Unasked sends them though no client has enabled them.
	BufferTime time.Duration
	Unasked    bool
	// ValuesOnly has no change of quality trigger one.
	ValuesOnly bool
	// Model is that of every control, and Arm is called as one is selected.
	Model ControlModel
	Arm   func()
	// Busy, if it is set, says whether to turn a read down.
	Busy func() bool

	reporter reporter
	// ended has the reports that follow the next answer.
	ended []element
}

// Serve answers the client until the connection fails or it leaves. The caller must then close it.
func (s *Server) Serve(stream io.ReadWriter) error {
	link, err := acceptAssociation(stream, s.Password)
	if err != nil {
		return err
	}
	s.addReportBlock()
	requests, lost, done := make(chan element), make(chan error, 1), make(chan struct{})
	defer close(done)
	go func() {
		for {
			pdu, err := link.receivePDU()
			if err != nil {
				lost <- err
				return
			}
			select {
			case requests <- pdu:
			case <-done:
				return
			}
		}
	}()
	var held <-chan time.Time
	for err == nil {
		select {
		case err = <-lost:
		case pdu := <-requests:
			err = link.sendPDU(s.answer(pdu))
		case <-s.Changes:
			if s.Refresh(); held == nil && s.BufferTime > 0 {
				held = time.After(s.BufferTime)
			}
		case <-held:
			held = nil
		}
		if held == nil {
			s.ended = append(s.ended, s.report())
		}
		for _, report := range s.ended {
			if report != nil && err == nil {
				err = link.sendPDU(report)
			}
		}
		s.ended = nil
	}
	return err
}

func (s *Server) answer(pdu element) element {
	const rejectedPDU, unknownPDU, rejectedRequest, unknownService = 0x85, 0, 0x81, 1
	if is(pdu, concludeRequest) {
		return octets(concludeResponse)
	}
	if !is(pdu, confirmedRequest) {
		return nest(reject, integer(rejectedPDU, unknownPDU))
	}
	id := number(find(pdu, tagInteger))
	var response element
	switch request := child(pdu, 1); {
	case is(request, serviceRead):
		response = s.read(request)
	case is(request, serviceWrite):
		response = s.write(request)
	case is(request, serviceIdentify):
		response = nest(0xa2, text(0x80, s.Vendor), text(0x81, s.Product), text(0x82, s.Revision))
	case is(request, serviceNameList):
		response = s.nameList(request)
	case is(request, serviceAttributes):
		response = s.attributes(request)
	case is(request, serviceListAttributes):
		response = s.dataSetMembers(request)
	default:
		return nest(reject, integer(0x80, id), integer(rejectedRequest, unknownService))
	}
	if response == nil {
		const accessClass, nonExistent = 0x87, 2
		return nest(confirmedError, integer(0x80, id), nest(0xa2, nest(0xa0, integer(accessClass, nonExistent))))
	}
	return nest(confirmedResponse, integer(tagInteger, id), response)
}

func (s *Server) leaf(name Name) *Variable {
	i := slices.IndexFunc(s.Variables, func(v Variable) bool { return name == Name{cmp.Or(v.Domain, s.Domain), v.Item} })
	if i < 0 {
		return nil
	}
	return &s.Variables[i]
}

// fold builds the value or the type of a leaf or a structure, or nil if there is no such name.
func (s *Server) fold(name Name, leaf func(*Variable) element, whole func(names []string, members []element) element) element {
	if v := s.leaf(name); v != nil {
		return leaf(v)
	}
	var names []string
	var members []element
	for _, v := range s.Variables {
		rest, inside := strings.CutPrefix(v.Item, name.Item+"$")
		member, _, _ := strings.Cut(rest, "$")
		if inside && name.Domain == cmp.Or(v.Domain, s.Domain) && !slices.Contains(names, member) {
			names = append(names, member)
			members = append(members, s.fold(name.member(member), leaf, whole))
		}
	}
	if names == nil {
		return nil
	}
	return whole(names, members)
}

func (s *Server) read(request element) element {
	s.Refresh()
	results, variables := nest(0xa1), find(request, 0xa1, 0xa0)
	if list := find(request, 0xa1, 0xa1); list != nil {
		if variables = find(s.dataSetMembers(list), 0xa1); variables == nil {
			return nil
		}
	}
	if s.Busy != nil && s.Busy() {
		return nil
	}
	for _, variable := range children(variables) {
		result := s.fold(decodeName(find(variable, 0xa0)),
			func(v *Variable) element { return v.value().encode() },
			func(_ []string, members []element) element { return nest(structure, members...) })
		if result == nil {
			result = integer(failure, int64(NonExistent))
		}
		results.AppendChild(result)
	}
	return nest(serviceRead, results)
}

func (s *Server) write(request element) element {
	results := nest(serviceWrite)
	for i, variable := range children(child(request, 0)) {
		result := octets(writeSuccess)
		name, data := decodeName(find(variable, 0xa0)), child(child(request, 1), i)
		err := s.writeOne(name, data)
		if refusal, ok := errors.AsType[AccessError](err); ok {
			result = integer(failure, int64(refusal))
		} else if name.IsControl() && s.Model >= DirectEnhanced && child(data, numberAt) != nil {
			s.ended = append(s.ended, termination(name, data, err != nil))
		}
		results.AppendChild(result)
	}
	return results
}

func (s *Server) writeOne(name Name, data element) error {
	if strings.Contains(name.Item, "$CO$") && is(data, structure) {
		name.Item, data = name.Item+controlValue, child(data, 0)
	}
	v := s.leaf(name)
	switch value, err := decodeValue(data); {
	case v == nil:
		return NonExistent
	case v.Write == nil:
		return AccessDenied
	case err != nil || value.Type != v.Type:
		return TypeInconsistent
	default:
		return v.Write(value)
	}
}

func (s *Server) attributes(request element) element {
	description := s.fold(decodeName(find(request, 0xa0)),
		func(v *Variable) element {
			if v.Size == 0 {
				return octets(byte(v.Type))
			}
			return integer(byte(v.Type), v.Size)
		},
		func(names []string, members []element) element {
			list := nest(0xa1)
			for i, name := range names {
				list.AppendChild(nest(tagSequence, text(0x80, name), nest(0xa1, members[i])))
			}
			return nest(structure, list)
		})
	if description == nil {
		return nil
	}
	return nest(serviceAttributes, octets(0x80, 0), nest(0xa2, description)) // not deletable
}

func (s *Server) nameList(request element) element {
	const variables, lists, domains = 0, 2, 9
	var names []string
	switch class := number(find(request, 0xa0, 0x80)); {
	case class == domains:
		names = []string{s.Domain}
	case class == lists && string(content(find(request, 0xa1, 0x81))) == s.Domain:
		names = []string{dataSet}
	case class == variables && string(content(find(request, 0xa1, 0x81))) == s.Domain:
		for _, v := range s.Variables {
			if v.Domain != "" {
				continue
			}
			parts := strings.Split(v.Item, "$")
			for i := range parts {
				names = append(names, strings.Join(parts[:i+1], "$"))
			}
		}
	}
	slices.Sort(names)
	list, after := nest(0xa0), string(content(find(request, 0x82)))
	for _, name := range slices.Compact(names) {
		if name > after {
			list.AppendChild(text(tagVisible, name))
		}
	}
	return nest(serviceNameList, list, octets(0x81, 0)) // no more follow
}
