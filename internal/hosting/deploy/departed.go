package deploy

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// departures has, by machine, the nodes that have left it and have not been revoked since. It may still have their secrets.
// A machine that has lost all its nodes stays listed, so that its revocation can be given again.
type departures map[string][]node.ID

// setDeparted lists all but some.
func (d *Deployment) setDeparted(all departures, drop func(machine string, id node.ID) bool) {
	d.Departed = nil
	for machine, nodes := range all {
		nodes = slices.DeleteFunc(append([]node.ID{}, nodes...), func(id node.ID) bool { return drop(machine, id) })
		if len(nodes) == 0 && d.Machines[machine] != nil {
			continue
		}
		if d.Departed == nil {
			d.Departed = departures{}
		}
		d.Departed[machine] = nodes
	}
}

// noteDepartures leaves out a node that has gone altogether, since its key goes with it. An API's tokens do not.
func (d *Deployment) noteDepartures(before *Deployment, gone []node.ID) {
	had := departures{}
	for _, some := range []departures{before.Departed, before.Machines} {
		for machine, nodes := range some {
			had[machine] = append(had[machine], nodes...)
		}
	}
	d.setDeparted(had, func(machine string, id node.ID) bool {
		return slices.Contains(d.Machines[machine], id) || slices.Contains(gone, id) && !isAPI(id)
	})
}

// SelectExposed is Select, but a machine also stands for the nodes whose secrets it may have kept.
func (d *Deployment) SelectExposed(patterns []string) ([]node.ID, error) {
	return d.selectWith(d.Departed, patterns)
}
