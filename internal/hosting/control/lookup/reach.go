package lookup

import (
	"slices"
)

// Touched names the feeders that an order to a site, a transfer or an island acts on: those that it is on, and those whose currents it moves.
func (n *Names) Touched(site int) []string {
	planned := &n.Plan.Sites[site]
	return n.NamesOf(slices.Concat(n.Feeders(planned), planned.Zones))
}

// NamesOf names those of some zones that are in service, once each.
func (n *Names) NamesOf(zones []int) (names []string) {
	for _, zone := range slices.Compact(slices.Sorted(slices.Values(zones))) {
		if zone >= len(n.Plan.Zones) {
			names = append(names, "a feeder of a later plan")
		} else if _, serves := n.zoneNamed[n.Plan.Zones[zone].Name]; serves {
			names = append(names, n.Plan.Zones[zone].Name)
		}
	}
	return names
}
