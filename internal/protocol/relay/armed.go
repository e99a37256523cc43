package relay

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An armed grant waits until the relays that it comes after have posted the reports on which the leader would have sent it.
// To the leader it is only a late message. Until then the node neither stores nor reads for it, and does not answer.

// join takes the node's place on its process's board, if there is one.
func (n *Node) join() {
	if n.cfg.Board != nil {
		n.board = n.cfg.Board.Join(n.cfg.Plan, n.cfg.ID, n)
	}
}

// HearPosting implements node.Listener. It wakes a node whose armed grant may now be cued, or void.
func (n *Node) HearPosting(relay int, p node.Posting) {
	if n.armed == nil {
		return
	}
	awaited := slices.ContainsFunc(n.armed.After, func(c wire.Cue) bool { return c.Relay == relay })
	if awaited || p.Local {
		n.cfg.Wake()
	}
}

// post shows the neighbours a report that goes to the leader.
func (n *Node) post(r *wire.RelayReport) {
	if n.board == nil {
		return
	}
	p := node.Posting{Term: r.Term, Answered: r.Answered, Local: r.Local}
	if !r.Unsure && !r.Local && !r.Found {
		p.Group = r.Group
	}
	n.board.Post(n.cfg.ID.Index(), p)
}

// cued reports whether each move that a grant comes after has been made.
func (n *Node) cued(g *wire.Grant) bool {
	postings := n.board.Postings()
	return !slices.ContainsFunc(g.After, func(c wire.Cue) bool {
		if c.Relay >= len(postings) {
			return true
		}
		p := postings[c.Relay]
		return p.Term != g.Term || p.Answered < c.Number || p.Group != c.Group
	})
}

// meetsPerson reports whether a neighbour has told a grant's leader of a person at a relay in service.
func (n *Node) meetsPerson(g *wire.Grant) bool {
	for r, p := range n.board.Postings() {
		if p.Local && p.Term == g.Term && node.Relay(n.leader.Zone, r) != g.Out {
			return true
		}
	}
	return false
}

// watchGrants voids a move that may no longer be made, and lets an armed one go. It returns when the next expires.
func (n *Node) watchGrants(now node.Time) node.Time {
	next := node.Never
	for _, g := range [...]*wire.Grant{n.waiting, n.armed} {
		switch {
		case g == nil || g.Group == plan.Inactive:
		case now > g.Expiry() || (g.Armed() && (n.board == nil || n.meetsPerson(g))):
			g.Group = plan.Inactive // it now only asks for a report, which tells the leader
		case g.Expiry() != node.Never:
			next = min(next, g.Expiry()+1)
		}
	}
	if g := n.armed; g != nil && (g.Group == plan.Inactive || n.cued(g)) {
		n.armed = nil
		n.queue(g)
	}
	return next
}

// Armed is the grant that waits for its cues, or nil. A simulation times that wait.
func Armed(n *Node) *wire.Grant { return n.armed }
