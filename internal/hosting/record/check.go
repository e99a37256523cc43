package record

import (
	"bufio"
	"bytes"
	"cmp"
	"hash/maphash"
	"io"
	"slices"
)

// check is what the signatures say of a file's first lines. A search decodes only a few lines, so it has the rest skimmed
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

// check judges a file of that name, but for whose the keys are. A nil Searcher keeps nothing.
//
// The first search of a day checks the signatures of its whole file. If that has 100 MB or more, the agent may answer too late,
// and count as unread. Ask again at once, or give a longer `wait`.
//
//reference:record Edits
func (s *Searcher) check(f *dayFile, name string) verdict {
	s = cmp.Or(s, new(Searcher))
	if s.checks == nil {
		s.checks = map[string]*check{}
	}
	var sum maphash.Hash
	sum.SetSeed(sumSeed)
	c := s.checks[f.Name()]
	for from := int64(0); c != nil && from < c.upto; from += chunkBytes {
		_, _ = sum.Write(f.bytes(from, min(chunkBytes, c.upto-from))) // it never fails
	}
	if c == nil || c.sum != sum.Sum64() {
		sum.Reset()
		c = new(check)
	}
	lines, tick := bufio.NewReaderSize(io.NewSectionReader(f, c.upto, f.size-c.upto), probeBytes), nowAndThen(s.pause)
	for text, err := lines.ReadBytes('\n'); err != io.EOF; text, err = lines.ReadBytes('\n') {
		if f.err = cmp.Or(f.err, err); err != nil {
			break
		}
		tick()
		_, _ = sum.Write(text)
		c.add(text, f.zone, name)
	}
	c.sum, s.checks[f.Name()] = sum.Sum64(), c
	return c.verdict(f.size, f.zone, name)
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
	states := e.Certified != nil || e.Recalled != nil || e.Confirmed != nil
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
