package host

import (
	"net/netip"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// longestGathering is how long a datagram may wait for the end of the loop's turn. It leaves at the first
	// send after that, or as soon as the node that is then at work returns.
	longestGathering = 250 * time.Microsecond
	// mostGathered is how many bundles one system call sends.
	mostGathered = 64
)

// route is a node's way to one peer.
type route struct {
	from    *Node
	to      node.ID
	at      netip.AddrPort
	address Address
	// latest has the route's last datagram, until that leaves.
	latest *parcel
}

// parcel is a bundle that waits to leave.
type parcel struct {
	bundle
	// routes are those of its datagrams, and all lead to one address. next is the next parcel for there.
	routes []*route
	next   *parcel
}

// outbox gathers what a port's nodes send in one turn of the loop.
//
// Two datagrams of one route never share a bundle, and keep their order. A node that sends something twice,
// so that one loss will not delay it, would otherwise lose both at once.
type outbox struct {
	// Past the length of parcels lie those to use again.
	parcels []*parcel
	first   map[netip.AddrPort]*parcel
}

func (o *outbox) add(r *route, datagram []byte) {
	before, p := r.latest, o.first[r.at]
	if before != nil {
		p = before.next
	}
	for p != nil && !p.fits(datagram) {
		before, p = p, p.next
	}
	if p == nil {
		p = o.open()
		if before != nil {
			before.next = p
		} else {
			o.first[r.at] = p
		}
	}
	p.add(r.to, datagram)
	p.routes, r.latest = append(p.routes, r), p
}

func (o *outbox) open() *parcel {
	count := len(o.parcels)
	if count < cap(o.parcels) && o.parcels[:count+1][count] != nil {
		o.parcels = o.parcels[:count+1]
	} else {
		o.parcels = append(o.parcels, new(parcel))
	}
	return o.parcels[count]
}

func (o *outbox) empty() {
	for _, p := range o.parcels {
		for _, r := range p.routes {
			r.latest = nil
		}
		clear(p.routes)
		p.bytes, p.routes, p.next = p.bytes[:0], p.routes[:0], nil
	}
	o.parcels = o.parcels[:0]
	clear(o.first)
}

// gather has a datagram leave by the end of the turn.
func (l *Loop) gather(p *port, r *route, datagram []byte) {
	if len(l.sending) == 0 {
		l.gatheringSince = time.Now()
	}
	if len(p.outbox.parcels) == 0 {
		l.sending = append(l.sending, p)
	}
	p.outbox.add(r, datagram)
	if len(p.outbox.parcels) == mostGathered {
		l.send()
	}
	l.sendOverdue()
}

func (l *Loop) sendOverdue() {
	if len(l.sending) > 0 && time.Since(l.gatheringSince) >= longestGathering {
		l.send()
	}
}

// send sends all that has been gathered.
func (l *Loop) send() {
	for _, p := range l.sending {
		p.send()
	}
	l.sending = l.sending[:0]
}
