package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// mostEnded fill a datagram, at the six bytes that each takes after a century of beats.
const mostEnded = 180

// message is one beat.
type message struct {
	count uint64
	// echo is the receiver's newest stamp, which arrived held ago. It is 0 if there is none.
	stamp, echo node.Time
	held        time.Duration
	// asks wants a beat back at once.
	asks bool
	// load is the sender's, and waiting its share of time spent waiting for a core. Both are in hundredths.
	load, waiting uint8
	// spared asks that the sender be given no more zones to lead.
	spared bool
	// read is how far the sender has read the receiver's list of ended pledges.
	read uint64
	// ended is all of the sender's own list that comes after from. The list now goes as far as upto.
	from, upto uint64
	ended      []ending
	// process is the same in the beats of all the sender's loops.
	process uint64
}

// Fields implements codec.Value.
func (m *message) Fields(c *codec.Codec) {
	codec.Whole(c, &m.count)
	codec.Whole(c, &m.stamp)
	codec.Whole(c, &m.echo)
	codec.Whole(c, &m.held)
	codec.Flags(c, &m.asks, &m.spared)
	codec.Whole(c, &m.load)
	codec.Whole(c, &m.waiting)
	codec.Whole(c, &m.read)
	codec.Whole(c, &m.from)
	codec.Whole(c, &m.upto)
	codec.Plain(c, &m.ended, codec.Whole)
	codec.Whole(c, &m.process)
}

// ending is twice a pledge's serial, and one more if its node is gone.
type ending uint64

// ends is the part of a process's list of ended pledges that its peer may not have read.
type ends struct {
	from, upto uint64
	// Each of ended has the place in the list that at gives.
	ended []ending
	at    []uint64
}

func newEnds(at uint64) ends { return ends{from: at, upto: at} }

// add puts a pledge at the end. If the oldest has to go unread, the peer finds a gap, and trusts no pledge from before that.
func (e *ends) add(at, serial uint64, gone bool) {
	ended := ending(2 * serial)
	if gone {
		ended++
	}
	e.ended, e.at, e.upto = append(e.ended, ended), append(e.at, at), at
	if len(e.ended) > mostEnded {
		e.forget(e.at[0])
	}
}

// forget drops the list as far as a place.
func (e *ends) forget(upto uint64) {
	for len(e.at) > 0 && e.at[0] <= upto {
		e.from, e.ended, e.at = e.at[0], e.ended[1:], e.at[1:]
	}
}
