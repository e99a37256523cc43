package beat

import (
	"slices"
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
	// These may have ended since its last review.
	pledges []*pledge
	watches []*Watch
	stirred bool
	cause   Cause
}

// Cause is why a node's process has asked for a step. Each outweighs those before it.
type Cause uint8

// The causes.
const (
	Unwoken Cause = iota
	// Confirmation is of a time that the node has awaited.
	Confirmation
	// Anything else.
	Anything
)

// TakeCause returns the weightiest since its last call.
func (m *Member) TakeCause() Cause {
	if m == nil {
		return Anything
	}
	cause := m.cause
	m.cause = Unwoken
	return cause
}

// Disturb says that something other than a datagram has befallen the node, so that its next step is to look at everything.
func (m *Member) Disturb() {
	if m != nil {
		m.cause = Anything
	}
}

func (m *Member) wake(cause Cause) {
	m.cause = max(m.cause, cause)
	m.Wake()
}

// Stir has the node's pledges asked before the next beat. Call it after each of the node's inputs and steps, and whenever
// its State or its keys may have changed. Until then the beat goes on vouching for it.
func (m *Member) Stir() {
	if m != nil && !m.stirred && len(m.pledges)+len(m.watches) > 0 {
		m.stirred, m.Loop.stirred = true, append(m.Loop.stirred, m)
	}
}

func (m *Member) review(now node.Time) {
	m.pledges = slices.DeleteFunc(m.pledges, func(given *pledge) bool { return !given.review(now) })
	m.watches = slices.DeleteFunc(m.watches, func(w *Watch) bool {
		if w.Open() && !w.isOpen() {
			w.end(false)
		}
		return !w.Open()
	})
	m.stirred = false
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
	// claim has no Holds once the pledge is withdrawn, and listed is set once its end is in the pair's list.
	claim  Claim
	listed bool
}

// Claim is what a pledge says.
type Claim struct {
	// Holds may go only by the node's state, since it is not asked again until the node is stirred.
	Holds func() bool
	// Until, if set, is the last time on the node's clock for which the claim is true.
	Until func() node.Time
}

func (c Claim) isTrue(m *Member) bool {
	return c.Holds != nil && c.Holds() && (c.Until == nil || m.Now() <= c.Until())
}

// give gives one to a peer, whose token names its process. It keeps the last one if that stands, and otherwise withdraws it.
func (m *Member) give(last *pledge, to node.ID, peer *token, claim Claim) *pledge {
	if last.stands() && peer != nil && last.to == to && last.pair.key == peer.key {
		return last
	}
	last.withdraw()
	if m == nil || peer == nil || m.State() != Running || !claim.isTrue(m) {
		return nil
	}
	with := m.Loop.pairWith(peer.key)
	if with == nil {
		return nil
	}
	given := &pledge{route: m.routeTo(to), pair: with, serial: m.Loop.next(), claim: claim}
	with.add(given)
	m.pledges = append(m.pledges, given)
	m.Stir()
	return given
}

// stands reports whether the pledge is still true, and has never been found otherwise.
func (p *pledge) stands() bool {
	return p != nil && p.isOpen() && p.claim.isTrue(p.member)
}

// withdraw has the next beat say that the pledge has ended.
func (p *pledge) withdraw() {
	if p != nil {
		p.claim = Claim{}
		p.member.Stir()
	}
}

// review reports whether the pledge stands, and otherwise lists its end.
func (p *pledge) review(now node.Time) bool {
	m, with := p.member, p.pair
	if p.stands() {
		if p.claim.Until != nil {
			with.lapsesAt = min(with.lapsesAt, now+node.AtLeast(p.claim.Until()-m.Now()))
		}
		return true
	}
	if p.claim.Holds != nil {
		m.wake(Anything)
	}
	p.claim, p.listed, with.untidy = Claim{}, true, true
	with.ends.add(m.Loop.next(), p.serial, m.State() == Gone)
	return false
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
	w := &Watch{route: m.routeTo(from), pair: with, serial: t.serial, since: t.since, every: every, opened: m.Loop.driver.Now()}
	with.watch(w, trip)
	m.newest, m.watches = w, append(m.watches, w)
	m.Stir()
	return w
}

// Stretch is how much longer than usual anything may take, for the load of the node's own process.
func (m *Member) Stretch() time.Duration {
	if m == nil {
		return 0
	}
	return stretchAt(m.Loop.driver.Load())
}
