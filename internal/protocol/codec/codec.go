// Package codec lays values out as varints. A type lists its fields once, and that one list
// both writes and reads it, so the two cannot disagree.
//
// A stored value is read exactly as it was written. In a message, the whole and each element of a
// List or an Optional is a record with its length before it. So a field can be added at the end of
// any of them: an older reader skips it, and a newer one reads zero where it is missing.
package codec

import (
	"encoding/binary"
	"errors"
	"slices"
)

// ErrMalformed reports bytes that are not the value asked for.
var ErrMalformed = errors.New("malformed encoding")

// Value is anything that can list its fields.
type Value interface{ Fields(c *Codec) }

// Codec is one pass over a value's fields.
type Codec struct {
	buf          []byte
	reading, bad bool
	// open is set in a message.
	open bool
}

// Append appends the encoding of v.
func Append(dst []byte, v Value) []byte { return new(Scratch).Append(dst, v) }

// AppendMessage appends the encoding of v to which fields can be added.
func AppendMessage(dst []byte, v Value) []byte { return new(Scratch).AppendMessage(dst, v) }

// Decode fills v from the whole of b, and keeps no part of b.
func Decode(b []byte, v Value) error {
	return whole(new(Scratch).read(Codec{buf: b, reading: true}, v))
}

// DecodeMessage is Decode for what AppendMessage wrote.
func DecodeMessage(b []byte, v Value) error { return new(Scratch).DecodeMessage(b, v) }

// Scratch is room for one pass at a time. Whoever keeps one saves an allocation for each.
type Scratch struct {
	codec Codec
	value Value
}

// Append is the function of that name.
func (s *Scratch) Append(dst []byte, v Value) []byte {
	s.codec = Codec{buf: dst}
	v.Fields(&s.codec)
	return s.codec.buf
}

// AppendMessage is the function of that name.
func (s *Scratch) AppendMessage(dst []byte, v Value) []byte {
	s.codec, s.value = Codec{buf: dst, open: true}, v
	record(&s.codec, &s.value, fields)
	return s.codec.buf
}

// DecodeMessage is the function of that name.
func (s *Scratch) DecodeMessage(b []byte, v Value) error { return whole(s.DecodePrefix(b, v)) }

// DecodeRecord fills v from what Append wrote, to which fields can be added since b ends where it does.
func (s *Scratch) DecodeRecord(b []byte, v Value) error {
	s.codec = Codec{buf: b, reading: true, open: true}
	if v.Fields(&s.codec); s.codec.bad {
		return ErrMalformed
	}
	return nil
}

// DecodePrefix fills v from the message at the start of b, and returns the rest.
func (s *Scratch) DecodePrefix(b []byte, v Value) ([]byte, error) {
	return s.read(Codec{buf: b, reading: true, open: true}, v)
}

func (s *Scratch) read(start Codec, v Value) ([]byte, error) {
	s.codec, s.value = start, v
	c := &s.codec
	c.Require(len(c.buf) > 0)
	if record(c, &s.value, fields); c.bad {
		return nil, ErrMalformed
	}
	return c.buf, nil
}

func whole(rest []byte, err error) error {
	if len(rest) > 0 {
		return ErrMalformed
	}
	return err
}

func fields(c *Codec, v *Value) { (*v).Fields(c) }

// record lays out a value's fields, in a message with their length before them.
func record[T any](c *Codec, v *T, fields func(*Codec, *T)) {
	switch {
	case !c.open:
		fields(c, v)
	case c.reading:
		var size int
		Whole(c, &size)
		if c.Require(size <= len(c.buf)); c.bad {
			return
		}
		rest := c.buf[size:]
		c.buf = c.buf[:size]
		fields(c, v)
		c.buf = rest
	default:
		start := len(c.buf)
		fields(c, v)
		var size [binary.MaxVarintLen64]byte
		c.buf = slices.Insert(c.buf, start, size[:binary.PutUvarint(size[:], uint64(len(c.buf)-start))]...)
	}
}

// absent reports whether the writer of a message did not have the field that comes next.
func (c *Codec) absent() bool { return c.open && len(c.buf) == 0 }

// Reading reports whether the pass fills the value in.
func (c *Codec) Reading() bool { return c.reading }

// Require makes the decoding fail unless ok.
func (c *Codec) Require(ok bool) {
	if c.reading && !ok {
		c.buf, c.bad = nil, true
	}
}

// Whole is a field that is never negative.
func Whole[T ~int | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
		return
	}
	if *v = 0; c.absent() {
		return
	}
	u, n := binary.Uvarint(c.buf)
	c.buf, *v = c.buf[max(n, 0):], T(u)
	c.Require(n > 0 && *v >= 0 && uint64(*v) == u)
}

// Signed is a small field of either sign.
func Signed(c *Codec, v *int16) {
	u := uint32(uint16(*v))
	Whole(c, &u)
	c.Require(u < 1<<16)
	if c.reading {
		*v = int16(u)
	}
}

// Flags packs up to 32 flags into one field.
func Flags(c *Codec, flags ...*bool) {
	var bits uint32
	for i, f := range flags {
		if *f {
			bits |= 1 << i
		}
	}
	Whole(c, &bits)
	if c.reading {
		for i, f := range flags {
			*f = bits>>i&1 == 1
		}
	}
}

// Fixed is a field of known length.
func Fixed(c *Codec, v []byte) {
	if !c.reading {
		c.buf = append(c.buf, v...)
		return
	}
	clear(v)
	c.Require(len(c.buf) >= len(v) || c.absent())
	c.buf = c.buf[copy(v, c.buf):]
}

// length reads or writes a list's length. Every element takes a byte or more, which bounds
// what a short input can make a reader allocate.
func length[T any](c *Codec, v *[]T) {
	n := len(*v)
	Whole(c, &n)
	c.Require(n <= len(c.buf))
	if c.reading {
		*v = nil
		if !c.bad {
			*v = slices.Grow(*v, n)[:n]
		}
	}
}

// Bytes is a field of any length.
func Bytes(c *Codec, v *[]byte) {
	length(c, v)
	Fixed(c, *v)
}

// Text is laid out as Bytes is.
func Text(c *Codec, v *string) {
	size := len(*v)
	Whole(c, &size)
	if !c.reading {
		c.buf = append(c.buf, *v...)
		return
	}
	c.Require(size <= len(c.buf))
	*v = ""
	if !c.bad {
		*v, c.buf = string(c.buf[:size]), c.buf[size:]
	}
}

// List is a list of records.
func List[T any](c *Codec, v *[]T, element func(*Codec, *T)) {
	length(c, v)
	for i := range *v {
		record(c, &(*v)[i], element)
	}
}

// Plain is a list of elements that will never gain a field, and so need no lengths.
func Plain[T any](c *Codec, v *[]T, element func(*Codec, *T)) {
	length(c, v)
	for i := range *v {
		element(c, &(*v)[i])
	}
}

// Optional is a field that may be nil.
func Optional[T any](c *Codec, v **T, fields func(*Codec, *T)) {
	present := *v != nil
	Flags(c, &present)
	if c.reading {
		if *v = nil; present {
			*v = new(T)
		}
	}
	if present {
		record(c, *v, fields)
	}
}
