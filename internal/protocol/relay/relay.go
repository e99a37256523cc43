// Package relay is the state machine beside each protection relay.
//
// It takes a group only from a grant that a certificate backs, and keeps it only until its
// deadline. The deadline is a promise both ways: the relay goes to its default by itself no
// sooner than that, and no later than its stagger after. It never moves earlier, across
// restarts too: a primary that starts assumes the latest deadline that its previous life
// could have had, and so needs no disk.
package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// reselectInterval paces attempts on a device that is not on the group it was given.
	reselectInterval = 100 * time.Millisecond
	// loneHold is the lease of every relay under the lone-fallback control.
	loneHold = 5 * time.Second
)

// Relay is a node.Machine.
type Relay struct {
	cfg    node.Config
	spec   Spec
	link   *link.Link
	device Device
	leader node.Allegiance
	ahead  ahead

	// answered is the newest grant dealt with, in the leader's term.
	answered uint64
	epoch    uint64
	deadline node.Time
	// lone replaces the deadline under the lone-fallback control.
	lone node.Time

	// wanted is the group last selected, and on is the one that the device was last seen on.
	wanted, on      plan.Group
	cause           node.Cause
	selected, since node.Time
	wear            wear

	greeted, reportDue bool
	reported           wire.RelayReport
}

// New returns a relay that has just started.
func New(now node.Time, cfg node.Config, spec Spec, device Device) *Relay {
	r := &Relay{
		cfg: cfg, spec: spec, link: link.New(cfg), device: device, deadline: now, cause: node.CauseStart,
		leader: node.Allegiance{Zone: cfg.ID.Zone(), Agents: spec.Agents}, ahead: ahead{signed: map[int]*wire.Signed{}},
	}
	if spec.Primary {
		r.deadline += spec.Hold
	}
	return r
}

// Deadline is when the lease ends, on the relay's own clock.
func (r *Relay) Deadline() node.Time { return r.deadline }

// Receive implements node.Machine.
func (r *Relay) Receive(now node.Time, datagram []byte) {
	m, ok := r.link.Open(now, datagram)
	if !ok {
		return
	}
	r.govern(now) // a woken relay looks at its deadline before anything else
	switch body := wire.Decode(m.Body).(type) {
	case *wire.Grant:
		if c := body.Certificate; c == nil || len(c.Signatures) >= node.Majority(r.spec.Agents) {
			r.take(now, m.From, body)
		} else if m.From == r.leader.Leader && c.Leader == m.From.Index() {
			r.ahead.grant = body
		}
	case *wire.Signed:
		if m.From == node.Agent(r.leader.Zone, m.From.Index()) {
			r.ahead.signed[m.From.Index()] = body
		}
	case *wire.Notice:
		if m.From == r.leader.Leader && r.stays(body.Group) && r.witnessed(body) {
			r.adopt(body.Epoch)
		}
	}
	if g := r.ahead.complete(r.spec.Agents); g != nil && r.names(g.Certificate, g.Group) {
		r.cfg.Outside.Emit(node.Completed{Certificate: *g.Certificate})
		r.take(now, node.Agent(r.leader.Zone, g.Certificate.Leader), g)
	}
}

// take deals with a grant if it is the leader's newest.
func (r *Relay) take(now node.Time, from node.ID, body *wire.Grant) {
	term := r.leader.Term
	if r.leader.Admit(&r.cfg, from, body.Term, body.Certificate) && (body.Term > term || body.Number > r.answered) {
		r.answered, r.reportDue = body.Number, true
		// The certificate that has just shown a new leader also serves as its first notice.
		if c, i := body.Certificate, r.cfg.ID.Index(); body.Term > term && i < len(c.Groups) && r.stays(c.Groups[i]) {
			r.adopt(c.Epoch)
		}
		r.obey(now, body)
	}
}

// stays reports whether an epoch that names this group can be taken up without a grant. After a
// start, only a grant shows that an epoch is no older than one held before.
func (r *Relay) stays(group plan.Group) bool {
	return r.epoch != 0 && r.on == r.wanted && group == r.on
}

// obey accepts a grant whole, or refuses it for good.
func (r *Relay) obey(now node.Time, g *wire.Grant) {
	if g.Group == plan.Inactive || g.Group > r.spec.Default || g.Stamp > now {
		return
	}
	deadline := max(r.deadline, g.Stamp+min(g.Hold, r.spec.Hold))
	if deadline <= now && g.Group != r.spec.Default {
		return
	}
	// Signatures take a while to check, so that comes first: a pickup could begin meanwhile.
	c, moving := g.Certificate, g.Group != r.wanted
	named := c != nil && (c.Epoch > r.epoch || moving && c.Epoch == r.epoch) && r.names(c, g.Group)
	if moving {
		state := r.device.State(now)
		if !named || state.Busy || state.Pending || g.Group < r.wanted && r.wear.resting(now, r.since, &r.spec) {
			return
		}
	}
	if named {
		r.adopt(c.Epoch)
	}
	if moving {
		r.choose(now, g.Group, node.CauseGrant)
	}
	r.deadline, r.lone = deadline, now+loneHold
}

// names reports whether a certificate gives the relay this group.
func (r *Relay) names(c *node.Certificate, group plan.Group) bool {
	index := r.cfg.ID.Index()
	return index < len(c.Groups) && c.Groups[index] == group && c.Verify(r.cfg.Keys, r.cfg.Plan, r.leader.Zone, r.spec.Agents)
}

// witnessed reports whether a majority is behind a notice that the leader has sent in its term.
func (r *Relay) witnessed(n *wire.Notice) bool {
	if n.Term != r.leader.Term || n.Leader != r.leader.Leader.Index() {
		return false
	}
	last := -1
	for _, w := range n.Witnesses {
		// Ascending order shows that no agent counts twice.
		if w.Agent <= last || w.Agent >= r.spec.Agents || w.Agent == n.Leader ||
			!r.link.Vouched(node.Agent(r.leader.Zone, w.Agent), n.Claim, w.Voucher) {
			return false
		}
		last = w.Agent
	}
	return 1+len(n.Witnesses) >= node.Majority(r.spec.Agents)
}

func (r *Relay) adopt(epoch uint64) {
	if epoch > r.epoch {
		r.epoch = epoch
		r.cfg.Outside.Emit(node.Adopted{Epoch: epoch})
	}
}

func (r *Relay) choose(now node.Time, group plan.Group, cause node.Cause) {
	r.wanted, r.cause, r.selected = group, cause, now
	r.device.Select(now, group)
	r.observe(now)
}

func (r *Relay) observe(now node.Time) State {
	state := r.device.State(now)
	if state.Group != r.on {
		cause := r.cause
		if state.Group != r.wanted {
			cause = node.CauseOutside
		}
		r.on, r.since, r.reportDue = state.Group, now, true
		r.wear.count(now, &r.spec)
		r.cfg.Outside.Emit(node.Switched{Group: r.on, Epoch: r.epoch, Cause: cause})
	}
	return state
}

// govern falls back when the lease is over and keeps the device on the wanted group.
// It returns when it must next look.
func (r *Relay) govern(now node.Time) node.Time {
	state := r.observe(now)
	deadline := r.deadline
	if r.cfg.Control == node.LoneFallback && r.lone != 0 {
		deadline = r.lone
	}
	next := node.Never
	switch {
	case r.wanted == r.spec.Default:
	case now < deadline:
		next = deadline
	case state.Busy && now < deadline+r.spec.Stagger:
		// No live pickup outlasts the stagger, so one that does is left over from a freeze.
		next = deadline + r.spec.Stagger
	case r.wanted == plan.Inactive:
		r.choose(now, r.spec.Default, node.CauseStart)
	default:
		r.choose(now, r.spec.Default, node.CauseFallback)
	}
	if r.wanted == plan.Inactive || r.on == r.wanted {
		return next
	}
	if !state.Busy && !state.Pending && now >= r.selected+reselectInterval {
		r.choose(now, r.wanted, r.cause)
	}
	return min(next, now+reselectInterval)
}

// Step implements node.Machine.
func (r *Relay) Step(now node.Time) node.Time {
	next := r.govern(now)
	if !r.greeted {
		r.greeted = true
		for i := range r.spec.Agents {
			r.link.Send(now, node.Agent(r.leader.Zone, i), nil)
		}
	}
	state := r.device.State(now)
	unsure := state.Pending || r.wanted != plan.Inactive && r.on != r.wanted
	resting := r.wear.resting(now, r.since, &r.spec)
	if rested := r.since + r.spec.Dwell; now < rested {
		next = min(next, rested)
	}
	freed := r.reported.Busy && !state.Busy || r.reported.Resting && !resting || r.reported.Unsure != unsure
	if r.leader.Leader != 0 && (r.reportDue || freed) {
		r.reportDue = false
		r.reported = wire.RelayReport{
			Term: r.leader.Term, Answered: r.answered, Epoch: r.epoch, Group: r.on,
			Since: now - r.since, Remaining: max(0, r.deadline-now),
			Busy: state.Busy, Resting: resting, Unsure: unsure,
		}
		r.link.Send(now, r.leader.Leader, &r.reported)
	}
	return next
}
