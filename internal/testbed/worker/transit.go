package worker

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

const unknownDelay time.Duration = -1

// mostSpare keeps the burst at a launch from counting as the nodes' memory for good.
const mostSpare = 1024

// transit holds the datagrams that are on their way to or from a process's nodes.
type transit struct {
	process *process
	// held is in order of time, due has those that are being passed on, and spare has buffers to use again.
	held, due []parcel
	spare     [][]byte
	timer     *host.Timer

	salt   uint64
	source rand.PCG
	random *rand.Rand

	// dozer, if set, is an agent's socket, in which packets wait without waking the loop.
	dozer *socket
	// least is the shortest delay of any member's link.
	least time.Duration
}

type parcel struct {
	due    time.Duration
	member *member
	// to is 0 for a datagram that is coming in.
	to    node.ID
	bytes []byte
}

func (t *transit) open(p *process) {
	t.process, t.timer, t.least = p, p.NewTimer(t.release), unknownDelay
	t.salt, t.random = rand.Uint64(), rand.New(&t.source)
	t.source.Seed(t.salt, t.salt)
}

// fate returns the same dice for all the datagrams of a bundle, which reach the socket at one instant.
// Each has the odds that it would have alone, but they are lost, doubled and delayed together, as on a real network.
func (t *transit) fate(reached time.Duration) *rand.Rand {
	t.source.Seed(t.salt, uint64(reached))
	return t.random
}

// dueBy counts the datagrams that are due by a time.
func (t *transit) dueBy(at time.Duration) int {
	return sort.Search(len(t.held), func(i int) bool { return t.held[i].due > at })
}

// hold keeps a copy of a datagram for each delay.
func (t *transit) hold(m *member, to node.ID, datagram []byte, since time.Duration, delays []time.Duration) {
	for _, delay := range delays {
		p := parcel{due: since + delay, member: m, to: to}
		if last := len(t.spare) - 1; last >= 0 {
			p.bytes, t.spare = t.spare[last], t.spare[:last]
		}
		if to != 0 {
			p.bytes = append(p.bytes, played)
		}
		p.bytes = append(p.bytes, datagram...)
		t.held = slices.Insert(t.held, t.dueBy(p.due), p)
	}
	t.awaitNext(m, since)
}

// awaitNext sets the timer for the last datagram that the first can wait for. If that comes before
// anything that reaches an agents' port from now on can be due, that port need not wake them meanwhile.
func (t *transit) awaitNext(m *member, now time.Duration) {
	next, slack := node.Never, t.slack()
	if len(t.held) > 0 {
		next = t.held[t.dueBy(t.held[0].due+slack)-1].due
	}
	t.timer.Set(next)
	if m == nil || m.id.Role() != node.RoleAgent || t.process.members[m.id] != m {
		t.rouse()
	} else if delay := t.leastDelay(); delay > 0 && next <= now+delay+slack {
		t.doze(&m.socket)
	} else {
		t.rouse()
	}
}

// slack is slight where nodes share a port, since a bundle's datagrams share a wake-up anyway.
func (t *transit) slack() time.Duration {
	if t.process.brief.Served {
		return slack / 10
	}
	return slack
}

func (t *transit) doze(s *socket) {
	if t.dozer == nil || t.dozer.fd != s.fd {
		t.rouse()
		t.dozer = s
		s.wakeOn(0)
	}
}

func (t *transit) rouse() {
	if t.dozer != nil {
		t.dozer.wakeOn(unix.EPOLLIN)
		t.dozer = nil
	}
}

func (t *transit) leastDelay() time.Duration {
	if t.least == unknownDelay {
		t.least = node.Never
		for _, m := range t.process.members {
			t.least = min(t.least, m.conditions.Load().Network.Delay)
		}
	}
	return t.least
}

// reconsider is called when a member comes or goes, or its conditions change.
func (t *transit) reconsider() {
	t.least = unknownDelay
	t.rouse()
	for _, m := range t.process.members {
		if m.conditions.Load().Parts(&world.Conditions{}) {
			m.Wake() // it may now be Apart
		}
	}
}

// release passes on the held datagrams that are due.
func (t *transit) release() {
	if t.dozer != nil {
		t.dozer.receive()
	}
	now := host.Now()
	// A node may answer at once, and so add to those held.
	count := t.dueBy(now)
	t.due = append(t.due[:0], t.held[:count]...)
	t.held = slices.Delete(t.held, 0, count)
	var m *member
	for _, p := range t.due {
		m = p.member
		m.noteLate("a datagram", now, p.due)
		if p.to == 0 {
			m.Deliver(m.Local(now), p.bytes, netip.AddrPort{})
		} else {
			m.Node.Send(p.to, p.bytes)
		}
		if len(t.spare) < mostSpare {
			t.spare = append(t.spare, p.bytes[:0])
		}
	}
	clear(t.due)
	t.awaitNext(m, now)
}
