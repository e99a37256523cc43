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

// line is an entry with its text, as far as its signature or its seal.
type line struct {
	*entry
	body      []byte
	signature *node.Signature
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

func lineOf(e *entry, text []byte) *line {
	text = bytes.TrimSuffix(bytes.TrimSuffix(text, []byte("\n")), []byte("}"))
	text, _ = cutField(text, sealKey, sealDigits)
	text, signed := cutField(text, signedKey, base64.RawStdEncoding.EncodedLen(ed25519.SignatureSize))
	l := &line{entry: e, body: bytes.Clone(text)}
	if signed != nil {
		l.signature = new(node.Signature)
		_, _ = base64.RawStdEncoding.Decode(l.signature[:], signed) // a malformed one fits nothing
	}
	return l
}

// text is the line as it stands at an offset.
func (l *line) text(offset int64) []byte {
	object := slices.Clip(l.body)
	if l.signature != nil {
		object = append(base64.RawStdEncoding.AppendEncode(append(object, signedKey...), l.signature[:]), '"')
	}
	return sealed(append(object, '}'), offset)
}

// chain follows the lines after a header.
type chain struct {
	// sum is that of the lines before the present run of marks.
	sum node.Digest
	// run has those of its marks that are still needed: the first, the last, and each one in furthest or led.
	run []*line
	// furthest has, for each relay that has given its word, the mark that extends it most.
	furthest []extension
	led      *line
}

type extension struct {
	relay int
	mark  *line
}

// add takes in a line, and returns those that are now sure to stay in the chain.
func (c *chain) add(l *line) (settled []*line) {
	if l.Heard == nil || len(c.run) > 0 && !l.sameEra(c.run[0].entry) {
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

func (c *chain) mark(l *line) {
	for i, e := range c.furthest {
		if l.Heard.covers(e.relay) && (e.mark == nil || !l.Heard.Until.Before(e.mark.Heard.Until)) {
			c.furthest[i].mark = l
		}
	}
	if c.led == nil || !l.led().Before(c.led.led()) {
		c.led = l
	}
	c.run = append(c.run, l)
	first := c.run[0]
	c.run = slices.DeleteFunc(c.run, func(old *line) bool {
		extends := slices.ContainsFunc(c.furthest, func(e extension) bool { return e.mark == old })
		return !extends && old != first && old != l && old != c.led
	})
}

func linked(sum node.Digest, lines []*line) node.Digest {
	for _, l := range lines {
		sum = sha256.Sum256(slices.Concat(sum[:], l.body))
	}
	return sum
}

// statement is what is signed for the lines so far, in a zone's file of that name.
func (c *chain) statement(zone int, name string) []byte {
	return fmt.Appendf(nil, "epochrelay record v1 %d %s %x", zone, name, linked(c.sum, c.run))
}

// signer is the agent that signs the lines after a header, and its key.
type signer struct {
	Agent node.ID    `json:"agent"`
	Key   keys.Point `json:"key"`
}

// gave reports whether the deployment has ever given that key to that agent of a zone. The record has no say in that.
func (k Keys) gave(s *signer, zone int) bool {
	if s.Agent.Role() != node.RoleAgent || s.Agent.Zone() != zone {
		return false
	}
	return k.Revoked.HasSigning(s.Agent, s.Key) || slices.ContainsFunc(k.Accepted, func(key keys.Public) bool { return key.ID == s.Agent && key.Signing == s.Key })
}

func (k Keys) admits(head *line, zone int) bool { return k.gave(head.Header.Signer, zone) }

// passage is a header and the lines up to the next, as they are read.
type passage struct {
	head  *line
	chain chain
	// signature is the last. The chain goes that far, and unsigned has the lines that follow, as in a write that was cut short.
	signature *node.Signature
	unsigned  []*line
}

// misfit follows the name of a file that its signatures refute.
const misfit = ", whose signature does not fit"

// fits reports whether the lines as far as the last signature are as the header's signer wrote them.
func (p *passage) fits(zone int, name string) bool {
	return ed25519.Verify(p.head.Header.Signer.Key[:], p.chain.statement(zone, name), p.signature[:])
}

func (p *passage) add(l *line, keep func(*line)) {
	p.unsigned = append(p.unsigned, l)
	if p.head.Header.Signer != nil && l.signature == nil {
		return
	}
	for _, next := range p.unsigned {
		for _, settled := range p.chain.add(next) {
			keep(settled)
		}
	}
	p.signature, p.unsigned = l.signature, p.unsigned[:0]
}

// linesPerPause take about a millisecond to read.
const linesPerPause = 150

// nowAndThen returns what to call for each line, so that pause is called for a few.
func nowAndThen(pause func()) func() {
	count := 0
	return func() {
		count++
		if count%linesPerPause == 0 {
			pause()
		}
	}
}

// readPassages calls keep with each line of a passage's chain, and then end. It calls tick for every line.
func (f *dayFile) readPassages(tick func(), keep func(*line), end func(*passage)) error {
	var p *passage
	finish := func() {
		if p == nil {
			return
		}
		for _, mark := range p.chain.run {
			keep(mark)
		}
		end(p)
	}
	err := f.read(f.whole(), func(e *entry, _ int64) {
		tick()
		if l := lineOf(e, f.current); e.Header == nil {
			p.add(l, keep)
		} else {
			finish()
			p = &passage{head: l}
		}
	})
	finish()
	return err
}
