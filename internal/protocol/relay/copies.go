package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// copies is what a node knows of other processes that may use its relay, besides its twin.
type copies struct {
	// earlierMayRun is set unless its last life ran in this very place, and so has ended.
	earlierMayRun bool
	// post is that place. The last life that the leader knows of may have been elsewhere, with another disk.
	post uint64
	// displaced is set from when it leaves the relay to another, until its next grant.
	displaced bool
	// log names the last that has told it of a removed standby.
	log uint64
	// By quietAt, the last write of any other has landed.
	quietAt node.Time
}

// Doubled tells the node that another process runs it too.
//
// A relay may take only one connection. So a relay's node that an API or an agent finds to run twice hangs up if it has had no grant for 7 s, or 67 s
// on a metered link. One that its own leader refuses does so at once. It first sees its own write or lease to its end, and dials again at its next grant.
//
//reference:protocol A node that runs twice
func (n *Node) Doubled(now node.Time) {
	s, patience := &n.state, hangUpAfter
	if n.cfg.Metered {
		patience += node.MeteredSilence
	}
	if now >= max(s.grantedAt, n.lastWord(now))+patience {
		n.copies.leaveRelay(n)
	}
}

// hearRefusal takes in an agent's word that it keeps to another copy. A follower may do so while the leader keeps to this one.
func (c *copies) hearRefusal(now node.Time, n *Node, m *link.Message) {
	if m.From == n.leader.Leader && m.SentAfter > n.state.grantedAt {
		c.leaveRelay(n)
	} else {
		n.Doubled(now)
	}
}

func (c *copies) leaveRelay(n *Node) {
	s := &n.state
	mayHaveToFallBack := s.spec.leases(s.Group) && !s.alone && !s.foreign
	line, connects := s.relay.(sharedRelay).Relay.(device.Line)
	if !connects || n.cfg.Paired || s.fenced || s.write != nil || mayHaveToFallBack {
		return
	}
	c.displaced = true
	line.HangUp()
}

// hearOfCopies takes in a grant of the leader that the node follows.
func (n *Node) hearOfCopies(now node.Time, g *wire.Grant) {
	c := &n.copies
	if c.displaced {
		c.displaced, n.state.stale, n.state.looked = false, true, false
	}
	if g.TwinBefore != 0 && g.TwinBefore != c.log {
		c.log, c.quietAt = g.TwinBefore, now+node.AtMost(node.LongestRight+n.spec.WriteBound)
	}
	if g.Outwait > 0 && (c.earlierMayRun || g.EarlierPost != c.post) {
		c.quietAt = max(c.quietAt, now+node.AtMost(g.Outwait))
		if !n.state.readable {
			n.state.doubtReading() // the wait for a held write starts with a reading, and must not come after this one
		}
	}
}

// outwaitCopies unsettles the device until the others can write no more. The node's own write ends first.
func (n *Node) outwaitCopies() {
	if s := &n.state; s.write == nil {
		s.quietUntil = max(s.quietUntil, n.copies.quietAt)
	}
}
