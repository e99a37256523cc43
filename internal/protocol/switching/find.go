package switching

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// The rule for a zone whose log is new. It never guesses: it stays in the one mode that its relays and switches are all in,
// or goes to a mode that an operator has stated, by a proven order. Modes are given by their numbers, and normal is 0.

// Reading is what the devices of a zone say.
type Reading struct {
	Zone *plan.Zone
	// Groups has each relay's default, and Positions each switch's position at its place among the zone's sites.
	Groups    []plan.Group
	Positions []plan.Position
	// Out is the relay that is bypassed, whose group is no evidence, or Nobody.
	Out int
}

// ClosedAgainst returns the place of a switch that is closed where a mode does not cover it, or Nobody.
func ClosedAgainst(zone *plan.Zone, mode int, positions []plan.Position) int {
	for i := range zone.Sites {
		own := zone.ModeOf(zone.Sites[i].Index) == mode || zone.IsFor(mode, zone.Sites[i].Index)
		switch {
		case zone.Sites[i].Control != plan.Switched:
		case positions[i] == plan.Away && !own:
			return i
		case positions[i] == plan.Home && own && mode != 0 && zone.Modes[mode-1].Isolated:
			return i
		}
	}
	return Nobody
}

// On places the relays on a mode's order, and reports whether they lie on it.
func (g Reading) On(mode int) (*Change, bool) {
	s, moves := Standing{Zone: g.Zone}, new(plan.Mode)
	if mode != 0 {
		moves = g.Zone.Modes[mode-1].Without(g.Out)
	}
	for r, group := range g.Groups {
		if r == g.Out {
			group = g.Zone.Relays[r].Default()
		}
		s.Relays = append(s.Relays, Stand{May: []plan.Group{group}})
	}
	order, lies := s.on(moves)
	// A side step counts as the default on other orders, but only a change that has it can take the relay off it again.
	for r := 0; lies && r < len(s.Relays); r++ {
		lies = slices.Contains(order.relays[r].path, s.Relays[r].May[0])
	}
	return order, lies
}

// Normal reports whether every relay is on normal's default.
func (g Reading) Normal() bool {
	_, lies := g.On(0)
	return lies
}

// In lists the modes that the relays and switches are all in. Normal is listed alone, since a mode with its groups needs no change.
func (g Reading) In() (modes []int) {
	for mode := range len(g.Zone.Modes) + 1 {
		order, lies := g.On(mode)
		if !lies || !order.Complete() || ClosedAgainst(g.Zone, mode, g.Positions) != Nobody || g.atHome(mode) {
			continue
		}
		if modes = append(modes, mode); mode == 0 {
			break
		}
	}
	return modes
}

// atHome reports whether a mode is that of a switch which is Home.
func (g Reading) atHome(mode int) bool {
	for i := range g.Zone.Sites {
		if g.Zone.IsFor(mode, g.Zone.Sites[i].Index) {
			return g.Positions[i] == plan.Home
		}
	}
	return false
}

// Towards returns the mode by whose order the relays can go to another. If they are all in normal, that is 0.
func (g Reading) Towards(goal int) (order int, found bool) {
	switch {
	case ClosedAgainst(g.Zone, goal, g.Positions) != Nobody:
		return 0, false
	case g.Normal():
		return 0, true
	case g.proves(goal):
		return goal, true
	}
	return g.Proven()
}

// Proven returns a mode on whose order the relays lie, and which is proven as the switches stand and without the relay that is out.
func (g Reading) Proven() (order int, found bool) {
	for mode := range len(g.Zone.Modes) + 1 {
		if g.proves(mode) {
			return mode, true
		}
	}
	return 0, false
}

func (g Reading) proves(mode int) bool {
	order, lies := g.On(mode)
	onNormalsCurves := lies && plan.ForFire(g.Zone.ModeName(mode)) && order.NoneBeyond(g.Zone.HaltedEnds(mode))
	return lies && (g.Spares(mode) || onNormalsCurves) && ClosedAgainst(g.Zone, mode, g.Positions) == Nobody
}

// Spares reports whether a mode is proven without the relay that is out, if any is.
func (g Reading) Spares(mode int) bool {
	return g.Out == Nobody || mode == 0 || g.Zone.MayBypass(g.Out, mode)
}

// Off lists the relays in service that are not on their defaults for a mode.
func (g Reading) Off(mode int) (relays []int) {
	for r, group := range g.Defaults(mode) {
		if r != g.Out && group != g.Groups[r] {
			relays = append(relays, r)
		}
	}
	return relays
}

// Defaults lists each relay's default in a mode.
func (g Reading) Defaults(mode int) (groups []plan.Group) {
	moves := new(plan.Mode)
	if mode != 0 {
		moves = &g.Zone.Modes[mode-1]
	}
	for _, path := range g.Zone.Paths(moves) {
		groups = append(groups, path[len(path)-1])
	}
	return groups
}
