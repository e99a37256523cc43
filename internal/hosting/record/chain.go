package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Anyone can make a seal, so an agent also signs the last line of each write. The signature covers a chain of the lines since
// the last header, and so only the last one needs checking. The chain leaves out each mark that later ones have made needless.
// An old day can then lose those marks, which are nearly all of it, and its last signature still fits.

const signedKey = `,"signed":"`

// Line is an entry with its text, as far as its signature or its seal.
type Line struct {
	*Entry
	Body      []byte
	Signature *node.Signature
}

// cutField takes a text of a known length, and its key, off the end of an unfinished JSON object.
func cutField(object []byte, key string, length int) (rest, value []byte) {
	start := len(object) - len(key) - length - 1
	if start < 0 {
		return object, nil
	}
	value, keyed := bytes.CutPrefix(object[start:], []byte(key))
	if !keyed || bytes.IndexByte(value, '"') != length {
		return object, nil
	}
	return object[:start], value[:length]
}

// LineOf takes the signature and the seal off an entry's text.
func LineOf(e *Entry, text []byte) *Line {
	text = bytes.TrimSuffix(bytes.TrimSuffix(text, []byte("\n")), []byte("}"))
	text, _ = cutField(text, SealKey, sealDigits)
	text, signed := cutField(text, signedKey, base64.RawStdEncoding.EncodedLen(ed25519.SignatureSize))
	l := &Line{Entry: e, Body: bytes.Clone(text)}
	if signed != nil {
		l.Signature = new(node.Signature)
		_, _ = base64.RawStdEncoding.Decode(l.Signature[:], signed) // a malformed one fits nothing
	}
	return l
}

// Text is the line as it stands at an offset.
func (l *Line) Text(offset int64) []byte {
	object := slices.Clip(l.Body)
	if l.Signature != nil {
		object = append(base64.RawStdEncoding.AppendEncode(append(object, signedKey...), l.Signature[:]), '"')
	}
	return Sealed(append(object, '}'), offset)
}

// Chain follows the lines after a header.
type Chain struct {
	// sum is that of the lines before the present run of marks.
	sum node.Digest
	// run has those of its marks that are still needed: the first, the last, and each one in furthest or led.
	run []*Line
	// furthest has, for each relay that has given its word, the mark that extends it most.
	furthest []extension
	led      *Line
}

type extension struct {
	relay int
	mark  *Line
}

// Add takes in a line, and returns those that are now sure to stay in the chain.
func (c *Chain) Add(l *Line) (settled []*Line) {
	if l.Heard == nil || (len(c.run) > 0 && !l.SameEra(c.run[0].Entry)) {
		settled, c.run, c.led = c.run, nil, nil
		for i := range c.furthest {
			c.furthest[i].mark = nil
		}
	}
	if l.Heard != nil {
		c.mark(l)
	} else {
		settled = append(settled, l)
	}
	if word := l.Confirmed; word != nil && !slices.ContainsFunc(c.furthest, func(e extension) bool { return e.relay == word.Relay }) {
		c.furthest = append(c.furthest, extension{relay: word.Relay})
	}
	c.sum = linked(c.sum, settled)
	return settled
}

func (c *Chain) mark(l *Line) {
	for i, e := range c.furthest {
		if l.Heard.Covers(e.relay) && (e.mark == nil || !l.Heard.Until.Before(e.mark.Heard.Until)) {
			c.furthest[i].mark = l
		}
	}
	if c.led == nil || !l.Led().Before(c.led.Led()) {
		c.led = l
	}
	c.run = append(c.run, l)
	first := c.run[0]
	c.run = slices.DeleteFunc(c.run, func(old *Line) bool {
		extends := slices.ContainsFunc(c.furthest, func(e extension) bool { return e.mark == old })
		return !extends && old != first && old != l && old != c.led
	})
}

func linked(sum node.Digest, lines []*Line) node.Digest {
	for _, l := range lines {
		sum = sha256.Sum256(slices.Concat(sum[:], l.Body))
	}
	return sum
}

// Statement is what is signed for the lines so far, in a zone's file of that name.
func (c *Chain) Statement(zone int, name string) []byte {
	return fmt.Appendf(nil, "epochrelay record v1 %d %s %x", zone, name, linked(c.sum, c.run))
}

// Signer is the agent that signs the lines after a header, and its key.
type Signer struct {
	Agent node.ID    `json:"agent"`
	Key   keys.Point `json:"key"`
}

// Gave reports whether the deployment has ever given that key to that agent of a zone. The record has no say in that.
func (k Keys) Gave(s *Signer, zone int) bool {
	if s.Agent.Role() != node.RoleAgent || s.Agent.Zone() != zone {
		return false
	}
	return k.Revoked.HasSigning(s.Agent, s.Key) || slices.ContainsFunc(k.Accepted, func(key keys.Public) bool { return key.ID == s.Agent && key.Signing == s.Key })
}

// Admits reports whether the deployment gave a header's key to its agent.
func (k Keys) Admits(head *Line, zone int) bool { return k.Gave(head.Header.Signer, zone) }

// Passage is a header and the lines up to the next, as they are read.
type Passage struct {
	Head  *Line
	chain Chain
	// Signature is the last. The chain goes that far, and unsigned has the lines that follow, as in a write that was cut short.
	Signature *node.Signature
	Unsigned  []*Line
}

// Misfit follows the name of a file that its signatures refute.
const Misfit = ", whose signature does not fit"

// Fits reports whether the lines as far as the last signature are as the header's signer wrote them.
func (p *Passage) Fits(zone int, name string) bool {
	return ed25519.Verify(p.Head.Header.Signer.Key[:], p.chain.Statement(zone, name), p.Signature[:])
}

// Add takes in the next line, and calls keep with each that is then sure to stay in the chain.
func (p *Passage) Add(l *Line, keep func(*Line)) {
	p.Unsigned = append(p.Unsigned, l)
	if p.Head.Header.Signer != nil && l.Signature == nil {
		return
	}
	for _, next := range p.Unsigned {
		for _, settled := range p.chain.Add(next) {
			keep(settled)
		}
	}
	p.Signature, p.Unsigned = l.Signature, p.Unsigned[:0]
}

// linesPerPause take about a millisecond to read.
const linesPerPause = 150

// NowAndThen returns what to call for each line, so that pause is called for a few.
func NowAndThen(pause func()) func() {
	count := 0
	return func() {
		count++
		if count%linesPerPause == 0 {
			pause()
		}
	}
}

// ReadPassages calls keep with each line of a passage's chain, and then end. It calls tick for every line.
func (f *DayFile) ReadPassages(tick func(), keep func(*Line), end func(*Passage)) error {
	var p *Passage
	finish := func() {
		if p == nil {
			return
		}
		for _, mark := range p.chain.run {
			keep(mark)
		}
		end(p)
	}
	skipped, err := f.ReadOn(f.Whole(), func(e *Entry, _ int64) {
		tick()
		if l := LineOf(e, f.current); e.Header == nil {
			p.Add(l, keep)
		} else {
			finish()
			p = &Passage{Head: l}
		}
	})
	finish()
	if skipped != "" {
		return DamagedAt(skipped)
	}
	return err
}
