package record

import (
	"bufio"
	"bytes"
	"cmp"
	"hash/maphash"
	"io"
	"slices"
)

// check is what the signatures say of a part's first lines. A search decodes only a few lines, so it has the rest skimmed
// for their chain. Its Searcher keeps the result, and goes on from there once the file has grown.
type check struct {
	// upto is the end of those lines, and sum stands for their text.
	upto int64
	sum  uint64
	// open is the last passage, which starts at opened, and whose signatures reach to signedTo.
	open             *passage
	opened, signedTo int64
	closed           verdict
}

// verdict is on some passages.
type verdict struct {
	forged bool
	// heads are the headers of those that are signed, and signed has their lines.
	heads  []*line
	signed spanList
	// cut has the lines after each one's last signature. plain has the passages that name no signer.
	cut, plain spanList
}

type spanList []span

func (all spanList) have(offset int64) bool {
	return slices.ContainsFunc(all, func(s span) bool { return s.from <= offset && offset < s.to })
}

// sumSeed is secret, so that no edit can be made to keep a sum.
var sumSeed = maphash.MakeSeed()

// passageBytes is the size at which a passage is ended, so that no search need check a whole large file.
const passageBytes = 4 << 20

// check judges those parts of a file of that name which have some spans, but for whose the keys are. A nil Searcher keeps nothing.
//
// A file repeats its header and the state every 4 MB. A search for one instant checks the signatures of only the parts that it reads.
//
//reference:record Edits
func (s *Searcher) check(f *dayFile, name string, read []span) (all verdict) {
	for part := f.partFrom(0); part.from < f.size; part = f.partFrom(part.to) {
		if !slices.ContainsFunc(read, func(s span) bool { return s.from < part.to && part.from < s.to }) {
			continue
		}
		v := s.checkPart(f, name, part)
		all.forged, all.heads, all.signed = all.forged || v.forged, append(all.heads, v.heads...), append(all.signed, v.signed...)
		all.cut, all.plain = append(all.cut, v.cut...), append(all.plain, v.plain...)
	}
	return all
}

// partFrom is the whole passages from an offset on that first come to passageBytes.
func (f *dayFile) partFrom(offset int64) span {
	part := span{from: offset, to: f.size}
	for at := offset + passageBytes; ; {
		found := f.firstFrom(at, []byte(headerKey), 1)
		if len(found) == 0 {
			return part
		}
		if f.headerStartsAt(found[0].from) {
			part.to = found[0].from
			return part
		}
		at = found[0].to
	}
}

// headerStartsAt is not misled by a line that only looks like one, after which nothing would be checked.
func (f *dayFile) headerStartsAt(offset int64) bool {
	rest, starts := bytes.CutPrefix(f.bytes(offset-1, longestHeader), []byte("\n"))
	text, _, ends := bytes.Cut(rest, []byte("\n"))
	e, err := decodeLine(text)
	return starts && ends && err == nil && e.Header != nil
}

func (s *Searcher) checkPart(f *dayFile, name string, part span) verdict {
	s = cmp.Or(s, new(Searcher))
	if s.checks == nil {
		s.checks = map[place]*check{}
	}
	var sum maphash.Hash
	sum.SetSeed(sumSeed)
	at := place{f.Name(), part.from}
	c := s.checks[at]
	for from := part.from; c != nil && from < c.upto; from += chunkBytes {
		_, _ = sum.Write(f.bytes(from, min(chunkBytes, c.upto-from))) // it never fails
	}
	if c == nil || c.upto > part.to || c.sum != sum.Sum64() {
		sum.Reset()
		c = &check{upto: part.from}
	}
	lines, tick := bufio.NewReaderSize(io.NewSectionReader(f, c.upto, part.to-c.upto), probeBytes), nowAndThen(s.pause)
	for text, err := lines.ReadBytes('\n'); err != io.EOF; text, err = lines.ReadBytes('\n') {
		if f.err = cmp.Or(f.err, err); err != nil {
			break
		}
		tick()
		_, _ = sum.Write(text)
		c.add(text, f.zone, name)
	}
	c.sum, s.checks[at] = sum.Sum64(), c
	return c.verdict(part.to, f.zone, name)
}

func (c *check) add(text []byte, zone int, name string) {
	start := c.upto
	c.upto += int64(len(text))
	switch e, err := skim(text); {
	case err != nil: // torn, or else the next signature will not fit
	case e.Header != nil:
		c.closed = c.verdict(start, zone, name)
		c.open, c.opened, c.signedTo = &passage{head: lineOf(e, text)}, start, c.upto
		if e.Header.Signer == nil {
			c.signedTo = start
		} else if e.smuggles() {
			c.closed.forged = true
		}
	case c.open != nil && c.open.head.Header.Signer != nil:
		c.closed.forged = c.closed.forged || e.smuggles()
		c.open.add(lineOf(e, text), func(*line) {})
		if len(c.open.unsigned) == 0 {
			c.signedTo = c.upto
		}
	}
}

// verdict takes the open passage to end at an offset.
func (c *check) verdict(end int64, zone int, name string) verdict {
	v, rest := c.closed, span{from: c.signedTo, to: end}
	switch {
	case c.open == nil:
	case c.open.head.Header.Signer == nil:
		v.plain = append(slices.Clip(v.plain), rest)
	default:
		v.heads, v.cut = append(slices.Clip(v.heads), c.open.head), append(slices.Clip(v.cut), rest)
		v.signed = append(slices.Clip(v.signed), span{from: c.opened, to: end})
		v.forged = v.forged || c.open.signature != nil && !c.open.fits(zone, name)
	}
	return v
}

// smuggles reports whether a header or a mark, which the chain may leave out, says more than one of those can.
func (e *entry) smuggles() bool {
	states := e.Certified != nil || e.Recalled != nil || e.Confirmed != nil || e.Act != nil
	if e.Header != nil {
		return states || e.Heard != nil || e.Term != 0
	}
	return e.Heard != nil && states
}

// skim decodes as much of a line as the chain needs. That covers the whole text of any but a header or a mark.
func skim(text []byte) (*entry, error) {
	if isHeader(text) || bytes.Contains(text, []byte(`"heard":`)) {
		return decodeLine(text)
	}
	e := new(entry)
	if _, rest, found := bytes.Cut(text, []byte(`"confirmed":{"relay":`)); found {
		e.Confirmed = &confirmed{Relay: int((&scanner{rest: rest}).number(16))}
	}
	return e, nil
}
