package worker

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// The network is played at the receiver, so that what is on its way still arrives after its sender
// has been killed or paused. That wakes the receiver twice, and a wake-up costs more than all else
// that a message does. So on a short link an agent plays both ways for relays and sites
// that have ports of their own.
// Either way, no datagram takes less than the delay drawn for it.
const (
	// shortLink is the longest delay, with its jitter, that a sender plays.
	shortLink = 5 * time.Millisecond
	// played goes before a datagram whose sender has played the network. No link header starts so.
	played = 0
	// slack is how late a held datagram may be, so that those of a burst share a few wake-ups.
	slack = 500 * time.Microsecond
)

// Send counts a datagram, and loses it if the node is cut off.
func (m *member) Send(to node.ID, datagram []byte) {
	m.tally.Messages.Add(1)
	m.countBytes(datagram)
	conditions := m.conditions.Load()
	longest := conditions.Network.Delay + conditions.Network.Jitter
	inField := to.Role() == node.RoleRelay || to.Role() == node.RoleSite
	short := 0 < longest && longest <= shortLink && conditions.Network.Reorder == 0
	t := &m.process.transit
	if inField && short && !m.process.brief.Served {
		delays, copies := conditions.Transit(to, t.random)
		t.hold(m, to, datagram, host.Now(), delays[:copies])
		return
	}
	cut := world.Conditions{Out: conditions.Out, LossyOut: conditions.LossyOut, Loss: conditions.Loss}
	if _, copies := cut.Transit(to, t.random); copies > 0 {
		m.Node.Send(to, datagram)
	}
}

// Receiving plays the network, unless the sender has. Both ends of a link have the same network.
//
// In a `partition`, the target drops what it sends or receives. For `network`, the receiver delays, drops or doubles each
// datagram, so one that is on its way outlives its sender. On links of up to 5 ms, an agent does that for what it sends to
// relays and sites, and those datagrams stop with it.
//
//reference:testbed Failures on real processes
func (m *member) Receiving(datagram []byte, read time.Duration) []byte {
	if !m.joined {
		return nil
	}
	reached := m.process.inbox.reached(read)
	conditions, due := m.conditions.Load(), datagram[0] == played
	if due {
		datagram = datagram[1:]
	}
	if conditions.In|conditions.LossyIn != world.Uncut {
		if from, _ := link.Sender(datagram); !conditions.Accepts(from, m.process.transit.random) {
			return nil
		}
	}
	m.countBytes(datagram)
	if due {
		m.noteDue("a datagram", reached)
		return datagram
	}
	network := world.Conditions{Network: conditions.Network}
	delays, copies := network.Transit(m.id, m.process.transit.fate(reached))
	if m.process.brief.Control == history.PerChange && copies > 0 && fromASite(datagram) {
		delays[0] = m.turnstile.Pass(reached+delays[0], &conditions.Network) - reached
	}
	if copies == 1 && delays[0] == 0 {
		m.noteDue("a datagram", reached)
		return datagram
	}
	m.process.transit.hold(m, 0, datagram, reached, delays[:copies])
	return nil
}

func fromASite(datagram []byte) bool {
	from, _ := link.Sender(datagram)
	return from.Role() == node.RoleSite
}

func (m *member) countBytes(datagram []byte) {
	if m.id.Role() == node.RoleRelay {
		m.tally.RelayBytes.Add(int64(len(datagram)))
	}
}

// Apart keeps the process's beat from getting round a partition of one of its nodes.
func (m *member) Apart() bool {
	own := m.conditions.Load()
	if !own.Parts(&world.Conditions{}) {
		return false
	}
	for _, other := range m.process.members {
		if own.Parts(other.conditions.Load()) {
			return true
		}
	}
	return false
}
