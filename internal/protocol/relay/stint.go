package relay

import (
	"math"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// One of a relay's two nodes serves it only in a stint of its own. It starts each as if it had no memory of the device, since
// its twin may have moved that, and writes only under a right that a grant has given it. zone/stints.go is the other half.

// hangUpAfter is how long a node keeps its line with no word from a leader. A relay may have only one connection, and a node
// that is cut off cannot be told that its twin needs it. It outlasts the wait between a leader's questions, and an election.
const hangUpAfter = 7 * time.Second

// redialWithin is how long after such a word it dials again if its connection breaks. Its twin takes over no sooner, and is then the likely cause.
const redialWithin = 2 * time.Second

// A node whose leader knows of no twin is the sole one. Neither that nor standingBy is the number of a stint.
const sole, standingBy = 0, math.MaxUint64

// twinFact is set from a leader's word that the node has a twin, until a log that knows its mode says that it is alone.
const twinFact node.Fact = "has_twin"

// ledFact names the plan under which a paired node has last heard a leader. A fence clears it.
const ledFact node.Fact = "led_under_plan"

func (n *Node) planTag() uint64 { return digest([]any{n.cfg.Plan, n.cfg.Turn}) }

// stint is a node's standing.
type stint struct {
	number uint64
	// heardAt is the earliest that the leader can have sent its last grant.
	heardAt node.Time
	// looksUntil is set by an operator who needs a reading while no leader can have one made.
	looksUntil node.Time
	onLine     bool
	// right is the last moment at which a write may leave, or 0.
	right node.Time
	// orphaned is set while a command from before this stint has yet to be answered.
	orphaned bool
}

// sharedRelay is a node's device. Every write goes through it, even a probe that no grant has asked for.
type sharedRelay struct {
	device.Relay
	node *Node
}

// Do implements device.Relay.
func (r sharedRelay) Do(command device.Command) {
	if r.node.needsRight(command) {
		command.By = min(command.By, r.node.stint.right)
	}
	r.Relay.Do(command)
}

// needsRight reports whether a command may leave only under the newest right. A sole node's move expires with its own grant, and
// its fallback needs none. But its probe would undo the move of a standby that has been added meanwhile.
func (n *Node) needsRight(command device.Command) bool {
	probes := command.Op == device.Select && command.Group == n.state.Group && !n.state.undoing()
	mayGetStandby := !n.spec.Leased() && !n.cfg.Metered
	return n.stint.number != sole || (probes && mayGetStandby)
}

// followStint takes in the leader's newest grant, and reports whether the node serves. Only one in full names the stint.
// Machines are reloaded one by one, so it is the leader's word that counts, and not whether the node is itself paired.
func (n *Node) followStint(g *wire.Grant) bool {
	if named := g.Stint != 0 || g.Certificate != nil; named && g.Stint != n.stint.number {
		n.beginStint(n.state.grantedAt, g.Stint)
		if g.Stint == sole && g.Unknown && n.cfg.Memory.Get(twinFact) != 0 {
			n.state.quietUntil += node.AtMost(node.LongestRight) // only the lost log knew of the twin's rights
		}
	}
	if n.stint.number == sole && !g.Unknown {
		n.cfg.Memory.Set(twinFact, 0)
	}
	n.newest, n.stint.right = g.Number, max(n.stint.right, g.Until)
	return n.stint.number != standingBy
}

// standBy takes in a leader's word that the node does not serve. That has the number of the relay's last grant, which it follows.
func (n *Node) standBy(now node.Time, from node.ID, boot uint64, g *wire.Grant) {
	if n.state.pending && n.state.command.Op != device.Read {
		return // an answer says that the node will write no more, so the leader must ask again once that write has left
	}
	term := n.leader.Term
	if !n.leader.Admit(&n.cfg, from, boot, g.Term, g.Certificate) || (g.Term == term && g.Number < n.newest) {
		return
	}
	n.newest = g.Number
	if n.stint.number != standingBy {
		n.beginStint(now, standingBy)
	}
	n.witness(g)
	n.link.Send(now, from, &wire.RelayReport{
		Term: g.Term, Answered: g.Number, Epoch: n.witnessed(), Unsure: true,
		Out: n.out, OutBefore: n.outBefore, Chosen: plan.Group(n.cfg.Memory.Get(chosenFact)),
	})
}

// beginStint keeps only what the node knows of its peers and its disk.
func (n *Node) beginStint(now node.Time, number uint64) {
	if n.witnessed() != 0 {
		n.leader.Store(&n.cfg, n.witnessed()) // it is still a witness of that
	}
	if number != sole {
		n.cfg.Memory.Set(twinFact, 1)
	}
	last := n.state
	n.rest.bond.End()
	*n = Node{
		cfg: n.cfg, spec: n.spec, pass: n.pass, link: n.link, leader: n.leader, ahead: n.ahead, missed: n.missed, bypasses: n.bypasses,
		fence: n.fence, keeping: n.keeping, newest: n.newest, board: n.board, greeted: n.greeted, wear: n.wear, evidence: n.evidence, stays: n.stays.afresh(),
		copies: copies{earlierMayRun: n.copies.earlierMayRun, post: n.copies.post},
		keptAt: n.keptAt, lastKept: n.lastKept, rest: rest{member: n.rest.member}, stint: stint{number: number, onLine: n.stint.onLine, orphaned: last.pending},
	}
	n.state = newState(now, &n.spec, last.relay) // which waits W for the twin's last write
	n.state.fenced, n.state.stale, n.state.grantedAt = last.fenced, true, now
	if last.pending {
		n.state.pending, n.state.sent = true, now
	}
	if !n.cfg.Paired {
		n.cfg.Memory.Set(placeFact, 0)
		n.recall(now)
	}
	n.post(new(wire.RelayReport))
}

// discards reports whether the device's next answer is to a command from before this stint.
func (n *Node) discards() bool {
	orphaned := n.stint.orphaned
	if orphaned {
		n.stint.orphaned, n.state.pending = false, false
	}
	return orphaned
}

// lookFor has the first node read its relay for an operator, from a rollout's fence until the first leader after it.
// A node that has only lost its leader must assume that its twin has the line.
func (n *Node) lookFor(now node.Time, asker node.ID) {
	if !n.cfg.Paired || n.cfg.ID.IsStandby() || asker.Role() != node.RoleOperator {
		return
	}
	if n.cfg.Memory.Get(ledFact) != n.planTag() {
		n.stint.looksUntil = now + hangUpAfter
	}
}

// dateWord follows a grant. One that has waited out a freeze must not make the node dial, or it would take the line from its twin.
// A grant can also seem that old after a long silence. A greeting lets the leader date its next.
func (n *Node) dateWord(now node.Time, m *link.Message) {
	if !n.cfg.Paired || n.stint.number == standingBy || m.From != n.leader.Leader {
		return
	}
	n.stint.heardAt = max(n.stint.heardAt, m.SentAfter)
	if now >= n.lastWord(now)+hangUpAfter {
		n.link.Send(now, m.From, nil)
	}
}

// lastWord is when the leader last showed that it counts on the node.
func (n *Node) lastWord(now node.Time) node.Time {
	return max(n.stint.heardAt, n.rest.bond.Watch.Stood(now))
}

// lineUntil is how long the node has a use for its device.
func (n *Node) lineUntil(now node.Time) node.Time {
	switch {
	case n.copies.displaced:
		return 0
	case !n.cfg.Paired:
		return node.Never
	case n.stint.number == standingBy:
		return n.stint.looksUntil
	}
	return max(n.stint.looksUntil, n.lastWord(now)+hangUpAfter)
}

func (n *Node) wantsLine(now node.Time) bool { return now < n.lineUntil(now) }

// keepLine hangs up once the node has no use for its device, and returns until when it has one. The next command dials again.
func (n *Node) keepLine(now node.Time) (until node.Time) {
	until = n.lineUntil(now)
	if !n.cfg.Paired {
		return until
	}
	line := n.state.relay.(sharedRelay).Relay.(device.Line)
	heard := max(n.lastWord(now), n.state.grantedAt) // by its arrival, or on a slow link no grant would be new enough
	line.RedialUntil(max(n.stint.looksUntil, heard+redialWithin))
	switch wanted := now < until; {
	case wanted && !n.stint.onLine:
		n.state.stale, n.state.looked = true, false
	case !wanted && n.stint.onLine:
		line.HangUp()
	}
	n.stint.onLine = now < until
	return until
}

// Right is the last moment at which a paired node may write, or 0. A simulation compares it with the log.
func Right(n *Node) node.Time { return n.stint.right }

// showsLeaderWaits reports whether a grant is new enough for a move to be repeated on it. One that has waited out a freeze is not.
func showsLeaderWaits(now node.Time, m *link.Message) bool {
	return now-m.SentAfter < node.LongestRight-repeatFor
}
