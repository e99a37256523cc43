package record

import (
	"encoding/json"
)

// keptBytes bounds the text of the lines that are kept decoded. It is more than a search reads in a storm.
const keptBytes = 8 << 20

// Decoder decodes no line twice. Decoding is nearly all of a search's cost,
// and searches that come together read the same lines, in each copy and on each tour.
type Decoder struct {
	// entries are shared, so nothing may change them.
	entries map[string]*Entry
	bytes   int
}

// DecodeLine reads a line's text.
func DecodeLine(line []byte) (*Entry, error) {
	if e := DecodeMark(line); e != nil {
		return e, nil
	}
	e := new(Entry)
	return e, json.Unmarshal(line, e)
}

// Decode reads a line. A nil decoder keeps nothing.
func (s *Decoder) Decode(line []byte) (*Entry, error) {
	if s != nil {
		if e := s.entries[string(line)]; e != nil {
			return e, nil
		}
	}
	e, err := DecodeLine(line)
	if err != nil || s == nil {
		return e, err
	}
	s.bytes += len(line)
	if s.entries == nil || s.bytes > keptBytes {
		s.entries, s.bytes = map[string]*Entry{}, len(line)
	}
	s.entries[string(line)] = e
	return e, nil
}
