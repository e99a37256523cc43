package record

import (
	"bytes"
	"strconv"
	"time"
)

// DecodeMark reads a mark exactly as this package writes one, and returns nil for any other line.
// The present day has thousands of them, and package json takes five times as long over each.
func DecodeMark(text []byte) *Entry {
	s, e := scanner{rest: text}, Entry{}
	s.expect(`{"at":`)
	e.At = s.time()
	s.expect(`,"term":`)
	e.Term = s.number(64)
	s.expect(`,"heard":{`)
	if s.failed {
		return nil
	}
	e.Heard = s.heard()
	if s.take(`,"signed":`) {
		s.quoted()
	}
	s.expect(`,"seal":`)
	e.Seal = string(s.quoted())
	if s.failed || string(s.rest) != "}\n" {
		return nil
	}
	return new(e)
}

type scanner struct {
	rest   []byte
	failed bool
}

func (s *scanner) heard() *Heard {
	h := new(Heard)
	if s.take(`"until":`) {
		h.Until = s.time()
		s.expect(",")
	}
	if s.take(`"only":`) {
		h.Only = new(int(s.number(16)))
		s.expect(",")
	}
	if s.take(`"except":[`) {
		for more := true; more; more = s.take(",") {
			h.Except = append(h.Except, int(s.number(16)))
		}
		s.expect("],")
	}
	s.expect(`"led":`)
	h.Led = new(s.time())
	s.expect("}")
	return h
}

func (s *scanner) take(text string) (found bool) {
	s.rest, found = bytes.CutPrefix(s.rest, []byte(text))
	return found
}

func (s *scanner) expect(text string) { s.failed = !s.take(text) || s.failed }

func (s *scanner) number(bits int) uint64 {
	end := 0
	for end < len(s.rest) && '0' <= s.rest[end] && s.rest[end] <= '9' {
		end++
	}
	n, err := strconv.ParseUint(string(s.rest[:end]), 10, bits)
	padded := end > 1 && s.rest[0] == '0'
	s.rest, s.failed = s.rest[end:], s.failed || err != nil || padded
	return n
}

func (s *scanner) quoted() (text []byte) {
	s.expect(`"`)
	text, s.rest, _ = bytes.Cut(s.rest, []byte(`"`))
	s.failed = s.failed || bytes.IndexByte(text, '\\') >= 0
	return text
}

func (s *scanner) time() (at time.Time) {
	s.failed = at.UnmarshalText(s.quoted()) != nil || s.failed
	return at
}

// Skim decodes as much of a line as the chain needs. That covers the whole text of any but a header or a mark.
func Skim(text []byte) (*Entry, error) {
	if isHeader(text) || bytes.Contains(text, []byte(`"heard":`)) {
		return DecodeLine(text)
	}
	e := new(Entry)
	if _, rest, found := bytes.Cut(text, []byte(`"confirmed":{"relay":`)); found {
		e.Confirmed = &Confirmed{Relay: int((&scanner{rest: rest}).number(16))}
	}
	return e, nil
}
