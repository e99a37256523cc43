package beat

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// State is how a node stands in its process.
type State uint8

// The states.
const (
	// Running is the only state in which its process speaks or listens for it.
	Running State = iota
	// Away is paused, or cut off where its neighbours are not.
	Away
	// Gone has ended.
	Gone
)

// Member is one life of a node in a process. A nil Member gives and takes no pledge.
type Member struct {
	Loop *Loop
	// Config is the node's. Its Outside carries some of the process's beats, to the node's own peers.
	Config *node.Config
	State  func() State
	// Now reads the node's own clock.
	Now func() node.Time
	// Shared reports whether the process has other nodes.
	Shared func() bool
	// Place, if set, names where a peer is. It is the same for the nodes of one process.
	Place func(peer node.ID) uint64
	// Wake has the node stepped soon, but not from within this call.
	Wake func()

	// newest is the last watch that it took up.
	newest *Watch
}

// Shares reports whether a beat could speak for more than this node.
func (m *Member) Shares() bool { return m != nil && m.Shared() }

// Hears reports whether a beat stands for some peer's words to this node.
func (m *Member) Hears() bool { return m != nil && m.newest.Vouched() }

// route is a node's way to a peer.
type route struct {
	member *Member
	to     node.ID
	// keys is the generation of the node's keys under which it heard the peer.
	keys uint64
}

func (m *Member) routeTo(peer node.ID) route { return route{m, peer, m.Config.KeyGeneration()} }

// isOpen is false after any change of keys, since that may have revoked the peer's.
func (r route) isOpen() bool {
	return r.member.State() == Running && r.member.Config.KeyGeneration() == r.keys
}

// pledge is a node's promise that its process will say when something has stopped being true. A nil pledge has ended.
type pledge struct {
	route
	pair   *pair
	serial uint64
	// holds is nil once the pledge is withdrawn.
	holds func() bool
}

// give gives one to a peer, whose token names its process. It keeps the last one if that stands, and otherwise withdraws it.
func (m *Member) give(last *pledge, to node.ID, peer *token, holds func() bool) *pledge {
	if last.stands() && peer != nil && last.to == to && last.pair.key == peer.key {
		return last
	}
	last.withdraw()
	if m == nil || peer == nil || m.State() != Running || !holds() {
		return nil
	}
	with := m.Loop.pairWith(peer.key)
	if with == nil {
		return nil
	}
	given := &pledge{m.routeTo(to), with, m.Loop.next(), holds}
	with.add(given)
	return given
}

// stands reports whether the pledge is still true, and has never been found otherwise.
func (p *pledge) stands() bool {
	return p != nil && p.holds != nil && p.isOpen() && p.holds()
}

// withdraw has the next beat say that the pledge has ended.
func (p *pledge) withdraw() {
	if p != nil {
		p.holds = nil
	}
}

// watch takes up the pledge in a peer's token, to hear of it every so often. It keeps the last watch if that is of the same pledge,
// and otherwise drops it. The peer's round trip will do until the processes have measured theirs.
func (m *Member) watch(last *Watch, from node.ID, t *token, every, trip time.Duration) *Watch {
	if last.Open() && last.isOpen() && t != nil && last.to == from && last.pair.key == t.key && last.serial == t.serial {
		return last
	}
	last.Drop()
	if m == nil || t == nil || t.serial == 0 {
		return nil
	}
	with := m.Loop.pairWith(t.key)
	if with == nil || t.since < with.read { // a beat that has overtaken the token may have ended its pledge
		return nil
	}
	w := &Watch{route: m.routeTo(from), pair: with, serial: t.serial, since: t.since, every: every}
	with.watch(w, trip)
	m.newest = w
	return w
}

// Stretch is how much longer than usual anything may take, for the load of the node's own process.
func (m *Member) Stretch() time.Duration {
	if m == nil {
		return 0
	}
	return stretchAt(m.Loop.driver.Load())
}
