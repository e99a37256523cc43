package sim

import (
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// noteChoice records that a relay's node, within one life, has ceased to keep a person's group.
func (p *process) noteChoice() {
	n, is := p.machine.(*relay.Node)
	switch s := p.station; {
	case !is, !s.run.Leases:
	case relay.KeepsChoice(n):
		p.keptChoice = n
	case p.keptChoice == n:
		p.keptChoice = nil
		s.Add(&history.Record{At: s.now, Kind: history.TakenBack, Node: p.id})
	}
}
