package record

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A signature cannot say which line is damaged. So each
// line ends with a seal, a checksum of its text and of its offset in the file. An edit breaks the
// seal of its own line, and one that adds or removes text breaks every seal after it too.

// SealKey comes before a seal.
const SealKey = `,"seal":"`

const sealDigits = 8

// sealOf is that of a line that starts at an offset with some text.
func sealOf(text []byte, offset int64) uint32 {
	return crc32.Update(uint32(offset), crc32.IEEETable, text)
}

// Sealed makes a JSON object into the line for an offset.
func Sealed(object []byte, offset int64) []byte {
	text := bytes.TrimSuffix(object, []byte("}"))
	return fmt.Appendf(text, "%s%08x\"}\n", SealKey, sealOf(text, offset))
}

// seals follows those of the lines that are read from one file, in order.
type seals struct {
	// begun is set from the first seal on. Earlier releases wrote none.
	begun bool
}

// intact reports whether a line is as its agent wrote it, as far as can be told.
func (s *seals) intact(line []byte, e *Entry, offset int64) bool {
	if e.Seal == "" {
		return !s.begun && e.Certified.wellSigned() && e.Recalled.wellSigned()
	}
	s.begun = true
	return sealFits(line, e.Seal, offset)
}

// sealFits reports whether the seal that a line ends with is its own.
func sealFits(line []byte, seal string, offset int64) bool {
	// A crash may have left the last line whole but for its newline.
	line = bytes.TrimSuffix(line, []byte("\n"))
	text := line[:max(0, len(line)-len(SealKey)-len(seal)-len(`"}`))]
	sum, err := strconv.ParseUint(seal, 16, 32)
	return err == nil && uint32(sum) == sealOf(text, offset)
}

// wellSigned reports whether each signature has the form of one. The receiver may be nil.
func (c *Certificate) wellSigned() bool {
	if c == nil {
		return true
	}
	for _, text := range c.Signatures {
		if !decodeHex(new(node.Signature)[:], text) {
			return false
		}
	}
	return len(c.Signatures) > 0
}
