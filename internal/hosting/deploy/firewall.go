package deploy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// anywhere stands for the address of a machine that dials out. NAT may give it any host and any port.
const anywhere = "*:*"

// End is one end of a flow: a machine, and the host:port at which the others reach it.
type End struct{ Machine, Address string }

func (e End) compare(other End) int {
	return cmp.Or(cmp.Compare(e.Machine, other.Machine), cmp.Compare(e.Address, other.Address))
}

// Flow is the datagrams from a port of one machine to a port of another.
type Flow struct{ From, To End }

// Flows lists every flow between the layout's machines, each way by itself.
func (l *Layout) Flows() []Flow {
	machines, addresses := map[node.ID]string{}, map[node.ID]string{}
	for machine, configs := range l.machines {
		for _, c := range configs {
			machines[c.Node] = machine
			for _, peer := range c.Peers { // a node's own file has only the address that it binds
				addresses[peer.ID] = cmp.Or(peer.Address, anywhere)
			}
		}
	}
	flows := map[Flow]bool{}
	for machine, configs := range l.machines {
		for _, c := range configs {
			for _, peer := range c.Peers {
				if machines[peer.ID] != machine {
					flows[Flow{End{machine, addresses[c.Node]}, End{machines[peer.ID], addresses[peer.ID]}}] = true
				}
			}
		}
	}
	return slices.SortedFunc(maps.Keys(flows), func(a, b Flow) int { return cmp.Or(a.From.compare(b.From), a.To.compare(b.To)) })
}
