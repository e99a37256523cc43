package achieved

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Position is where a site stands, given what a zone has of it. Only a switch with logged permits has a position there.
// Any other transfer counts as away once it is asked for.
func Position(site *plan.Site, logged plan.Position, status plan.Status) plan.Position {
	if site.Transfer && site.Control != plan.Switched && status.Connected {
		return plan.Away
	}
	return logged
}

// Uncovered names the switches that are closed where a zone's groups are not proven for that. position is by a site's place in the zone.
func Uncovered(zone *plan.Zone, m node.Modes, position func(place int) plan.Position) (names []string) {
	for i := range zone.Sites {
		if site := &zone.Sites[i]; site.Transfer && !covers(zone, m, site, position(i)) {
			names = append(names, site.Name)
		}
	}
	return names
}

func covers(zone *plan.Zone, m node.Modes, site *plan.Site, position plan.Position) bool {
	switch {
	case position == plan.Open:
		return true
	case position == plan.Home:
		mustBeOpen := zone.IsFor(m.In, site.Index) && zone.Modes[m.In-1].Isolated
		return !mustBeOpen || m.Unknown
	case site.Refused != "":
		return false
	case site.Control != plan.Switched:
		return m.In == 0
	}
	mode := zone.ModeFor(site.Index, m.In, m.Ordered)
	inItsMode := m.In == mode && m.Phase == node.Closed
	// With no mode of its own, only its permit shows that the relays are on groups which allow for it.
	allowedFor := mode != 0 || (m.Serves == node.Site(site.Index) && m.Away)
	proven := m.Out == 0 || (mode != 0 && zone.MayBypass(m.Out.Index(), mode))
	return inItsMode && allowedFor && proven
}
