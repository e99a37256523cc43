package link

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// version covers the header and every message body.
	version   = 2
	tagSize   = 16
	planBytes = 6
	maxHeader = 84
	partSize  = node.MaxDatagram - maxHeader - tagSize
	// maxParts bounds a message at 80 KB.
	maxParts = 64
)

// header starts each datagram. A body and an HMAC-SHA256 tag over both follow it.
type header struct {
	version      uint8
	from         node.ID
	plan         [planBytes]byte
	boot, toBoot uint64
	counter      uint64
	// echo is the receiver's newest stamp, which arrived held ago.
	stamp, echo    node.Time
	held           time.Duration
	part, lastPart int
}

func (h *header) Fields(c *codec.Codec) {
	codec.Whole(c, &h.version)
	c.Require(h.version == version)
	codec.Whole(c, &h.from)
	codec.Fixed(c, h.plan[:])
	codec.Whole(c, &h.boot)
	codec.Whole(c, &h.toBoot)
	codec.Whole(c, &h.counter)
	codec.Whole(c, &h.stamp)
	codec.Whole(c, &h.echo)
	codec.Whole(c, &h.held)
	codec.Whole(c, &h.part)
	codec.Whole(c, &h.lastPart)
	c.Require(h.boot != 0 && h.part <= h.lastPart && h.lastPart < maxParts)
}

// Sender returns who a datagram claims to be from, without authenticating it.
func Sender(datagram []byte) (node.ID, bool) {
	var h header
	_, err := codec.DecodePrefix(datagram, &h)
	return h.from, err == nil
}
