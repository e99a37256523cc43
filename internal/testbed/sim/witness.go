package sim

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// noteSave keeps a site's word of a save until its writes are over.
func (p *process) noteSave(event node.Event) {
	if saved, ok := event.(node.Saved); ok && p.station.run.Leases {
		p.memory.saves = append(p.memory.saves, saved)
	}
}

// noteWitness records what the site's next life would then know.
func (p *process) noteWitness() {
	m, s := &p.memory, p.station
	if len(m.saves) == 0 || !m.live.Kept() {
		return
	}
	next := &node.Config{Memory: node.NewMemory(m.facts, false, nil)}
	for _, saved := range m.saves {
		term := (&node.KnownLeader{Zone: saved.Zone}).Known(next, 0).Term
		s.Add(&history.Record{At: s.now, Kind: history.Witnessed, Node: p.id, Zone: saved.Zone, Epoch: saved.Epoch, Term: term})
	}
	m.saves = nil
}
