package query

import (
	"bufio"
	"bytes"
	"cmp"
	"hash/maphash"
	"io"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// check is what the signatures say of a part's first lines. A search decodes only a few lines, so it has the rest skimmed
// for their chain. Its Searcher keeps the result, and goes on from there once the file has grown.
type check struct {
	// upto is the end of those lines, and sum stands for their text.
	upto int64
	sum  uint64
	// open is the last passage, which starts at opened, and whose signatures reach to signedTo.
	open             *record.Passage
	opened, signedTo int64
	closed           verdict
}

// verdict is on some passages.
type verdict struct {
	forged bool
	// heads are the headers of those that are signed, and signed has their lines.
	heads  []*record.Line
	signed spanList
	// cut has the lines after each one's last signature. plain has the passages that name no signer.
	cut, plain spanList
}

type spanList []record.Span

func (all spanList) have(offset int64) bool {
	return slices.ContainsFunc(all, func(s record.Span) bool { return s.From <= offset && offset < s.To })
}

// sumSeed is secret, so that no edit can be made to keep a sum.
var sumSeed = maphash.MakeSeed()

// check judges those parts of a file of that name which have some spans, but for whose the keys are. A nil Searcher keeps nothing.
//
// A file repeats its header and the state every 4 MB. A search for one instant checks the signatures of only the parts that it reads.
//
//reference:record Edits
func (s *Searcher) check(f *record.DayFile, name string, read []record.Span) (all verdict) {
	for part := partFrom(f, 0); part.From < f.Size; part = partFrom(f, part.To) {
		if !slices.ContainsFunc(read, func(s record.Span) bool { return s.From < part.To && part.From < s.To }) {
			continue
		}
		v := s.checkPart(f, name, part)
		all.forged, all.heads, all.signed = all.forged || v.forged, append(all.heads, v.heads...), append(all.signed, v.signed...)
		all.cut, all.plain = append(all.cut, v.cut...), append(all.plain, v.plain...)
	}
	return all
}

// partFrom is the whole passages from an offset on that first come to passageBytes.
func partFrom(f *record.DayFile, offset int64) record.Span {
	part := record.Span{From: offset, To: f.Size}
	for at := offset + record.PassageBytes; ; {
		found := f.FirstFrom(at, []byte(record.HeaderKey), 1)
		if len(found) == 0 {
			return part
		}
		if headerStartsAt(f, found[0].From) {
			part.To = found[0].From
			return part
		}
		at = found[0].To
	}
}

// headerStartsAt is not misled by a line that only looks like one, after which nothing would be checked.
func headerStartsAt(f *record.DayFile, offset int64) bool {
	rest, starts := bytes.CutPrefix(f.Bytes(offset-1, record.LongestHeader), []byte("\n"))
	text, _, ends := bytes.Cut(rest, []byte("\n"))
	e, err := record.DecodeLine(text)
	return starts && ends && err == nil && e.Header != nil
}

func (s *Searcher) checkPart(f *record.DayFile, name string, part record.Span) verdict {
	s = cmp.Or(s, new(Searcher))
	if s.checks == nil {
		s.checks = map[place]*check{}
	}
	var sum maphash.Hash
	sum.SetSeed(sumSeed)
	at := place{f.Name(), part.From}
	c := s.checks[at]
	for from := part.From; c != nil && from < c.upto; from += record.ChunkBytes {
		_, _ = sum.Write(f.Bytes(from, min(record.ChunkBytes, c.upto-from))) // it never fails
	}
	if c == nil || c.upto > part.To || c.sum != sum.Sum64() {
		sum.Reset()
		c = &check{upto: part.From}
	}
	lines, tick := bufio.NewReaderSize(io.NewSectionReader(f, c.upto, part.To-c.upto), record.ProbeBytes), record.NowAndThen(s.pause)
	for text, err := lines.ReadBytes('\n'); err != io.EOF; text, err = lines.ReadBytes('\n') {
		f.Err = cmp.Or(f.Err, err)
		if err != nil {
			break
		}
		tick()
		_, _ = sum.Write(text)
		c.add(text, f.Zone, name)
	}
	c.sum, s.checks[at] = sum.Sum64(), c
	return c.verdict(part.To, f.Zone, name)
}

func (c *check) add(text []byte, zone int, name string) {
	start := c.upto
	c.upto += int64(len(text))
	switch e, err := record.Skim(text); {
	case err != nil: // torn, or else the next signature will not fit
	case e.Header != nil:
		c.closed = c.verdict(start, zone, name)
		c.open, c.opened, c.signedTo = &record.Passage{Head: record.LineOf(e, text)}, start, c.upto
		if e.Header.Signer == nil {
			c.signedTo = start
		} else if smuggles(e) {
			c.closed.forged = true
		}
	case c.open != nil && c.open.Head.Header.Signer != nil:
		c.closed.forged = c.closed.forged || smuggles(e)
		c.open.Add(record.LineOf(e, text), func(*record.Line) {})
		if len(c.open.Unsigned) == 0 {
			c.signedTo = c.upto
		}
	}
}

// verdict takes the open passage to end at an offset.
func (c *check) verdict(end int64, zone int, name string) verdict {
	v, rest := c.closed, record.Span{From: c.signedTo, To: end}
	switch {
	case c.open == nil:
	case c.open.Head.Header.Signer == nil:
		v.plain = append(slices.Clip(v.plain), rest)
	default:
		v.heads, v.cut = append(slices.Clip(v.heads), c.open.Head), append(slices.Clip(v.cut), rest)
		v.signed = append(slices.Clip(v.signed), record.Span{From: c.opened, To: end})
		v.forged = v.forged || (c.open.Signature != nil && !c.open.Fits(zone, name))
	}
	return v
}

// smuggles reports whether a header or a mark, which the chain may leave out, says more than one of those can.
func smuggles(e *record.Entry) bool {
	states := e.Certified != nil || e.Recalled != nil || e.Confirmed != nil || e.Act != nil
	if e.Header != nil {
		return states || e.Heard != nil || e.Term != 0
	}
	return e.Heard != nil && states
}
