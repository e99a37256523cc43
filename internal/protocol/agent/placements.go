package agent

import (
	"slices"
	"time"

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
	// edition is that of the agent's own. It is 0 while there has been nothing to tell.
	edition uint64
	// heard has each fellow's last word. What an earlier boot has told stands until the next has spoken.
	heard  map[node.ID]wire.Placements
	tellAt node.Time
}

// Reconfigure takes up a reload: the relays that have standbys, and the nodes that have been moved.
func (a *Agent) Reconfigure(standbys []int, moved []node.Placement) {
	a.replica.ReplaceWitnesses(standbyNodes(a.zone, a.cfg.Standbys), standbyNodes(a.zone, standbys))
	a.greeted = a.greeted && slices.Equal(standbys, a.cfg.Standbys)
	a.cfg.Standbys = standbys
	if !slices.Equal(moved, a.cfg.Moved) {
		a.cfg.Moved = moved
		a.placements = placements{edition: a.placements.edition + 1, heard: map[node.ID]wire.Placements{}} // the living fellows reply
		a.shunOldNodes()
	}
}

func newPlacements(moved []node.Placement) placements {
	return placements{edition: uint64(min(len(moved), 1)), heard: map[node.ID]wire.Placements{}}
}

func (p *placements) lacks(fellow node.ID) bool { return p.heard[fellow].Has < p.edition }

func (p *placements) isOfLastBoot(fellow node.ID) bool {
	return p.heard[fellow].Edition == 0 && len(p.heard[fellow].Moved) > 0
}

// hearPlacements takes in any message of a fellow's, and reports whether the replica may have it.
func (a *Agent) hearPlacements(now node.Time, m *link.Message, body codec.Value) bool {
	p := &a.placements
	if m.NewBoot {
		p.heard[m.From] = wire.Placements{Moved: p.heard[m.From].Moved}
	}
	word, tells := body.(*wire.Placements)
	if last := p.heard[m.From]; tells && word.Edition >= last.Edition {
		p.heard[m.From] = wire.Placements{Edition: word.Edition, Has: max(word.Has, last.Has), Moved: word.Moved}
		a.shunOldNodes()
	}
	if asks := tells && !word.Reply; asks || (!tells && (p.lacks(m.From) || p.isOfLastBoot(m.From))) {
		a.tellPlacements(now, m.From, asks)
	}
	return !p.lacks(m.From) || a.leader != nil || m.From == a.replica.Leader()
}

func (a *Agent) tellPlacements(now node.Time, to node.ID, reply bool) {
	p := &a.placements
	a.link.Send(now, to, &wire.Placements{Edition: p.edition, Has: p.heard[to].Edition, Moved: a.cfg.Moved, Reply: reply})
}

// repeatPlacements returns when it is next due.
func (a *Agent) repeatPlacements(now node.Time) node.Time {
	p := &a.placements
	if p.edition == 0 {
		return node.Never
	}
	next := node.Never
	for i := range a.zone.Agents {
		fellow := node.Agent(a.zone.Index, i)
		if fellow == a.cfg.ID || !p.lacks(fellow) {
			continue
		}
		if next = p.tellAt; now >= p.tellAt {
			a.tellPlacements(now, fellow, false)
			next = now + tellPlacementsEvery
		}
	}
	if next != node.Never {
		p.tellAt = next
	}
	return next
}

// shunOldNodes has the link drop the nodes for which a fellow has a newer place.
func (a *Agent) shunOldNodes() {
	own := map[node.ID]uint64{}
	for _, placed := range a.cfg.Moved {
		own[placed.Node] = placed.Moves
	}
	old := map[node.ID]bool{}
	for _, word := range a.placements.heard {
		for _, placed := range word.Moved {
			if placed.Node.Role() == node.RoleRelay && placed.Moves > own[placed.Node] {
				old[placed.Node] = true
			}
		}
	}
	a.link.Shun(old)
}
