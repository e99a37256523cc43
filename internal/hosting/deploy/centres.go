package deploy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files/words"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// losses says, for each centre, what would stop without it.
func (l *Layout) losses(p *plan.Plan, inv *inventory.Inventory) (notes []string) {
	var centres []string
	var apis []node.ID
	nodes, within := l.nodes(), map[string][]node.ID{}
	for _, m := range inv.Machines {
		if m.Centre != "" && !slices.Contains(centres, m.Centre) {
			centres = append(centres, m.Centre)
		}
		within[m.Centre] = append(within[m.Centre], nodes[m.Name]...)
		apis = append(apis, withRole(nodes[m.Name], node.RoleOperator)...)
	}
	for _, centre := range centres {
		notes = append(notes, fmt.Sprintf("losing centre %s would %s", centre, l.loss(p, within[centre], len(apis))))
	}
	return notes
}

func withRole(nodes []node.ID, roles ...node.Role) []node.ID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id node.ID) bool { return !slices.Contains(roles, id.Role()) })
}

func (l *Layout) loss(p *plan.Plan, lost []node.ID, apis int) string {
	agents := map[int][]node.ID{}
	for _, id := range withRole(lost, node.RoleAgent) {
		agents[id.Zone()] = append(agents[id.Zone()], id)
	}
	var stops, zones, mends []string
	var surplus []node.ID
	for _, zone := range p.InService() {
		if z, spare := zone.Index, (zone.Agents-1)/2; len(agents[z]) > spare {
			zones, surplus = append(zones, zone.Name), append(surplus, agents[z][spare:]...)
		}
	}
	if len(zones) > 0 {
		stops = append(stops, fmt.Sprintf("%d of %s (%s)", len(zones), words.Count(len(p.InService()), "zone"), words.List(zones, 5)))
		mends = append(mends, "To keep them going, name these agents in the nodes of machines in other centres: "+Spaced(surplus))
	}
	if apis > 0 && len(withRole(lost, node.RoleOperator)) == apis {
		stops, mends = append(stops, "every API"), append(mends, "To give orders without it, add an API elsewhere")
	}
	if field := l.unserved(lost); len(field) > 0 {
		stops = append(stops, words.Count(len(field), "gateway"))
	}
	if len(stops) == 0 {
		return "stop nothing"
	}
	return strings.Join(slices.Insert(mends, 0, "stop "+strings.Join(stops, ", and ")), ". ")
}
