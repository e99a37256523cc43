package agent

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A machine that returns with an old folder may run a relay's node that has been moved elsewhere, and an agent that still sends to it.
// So agents tell each other how often their folders have each node moved, and help no fellow to lead before it has heard that.
// An agent whose own count is lower has an old address, and has no word with that node. It then makes way, as if it were cut off.
//
// The log does not keep the counts. If the deployment's folder is itself restored, they may fall, and must then not lock a node out.

// tellPlacementsEvery is for a fellow that is not heard.
// One whose word keeps a node out is asked as often. That word does not count while it has been silent for wordLapses.
// A leader has a living majority, so the word of a dead agent is never needed.
const tellPlacementsEvery, wordLapses = 5 * time.Second, 15 * time.Second

// placements is that exchange.
type placements struct {
	link    *link.Link
	fellows []node.ID
	// own is what the agent's folder says. Its edition is 0 while there has been nothing to tell.
	own     []node.Placement
	edition uint64
	// heard has each fellow's last word. What an earlier boot has told stands until the next has spoken.
	heard  map[node.ID]wire.Placements
	tellAt node.Time
	// objectors are the fellows that have a newer place for some node, with when each last spoke.
	objectors map[node.ID]node.Time
}

func newPlacements(l *link.Link, cfg *node.Config, zone *plan.Zone) placements {
	fellows := slices.DeleteFunc(node.Agents(zone), func(id node.ID) bool { return id == cfg.ID })
	return placements{link: l, fellows: fellows, own: cfg.Moved, edition: uint64(min(len(cfg.Moved), 1)), heard: map[node.ID]wire.Placements{}, objectors: map[node.ID]node.Time{}}
}

// Reconfigure takes up a reload: the relays that have standbys, and the nodes that have been moved.
func (a *Agent) Reconfigure(standbys []int, moved []node.Placement) {
	a.replica.ReplaceWitnesses(standbyNodes(a.zone, a.cfg.Standbys), standbyNodes(a.zone, standbys))
	a.greeted = a.greeted && slices.Equal(standbys, a.cfg.Standbys)
	a.cfg.Standbys, a.cfg.Moved = standbys, moved
	a.placements.reload(moved)
}

// reload forgets the fellows' words too. Those that live reply to the new edition.
func (p *placements) reload(moved []node.Placement) {
	if !slices.Equal(moved, p.own) {
		p.own, p.edition, p.tellAt = moved, p.edition+1, 0
		clear(p.heard)
		clear(p.objectors)
		p.link.Shun(nil)
	}
}

// lacks reports whether a fellow has yet to hear the present edition.
func (p *placements) lacks(fellow node.ID) bool { return p.heard[fellow].Has < p.edition }

func (p *placements) isOfLastBoot(fellow node.ID) bool {
	return p.heard[fellow].Edition == 0 && len(p.heard[fellow].Moved) > 0
}

// hear takes in any message of a fellow's.
func (p *placements) hear(now node.Time, m *link.Message, body codec.Value) {
	if m.NewBoot {
		p.heard[m.From] = wire.Placements{Moved: p.heard[m.From].Moved}
	}
	if _, objects := p.objectors[m.From]; objects {
		p.objectors[m.From] = now
		p.shunOldNodes(now)
	}
	word, tells := body.(*wire.Placements)
	if !tells {
		if p.lacks(m.From) || p.isOfLastBoot(m.From) {
			p.tell(now, m.From, false)
		}
		return
	}
	if last := p.heard[m.From]; word.Edition >= last.Edition {
		p.heard[m.From] = wire.Placements{Edition: word.Edition, Has: max(word.Has, last.Has), Moved: word.Moved}
		delete(p.objectors, m.From)
		if p.newerAt(m.From) != nil {
			p.objectors[m.From] = now
		}
		p.shunOldNodes(now)
	}
	if !word.Reply {
		p.tell(now, m.From, true)
	}
}

func (p *placements) tell(now node.Time, to node.ID, reply bool) {
	p.link.Send(now, to, &wire.Placements{Edition: p.edition, Has: p.heard[to].Edition, Moved: p.own, Reply: reply})
}

// repeat tells the fellows that are not heard, and returns when that is next due.
func (p *placements) repeat(now node.Time) node.Time {
	if len(p.objectors) == 0 && (p.edition == 0 || !slices.ContainsFunc(p.fellows, p.lacks)) {
		return node.Never
	}
	if now < p.tellAt {
		return p.tellAt
	}
	for _, fellow := range p.fellows {
		if _, objects := p.objectors[fellow]; objects || p.lacks(fellow) {
			p.tell(now, fellow, false)
		}
	}
	p.shunOldNodes(now)
	p.tellAt = now + tellPlacementsEvery
	return p.tellAt
}

// newerAt lists the nodes for which a fellow has a newer place.
func (p *placements) newerAt(fellow node.ID) (nodes []node.ID) {
	for _, placed := range p.heard[fellow].Moved {
		isKnown := func(own node.Placement) bool { return own.Node == placed.Node && own.Moves >= placed.Moves }
		if placed.Node.Role() == node.RoleRelay && !slices.ContainsFunc(p.own, isKnown) {
			nodes = append(nodes, placed.Node)
		}
	}
	return nodes
}

// shunOldNodes has the link drop those of the living fellows.
func (p *placements) shunOldNodes(now node.Time) {
	old := map[node.ID]bool{}
	for fellow, spokeAt := range p.objectors {
		if now-spokeAt >= wordLapses {
			continue
		}
		for _, id := range p.newerAt(fellow) {
			old[id] = true
		}
	}
	p.link.Shun(old)
}
