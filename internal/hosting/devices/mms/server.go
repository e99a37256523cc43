package mms

import (
	"errors"
	"io"
	"slices"
	"strings"
)

// Variable is a leaf of a server's logical device. Structures follow from the $ in names.
type Variable struct {
	Item string
	Type Type
	// Bits is an integer's width.
	Bits int64
	Read func() int64
	// Write is nil if the variable is read-only. It returns nil or an AccessError.
	Write func(int64) error
}

// Server serves one logical device.
type Server struct {
	Domain                  string
	Vendor, Model, Revision string
	// Variables are in the order of their structures' members.
	Variables []Variable
}

// Serve answers one client until it leaves.
func (s *Server) Serve(stream io.ReadWriter) error {
	link, err := acceptAssociation(stream)
	for err == nil {
		var pdu element
		if pdu, err = link.receivePDU(); err == nil {
			err = link.sendPDU(s.answer(pdu))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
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
		response = nest(0xa2, text(0x80, s.Vendor), text(0x81, s.Model), text(0x82, s.Revision))
	case is(request, serviceNameList):
		response = s.nameList(request)
	case is(request, serviceAttributes):
		response = s.attributes(request)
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
	i := slices.IndexFunc(s.Variables, func(v Variable) bool { return name == Name{s.Domain, v.Item} })
	if i < 0 {
		return nil
	}
	return &s.Variables[i]
}

// fold builds the value or the type of a leaf or a structure, or nil if there is no such name.
func (s *Server) fold(name Name, leaf func(*Variable) element, structure func(names []string, members []element) element) element {
	if v := s.leaf(name); v != nil {
		return leaf(v)
	}
	var names []string
	var members []element
	for _, v := range s.Variables {
		rest, inside := strings.CutPrefix(v.Item, name.Item+"$")
		member, _, _ := strings.Cut(rest, "$")
		if inside && name.Domain == s.Domain && !slices.Contains(names, member) {
			names = append(names, member)
			members = append(members, s.fold(Name{s.Domain, name.Item + "$" + member}, leaf, structure))
		}
	}
	if names == nil {
		return nil
	}
	return structure(names, members)
}

func (s *Server) read(request element) element {
	results := nest(0xa1)
	for _, variable := range children(find(request, 0xa1, 0xa0)) {
		result := s.fold(decodeName(find(variable, 0xa0)),
			func(v *Variable) element { return Value{v.Type, v.Read()}.encode() },
			func(_ []string, members []element) element { return nest(0xa2, members...) })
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
		err := s.writeOne(decodeName(find(variable, 0xa0)), child(child(request, 1), i))
		if refusal, ok := errors.AsType[AccessError](err); ok {
			result = integer(failure, int64(refusal))
		}
		results.AppendChild(result)
	}
	return results
}

func (s *Server) writeOne(name Name, data element) error {
	v := s.leaf(name)
	switch value, err := decodeValue(data); {
	case v == nil:
		return NonExistent
	case v.Write == nil:
		return AccessDenied
	case err != nil || value.Type != v.Type:
		return TypeInconsistent
	default:
		return v.Write(value.N)
	}
}

func (s *Server) attributes(request element) element {
	description := s.fold(decodeName(find(request, 0xa0)),
		func(v *Variable) element {
			if v.Bits == 0 {
				return octets(byte(v.Type))
			}
			return integer(byte(v.Type), v.Bits)
		},
		func(names []string, members []element) element {
			list := nest(0xa1)
			for i, name := range names {
				list.AppendChild(nest(tagSequence, text(0x80, name), nest(0xa1, members[i])))
			}
			return nest(0xa2, list)
		})
	if description == nil {
		return nil
	}
	return nest(serviceAttributes, octets(0x80, 0), nest(0xa2, description)) // not deletable
}

func (s *Server) nameList(request element) element {
	const variables, domains = 0, 9
	var names []string
	switch class := number(find(request, 0xa0, 0x80)); {
	case class == domains:
		names = []string{s.Domain}
	case class == variables && string(content(find(request, 0xa1, 0x81))) == s.Domain:
		for _, v := range s.Variables {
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
