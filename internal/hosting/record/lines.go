package record

import "encoding/json"

// keptBytes bounds the text of the lines that are kept decoded. It is more than a search reads in a storm.
const keptBytes = 8 << 20

// Searcher advances searches, and decodes no line twice. Decoding is nearly all of a search's cost,
// and searches that come together read the same lines, in each copy and on each tour.
// It belongs to one goroutine at a time.
type Searcher struct {
	// Told are the deployment's keys, if the caller has them. The record's own list counts otherwise.
	Told *Keys
	// endings are those of all the folders, since a forger may have edited one.
	endings []Ending
	// Pause, if set, is called now and then in a long file.
	Pause func()

	// checks are by the file's path, and where each begins.
	checks map[place]*check
	// entries are shared, so nothing may change them.
	entries map[string]*entry
	bytes   int
}

func (s *Searcher) pause() {
	if s.Pause != nil {
		s.Pause()
	}
}

func decodeLine(line []byte) (*entry, error) {
	if e := decodeMark(line); e != nil {
		return e, nil
	}
	e := new(entry)
	return e, json.Unmarshal(line, e)
}

// decode reads a line. A nil Searcher keeps nothing.
func (s *Searcher) decode(line []byte) (*entry, error) {
	if s != nil {
		if e := s.entries[string(line)]; e != nil {
			return e, nil
		}
	}
	e, err := decodeLine(line)
	if err != nil || s == nil {
		return e, err
	}
	if s.bytes += len(line); s.entries == nil || s.bytes > keptBytes {
		s.entries, s.bytes = map[string]*entry{}, len(line)
	}
	s.entries[string(line)] = e
	return e, nil
}
