package link

import (
	"bytes"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A long message that differs each time cannot have its gaps filled by repeats. So no more of it goes
// at once than a short queue holds, and the rest at about 2 Mbit/s.
const (
	longestBurst = 8
	dripGap      = 5 * time.Millisecond
)

// drip is what waits to go to a peer. Later datagrams wait behind it, or it would not be the newest.
type drip struct {
	waiting [][]byte
	nextAt  node.Time
	// burstEnd is the counter of the last datagram that may go at once, while a message is being dripped.
	burstEnd uint64
}

// Drip is Send for such a message. It is dropped if the last has yet to go. The caller must call Pump at each step.
func (l *Link) Drip(now node.Time, to node.ID, v codec.Value) {
	p := l.peer(to)
	if p == nil || len(p.drip.waiting) > 0 {
		return
	}
	p.drip.burstEnd, p.drip.nextAt = p.sent+longestBurst, now+dripGap
	l.Send(now, to, v)
	if p.drip.burstEnd = 0; len(p.drip.waiting) > 0 {
		l.dripping = append(l.dripping, p)
	}
}

func (l *Link) put(p *peer, datagram []byte) {
	if l.replying {
		l.cfg.Routes.Reply(p.id, datagram)
		return
	}
	if d := &p.drip; len(d.waiting) > 0 || d.burstEnd != 0 && p.sent > d.burstEnd {
		d.waiting = append(d.waiting, bytes.Clone(datagram))
		return
	}
	l.cfg.Outside.Send(p.id, datagram)
}

// Pump sends what is due of dripped messages, and returns when more is.
func (l *Link) Pump(now node.Time) node.Time {
	next := node.Never
	l.dripping = slices.DeleteFunc(l.dripping, func(p *peer) bool {
		d := &p.drip
		if now >= d.nextAt {
			l.cfg.Outside.Send(p.id, d.waiting[0])
			d.waiting, d.nextAt = d.waiting[1:], now+dripGap
		}
		next = min(next, d.nextAt)
		return len(d.waiting) == 0
	})
	return next
}
