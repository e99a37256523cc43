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
const tellPlacementsEvery = 5 * time.Second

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
}

func newPlacements(l *link.Link, cfg *node.Config, zone *plan.Zone) placements {
	fellows := slices.DeleteFunc(node.Agents(zone), func(id node.ID) bool { return id == cfg.ID })
	return placements{link: l, fellows: fellows, own: cfg.Moved, edition: uint64(min(len(cfg.Moved), 1)), heard: map[node.ID]wire.Placements{}}
}

// Reconfigure takes up a reload: the relays that have standbys, and the nodes that have been moved.
func (a *Agent) Reconfigure(standbys []int, moved []node.Placement) {
	a.replica.ReplaceWitnesses(standbyNodes(a.zone, a.cfg.Standbys), standbyNodes(a.zone, standbys))
	a.greeted = a.greeted && slices.Equal(standbys, a.cfg.Standbys)
	a.cfg.Standbys = standbys
	a.placements.reload(moved)
}

// reload forgets the fellows' words too. Those that live reply to the new edition.
func (p *placements) reload(moved []node.Placement) {
	if !slices.Equal(moved, p.own) {
		p.own, p.edition, p.tellAt = moved, p.edition+1, 0
		clear(p.heard)
		p.shunOldNodes()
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
	word, tells := body.(*wire.Placements)
	if !tells {
		if p.lacks(m.From) || p.isOfLastBoot(m.From) {
			p.tell(now, m.From, false)
		}
		return
	}
	if last := p.heard[m.From]; word.Edition >= last.Edition {
		p.heard[m.From] = wire.Placements{Edition: word.Edition, Has: max(word.Has, last.Has), Moved: word.Moved}
		p.shunOldNodes()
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
	if p.edition == 0 || !slices.ContainsFunc(p.fellows, p.lacks) {
		return node.Never
	}
	if now < p.tellAt {
		return p.tellAt
	}
	for _, fellow := range p.fellows {
		if p.lacks(fellow) {
			p.tell(now, fellow, false)
		}
	}
	p.tellAt = now + tellPlacementsEvery
	return p.tellAt
}

// shunOldNodes has the link drop the nodes for which a fellow has a newer place.
func (p *placements) shunOldNodes() {
	own := map[node.ID]uint64{}
	for _, placed := range p.own {
		own[placed.Node] = placed.Moves
	}
	old := map[node.ID]bool{}
	for _, word := range p.heard {
		for _, placed := range word.Moved {
			if placed.Node.Role() == node.RoleRelay && placed.Moves > own[placed.Node] {
				old[placed.Node] = true
			}
		}
	}
	p.link.Shun(old)
}
