package spread

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/netip"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
)

const (
	// A machine asks its parent often until it knows time zero, and less often from then on.
	askOften, askSeldom = 50 * time.Millisecond, 250 * time.Millisecond
	// leastReadings is how many it takes before it says that it is ready.
	leastReadings = 8
	// noticePerLevel is the time that time zero is given to go down one level of the tree.
	noticePerLevel = 400 * time.Millisecond
	// tellAgain is when news is repeated, in case it was lost.
	tellAgain = 50 * time.Millisecond
)

// note is a datagram between launchers. It is followed by its HMAC under the run's secret.
//
// **Notes between launchers** have their version in a field.
//
//reference:formats Sent
type note struct {
	Version int `json:"v"`
	From    int `json:"from"`
	// Serve is its sender's layout, which decides where each node is reached.
	Serve bool `json:"serve,omitzero"`
	// A child asks with the time that it Sent, and says whether it and all below it are Ready.
	Sent  time.Duration `json:"sent,omitzero"`
	Ready bool          `json:"ready,omitzero"`
	// The parent echoes Sent, and adds the time Now and, once it knows it, Zero, both by its clock.
	Now  time.Duration `json:"now,omitzero"`
	Zero time.Duration `json:"zero,omitzero"`

	News *history.Record `json:"news,omitzero"`
	// Device comes with the time Now.
	Device *exchange `json:"device,omitzero"`
}

// machine is a launch.Machine among others.
//
// Every machine plays the same timeline, and acts only on its own nodes, so no failure is ordered over the network. Launchers
// send each other only clock readings, readiness, who leads, and parted relays' commands. All are authenticated with the run's
// secret.
//
//reference:testbed Across machines
type machine struct {
	share  *Share
	index  int
	memory *memory
	// grids has the machine of each zone's simulated grid.
	grids map[int]int
	// ips has the machines that this one deals with.
	ips    map[int]netip.Addr
	listen netip.Addr
	key    [32]byte

	loop     *host.Loop
	socket   host.Socket
	inbox    *host.Inbox
	launcher launch.Launcher
	wires    wires

	ready    bool
	children map[int]bool
	// best is the reading with the shortest round trip, allowing for its age.
	best     reading
	readings int
	answered time.Duration
}

func (s *Share) newMachine(d *memory) (m *machine, err error) {
	m = &machine{share: s, index: s.Index, memory: d, ips: map[int]netip.Addr{}, key: s.Secret.Derive("launchers"), children: map[int]bool{}}
	for _, child := range s.children() {
		m.children[child] = false
	}
	for index, other := range s.Machines {
		address, err := service.Resolve(other.Address(0))
		if err != nil {
			return nil, fmt.Errorf("machine %s: %w", other.Name, err)
		}
		m.ips[index] = address.Addr()
	}
	own := s.Machines[s.Index]
	listen, err := service.Resolve(own.ListenAddress(own.FirstPort))
	if err != nil {
		return nil, err
	}
	m.listen = listen.Addr()
	address, _ := host.NewAddress(listen, listen)
	if m.socket, err = host.Bind(address); err != nil {
		return nil, fmt.Errorf("machine %s: listen on %s: %w", own.Name, listen, err)
	}
	return m, nil
}

func (m *machine) Hosts(id node.ID) bool { return m.Of(id) == m.index }

func (m *machine) Of(id node.ID) int { return m.share.Placement[id].Machine }

func (m *machine) Listen(id node.ID) string {
	return netip.AddrPortFrom(m.listen, uint16(m.share.Placement[id].Port)).String()
}

func (m *machine) Address(id node.ID) string {
	place := m.share.Placement[id]
	return netip.AddrPortFrom(m.ips[place.Machine], uint16(place.Port)).String()
}

func (m *machine) Join(loop *host.Loop, launcher launch.Launcher) error {
	m.loop, m.launcher, m.wires, m.inbox = loop, launcher, newWires(), host.NewInbox(node.MaxDatagram)
	if m.index > 0 {
		m.ask()
	}
	return loop.Watch(int(m.socket), m.receive)
}

func (m *machine) Ready() {
	m.ready = true
	m.decide()
}

// Tell sends an agent's news to the machines of its fellow agents.
func (m *machine) Tell(news *history.Record) {
	m.twice(func() {
		for i := 0; ; i++ {
			place, ok := m.share.Placement[node.Agent(news.Node.Zone(), i)]
			if !ok {
				return
			}
			if place.Machine != m.index {
				m.send(place.Machine, note{News: news})
			}
		}
	})
}

func (m *machine) twice(tell func()) {
	tell()
	m.loop.At(host.Now()+tellAgain, tell)
}

func (m *machine) allReady() bool {
	for _, ready := range m.children {
		if !ready {
			return false
		}
	}
	return m.ready
}

// decide has the first machine set time zero, once every machine is ready.
func (m *machine) decide() {
	if m.index > 0 || m.memory.Zero != 0 || !m.allReady() {
		return
	}
	zero := host.Now() + noticePerLevel
	for last := m.share.Count - 1; last > 0; last = parentOf(last) {
		zero += noticePerLevel
	}
	m.setZero(zero, zero)
}

func (m *machine) setZero(own, parents time.Duration) {
	m.memory.Zero, m.memory.ParentZero = own, parents
	if err := m.memory.save(); err != nil {
		m.loop.Stop(err)
		return
	}
	m.launcher.Begin(own)
}

func (m *machine) ask() {
	every := askSeldom
	if m.memory.Zero == 0 {
		every = askOften
	}
	m.send(parentOf(m.index), note{Sent: host.Now(), Ready: m.allReady() && m.readings >= leastReadings})
	m.loop.At(host.Now()+every, m.ask)
}

func (m *machine) take(n *note) {
	_, child := m.children[n.From]
	switch now := host.Now(); {
	case n.Serve != m.share.Options.Serve:
		m.send(n.From, note{}) // so that it stops too
		m.loop.Stop(fmt.Errorf("only one of this machine and %s was given --serve: give it to all or to none", m.share.Machines[n.From].Name))
	case n.News != nil:
		m.launcher.Observe(n.News)
	case n.Device != nil && n.Device.Command != nil:
		m.takeCommand(n, now)
	case n.Device != nil:
		m.takeReply(n.Device)
	case child:
		m.send(n.From, note{Sent: n.Sent, Now: now, Zero: m.memory.Zero})
		m.children[n.From] = n.Ready
		m.decide()
	case m.index > 0 && n.From == parentOf(m.index) && n.Sent > max(m.answered, m.memory.Launched) && n.Sent <= now:
		r := reading{Sent: n.Sent, Parent: n.Now, Received: now}
		if err := m.memory.note(r); err != nil {
			m.loop.Stop(err)
		}
		aged := m.best.roundTrip() + time.Duration(2*driftAllowed*float64(now-m.best.Received))
		if m.answered, m.readings = n.Sent, m.readings+1; m.readings == 1 || r.roundTrip() < aged {
			m.best = r
		}
		if n.Zero != 0 && m.memory.Zero == 0 {
			m.setZero(n.Zero-m.best.ahead(), n.Zero)
		}
	}
}

func (m *machine) tag(text []byte) []byte {
	mac := hmac.New(sha256.New, m.key[:])
	mac.Write(text)
	return mac.Sum(nil)
}

func (m *machine) send(to int, n note) {
	n.Version, n.From, n.Serve = version, m.index, m.share.Options.Serve
	text, _ := json.Marshal(n) // numbers and a node's name cannot fail
	port := uint16(m.share.Machines[to].FirstPort)
	address, err := host.NewAddress(netip.AddrPortFrom(m.ips[to], port), netip.AddrPortFrom(m.listen, 0))
	if err != nil {
		m.loop.Stop(err)
		return
	}
	_ = m.socket.Send(address, append(text, m.tag(text)...))
}

func (m *machine) receive() {
	for i := range m.inbox.Read(m.socket) {
		datagram := m.inbox.Datagram(i)
		end := max(0, len(datagram)-sha256.Size)
		var n note
		if hmac.Equal(m.tag(datagram[:end]), datagram[end:]) && json.Unmarshal(datagram[:end], &n) == nil && n.Version == version {
			m.take(&n)
		}
	}
}
