package deploy

import (
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
)

// listMachines tells each API which nodes every machine runs.
func (l *Layout) listMachines(inv *inventory.Inventory) {
	var listed []nodeconfig.Machine
	nodes := l.nodes()
	for _, m := range inv.Machines {
		if len(nodes[m.Name]) > 0 {
			listed = append(listed, nodeconfig.Machine{Name: m.Name, Centre: m.Centre, Metered: m.Metered, Nodes: nodes[m.Name], API: inv.URLOn(&m)})
		}
	}
	for _, configs := range l.machines {
		for _, c := range configs {
			if c.API != nil {
				c.Machines = listed
			}
		}
	}
}
