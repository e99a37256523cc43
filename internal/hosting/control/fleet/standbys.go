package fleet

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// survivor is the one of a relay's two nodes that would stay, if the other would go.
func (o *outage) survivor(z *picture.Zone, relay int) (id node.ID, one bool) {
	id = node.Relay(z.Plan.Index, relay)
	if o.goes[id] {
		id = id.Twin()
	}
	return id, z.Paired(relay) && !o.goes[id] && o.goes[id.Twin()]
}

// successorsToReach has, for an agent that stays in each zone, the nodes that would have to take a relay over.
// Nothing else shows that they run, since a leader has no word with a node that only stands by.
func (o *outage) successorsToReach() map[node.ID][]node.ID {
	successors := map[node.ID][]node.ID{}
	for _, z := range o.zones {
		prober := o.prober(z)
		for r := range z.Plan.Relays {
			if id, one := o.survivor(z, r); one && prober != 0 && id != z.Serving(r) {
				successors[prober] = append(successors[prober], id)
			}
		}
	}
	return successors
}

// prober is a zone's leader if that stays, or else another that does. It is 0 if there is none.
func (o *outage) prober(z *picture.Zone) node.ID {
	if z.View != nil && !o.goes[z.IDs[z.View.Certificate.Leader]] {
		return z.IDs[z.View.Certificate.Leader]
	}
	staying := o.staying(z.IDs)
	if i := slices.IndexFunc(staying, func(id node.ID) bool { return !isSilent(z, id) }); i >= 0 {
		return staying[i]
	}
	return 0
}

// fate is what an outage does to a relay.
type fate int

const (
	untouched fate = iota
	takenOver
	unserved
)

func (o *outage) fateOf(z *picture.Zone, relay int) fate {
	principal := node.Relay(z.Plan.Index, relay)
	id, one := o.survivor(z, relay)
	switch {
	case !one && o.goes[principal]:
		return unserved
	case !one:
		return untouched
	case z.View == nil:
		return unserved
	}
	switch heard := &z.View.Relays[relay]; {
	case id == z.Serving(relay) && (heard.Unreadable || !z.Words[relay].Silent):
		return untouched
	case slices.ContainsFunc(z.IDs, func(agent node.ID) bool { return o.succeeding.Reached(agent, id) }):
		return takenOver
	}
	return unserved
}

// strandsAny reports whether a relay's other node would stay, but cannot be counted on.
func (o *outage) strandsAny(z *picture.Zone) bool {
	for r := range z.Plan.Relays {
		if _, one := o.survivor(z, r); one && o.fateOf(z, r) == unserved {
			return true
		}
	}
	return false
}

// relaysWith names those of a zone's relays that would meet a fate.
func (o *outage) relaysWith(z *picture.Zone, f fate) (names []string) {
	for r := range z.Plan.Relays {
		if o.fateOf(z, r) == f {
			names = append(names, z.Plan.Relays[r].Name)
		}
	}
	return names
}
