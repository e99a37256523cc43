package worker

import (
	"slices"
	"sort"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// The network is played at the receiver, so that what is on its way still arrives after its sender
// has been killed or paused. That wakes the receiver twice, and a wake-up costs more than all else
// that a message does. So on a short link an agent plays both ways for its relays and sites.
// Either way, no datagram takes less than the delay drawn for it.
const (
	// shortLink is the longest delay, with its jitter, that a sender plays.
	shortLink = 5 * time.Millisecond
	// played goes before a datagram whose sender has played the network. No link header starts so.
	played = 0
	// slack is how late a held datagram may be, so that those of a burst share a few wake-ups.
	slack = 500 * time.Microsecond
)

// transit holds a node's datagrams that are on their way, in or out.
type transit struct {
	// held is in order of time. Past its length lie buffers to use again.
	held      []parcel
	timer     *host.Timer
	turnstile world.Turnstile
}

// dueBy counts the datagrams that are due by a time.
func (t *transit) dueBy(at time.Duration) int {
	return sort.Search(len(t.held), func(i int) bool { return t.held[i].due > at })
}

type parcel struct {
	due time.Duration
	// to is 0 for a datagram that is coming in.
	to    node.ID
	bytes []byte
}

// Send counts a datagram, and loses it if the node is cut off.
func (m *member) Send(to node.ID, datagram []byte) {
	m.tally.Messages.Add(1)
	m.countBytes(datagram)
	conditions := m.conditions.Load()
	longest := conditions.Network.Delay + conditions.Network.Jitter
	inField := to.Role() == node.RoleRelay || to.Role() == node.RoleSite
	if inField && 0 < longest && longest <= shortLink && conditions.Network.Reorder == 0 && len(datagram) < node.MaxDatagram {
		delays, copies := conditions.Transit(to, m.process.random)
		m.hold(to, datagram, host.Now(), delays[:copies])
		return
	}
	cut := world.Conditions{Out: conditions.Out}
	if _, copies := cut.Transit(to, m.process.random); copies > 0 {
		m.Node.Send(to, datagram)
	}
}

// Receiving plays the network, unless the sender has. Both ends of a link have the same network.
func (m *member) Receiving(datagram []byte, reached time.Duration) []byte {
	conditions, due := m.conditions.Load(), datagram[0] == played
	if due {
		datagram = datagram[1:]
	}
	if conditions.In != world.Uncut {
		if from, _ := link.Sender(datagram); !conditions.Accepts(from) {
			return nil
		}
	}
	m.countBytes(datagram)
	if due {
		m.noteDue("a datagram", reached)
		return datagram
	}
	network := world.Conditions{Network: conditions.Network}
	delays, copies := network.Transit(m.id, m.process.random)
	if from, _ := link.Sender(datagram); m.process.brief.Control == history.PerChange && from.Role() == node.RoleSite && copies > 0 {
		delays[0] = m.transit.turnstile.Pass(reached+delays[0], &conditions.Network) - reached
	}
	if copies == 1 && delays[0] == 0 {
		m.noteDue("a datagram", reached)
		return datagram
	}
	m.hold(0, datagram, reached, delays[:copies])
	return nil
}

// hold keeps a copy of a datagram for each delay.
func (m *member) hold(to node.ID, datagram []byte, since time.Duration, delays []time.Duration) {
	t := &m.transit
	for _, delay := range delays {
		t.held = slices.Grow(t.held, 1)
		p := parcel{due: since + delay, to: to, bytes: t.held[:len(t.held)+1][len(t.held)].bytes[:0]}
		if to != 0 {
			p.bytes = append(p.bytes, played)
		}
		p.bytes = append(p.bytes, datagram...)
		t.held = slices.Insert(t.held, t.dueBy(p.due), p)
	}
	m.awaitNext(since)
}

// awaitNext sets the timer for the last datagram that the first can wait for. If that comes before
// anything that reaches an agent from now on can be due, its socket need not wake it meanwhile.
func (m *member) awaitNext(now time.Duration) {
	t, next := &m.transit, node.Never
	if len(t.held) > 0 {
		next = t.held[t.dueBy(t.held[0].due+slack)-1].due
	}
	t.timer.Set(next)
	delay := m.conditions.Load().Network.Delay
	m.Doze(m.id.Role() == node.RoleAgent && delay > 0 && next <= now+delay+slack)
}

// release passes on the held datagrams that are due.
func (m *member) release() {
	m.Collect()
	t, now := &m.transit, host.Now()
	if len(t.held) > 0 {
		m.noteLate("a datagram", now, t.held[0].due)
	}
	for len(t.held) > 0 && t.held[0].due <= now {
		// The node may answer at once, and so add to those held.
		p, last := t.held[0], len(t.held)-1
		copy(t.held, t.held[1:])
		t.held[last], t.held = parcel{}, t.held[:last]
		if p.to == 0 {
			m.Deliver(m.Now(), p.bytes)
		} else {
			m.Node.Send(p.to, p.bytes)
		}
		t.held = append(t.held, p)[:len(t.held)]
	}
	m.awaitNext(now)
}

func (m *member) countBytes(datagram []byte) {
	if m.id.Role() == node.RoleRelay {
		m.tally.RelayBytes.Add(int64(len(datagram)))
	}
}
