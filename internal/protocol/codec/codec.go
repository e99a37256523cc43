// Package codec lays values out as varints. A type lists its fields once, and that one list
// both writes and reads it, so the two cannot disagree.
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
}

// Append appends the encoding of v.
func Append(dst []byte, v Value) []byte {
	c := Codec{buf: dst}
	v.Fields(&c)
	return c.buf
}

// Decode fills v from the whole of b, and keeps no part of b.
func Decode(b []byte, v Value) error {
	rest, err := DecodePrefix(b, v)
	if len(rest) > 0 {
		return ErrMalformed
	}
	return err
}

// DecodePrefix fills v from the start of b and returns the rest.
func DecodePrefix(b []byte, v Value) ([]byte, error) {
	c := Codec{buf: b, reading: true}
	v.Fields(&c)
	if c.bad {
		return nil, ErrMalformed
	}
	return c.buf, nil
}

// Require makes the decoding fail unless ok.
func (c *Codec) Require(ok bool) {
	if c.reading && !ok {
		c.buf, c.bad = nil, true
	}
}

// Whole is a field that is never negative.
func Whole[T ~int | ~int64 | ~uint8 | ~uint32 | ~uint64](c *Codec, v *T) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, uint64(*v))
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

// Flags packs up to eight flags into one field.
func Flags(c *Codec, flags ...*bool) {
	var bits uint8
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
	c.Require(len(c.buf) >= len(v))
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

// List is a list of fields.
func List[T any](c *Codec, v *[]T, element func(*Codec, *T)) {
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
		fields(c, *v)
	}
}
