package mms

import (
	"errors"
	"fmt"

	ber "github.com/go-asn1-ber/asn1-ber"
)

// element is one BER value. The helpers here name a tag by its identifier octet, as the
// standards' encodings and a packet capture show it.
type element = *ber.Packet

// Universal identifier octets.
const (
	tagInteger  = 0x02
	tagOID      = 0x06
	tagVisible  = 0x1a
	tagExternal = 0x28
	tagSequence = 0x30
	tagSet      = 0x31
)

var errMalformed = errors.New("malformed message")

func identifier(tag byte) ber.Identifier {
	return ber.Identifier{
		ClassType: ber.Class(tag) & ber.ClassBitmask,
		TagType:   ber.Type(tag) & ber.TypeBitmask,
		Tag:       ber.Tag(tag) & ber.TagBitmask,
	}
}

func octets(tag byte, content ...byte) element {
	id := identifier(tag)
	e := ber.Encode(id.ClassType, id.TagType, id.Tag, nil, "")
	e.Data.Write(content)
	return e
}

func text(tag byte, s string) element { return octets(tag, []byte(s)...) }

func integer(tag byte, n int64) element {
	id := identifier(tag)
	return ber.NewInteger(id.ClassType, id.TagType, id.Tag, n, "")
}

func nest(tag byte, children ...element) element {
	e := octets(tag)
	for _, child := range children {
		e.AppendChild(child)
	}
	return e
}

func decode(b []byte) (element, error) {
	e, err := ber.DecodePacketErr(b)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errMalformed, err)
	}
	return e, nil
}

// tagOf is the identifier octet of an element, or 0 if there is none.
func tagOf(e element) byte {
	if e == nil {
		return 0
	}
	return byte(e.ClassType) | byte(e.TagType) | byte(e.Tag)
}

func is(e element, tag byte) bool { return e != nil && e.Identifier == identifier(tag) }

// find follows the first child with each tag in turn, and returns nil if one is missing.
func find(e element, path ...byte) element {
	for _, tag := range path {
		parent := e
		e = nil
		for _, child := range children(parent) {
			if is(child, tag) {
				e = child
				break
			}
		}
	}
	return e
}

func children(e element) []element {
	if e == nil {
		return nil
	}
	return e.Children
}

// child returns e's child at an index, or nil.
func child(e element, index int) element {
	if all := children(e); index < len(all) {
		return all[index]
	}
	return nil
}

func content(e element) []byte {
	if e == nil {
		return nil
	}
	return e.Data.Bytes()
}

// number reads an integer's content, and gives -1, which no code or ID uses, if there is none.
func number(e element) int64 {
	n, err := ber.ParseInt64(content(e))
	if err != nil || len(content(e)) == 0 {
		return -1
	}
	return n
}
