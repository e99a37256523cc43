package operator

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Undecided returns what a zone's leader has read, if that is every device and the mode is unknown all the same.
// Nothing then moves until an operator states a mode, or a person sets the relays.
func Undecided(zone *plan.Zone, view *wire.View) (g switching.Reading, undecided bool) {
	m := &view.Modes
	if !m.Unknown || m.Stated || !view.AllRead || len(view.Relays) != len(zone.Relays) || len(view.Sites) != len(zone.Sites) {
		return g, false
	}
	g = switching.Reading{Zone: zone, Out: switching.Nobody}
	if m.Out != 0 {
		g.Out = m.Out.Index()
	}
	for r := range zone.Relays {
		group := zone.Relays[r].Default()
		if len(zone.Relays[r].Others) > 0 {
			group = max(group, view.Relays[r].Group)
		}
		g.Groups = append(g.Groups, group)
	}
	for i := range view.Sites {
		g.Positions = append(g.Positions, view.Sites[i].Position)
	}
	return g, len(g.In()) != 1
}

// Needed returns the mode that a switch which is Away needs, if any is. If it has one for a fire day too,
// that is the one that the relays can reach, or else the one that fewer of them are off.
func Needed(g switching.Reading) (mode int, away bool) {
	i := slices.Index(g.Positions, plan.Away)
	if i < 0 {
		return 0, false
	}
	site := g.Zone.Sites[i].Index
	plain, fireDay := g.Zone.ModeOf(site), g.Zone.ModeFrom(g.Zone.ForFastTrip(), site)
	if order, found := g.Towards(plain); found {
		return g.Zone.ModeFor(site, order, order), true
	}
	if fireDay != 0 && len(g.Off(fireDay)) < len(g.Off(plain)) {
		return fireDay, true
	}
	return plain, true
}
