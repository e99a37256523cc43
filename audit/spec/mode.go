package spec

import (
	"fmt"
	"slices"
)

// Mode is a partial order of moves from normal's defaults.
type Mode struct {
	Name, Kind string
	// From names the mode from whose defaults it starts, if that is not normal.
	From string
	// Switch is the site that may be away once every move is made. If Isolated, it may not be home after the first.
	Switch   int
	Isolated bool
	// Unbacked are the primaries whose backups need not clear their faults.
	Unbacked []int
	// GivesUp may name "line fuses".
	GivesUp []string `json:"gives_up"`
	// Spares are the relays of which one may be bypassed.
	Spares []int
	Moves  []struct {
		Relay, To int
		After     []int
	}
	// SideSteps are groups on which a relay may wait for its first move.
	SideSteps []SideStep `json:"side_steps"`
}

// SideStep is to a copy of a relay's normal default that does not reclose.
type SideStep struct {
	Relay, To int
}

// Normal is the mode with no moves.
const Normal = "normal"

// Switched is the control of a site that is a switch of feeders with modes.
const Switched = "switch"

// A switch's positions.
const (
	Home = iota
	Open
	Away
)

// Anywhere is the group of a relay that a person has or that is bypassed, and of which nothing is promised.
const Anywhere = -1

// Mode returns the mode of that name, or nil.
func (z *Zone) Mode(name string) *Mode {
	if i := slices.IndexFunc(z.Modes, func(m Mode) bool { return m.Name == name }); i >= 0 {
		return &z.Modes[i]
	} else if name == Normal {
		return &Mode{Name: Normal, Kind: "order"}
	}
	return nil
}

// ForFire reports whether a mode is one of those for a day of fire risk.
func ForFire(name string) bool {
	return name == "fast-trip" || name == "fast-trip-head" || name == "no-reclose"
}

// ForOrder returns the mode that an order takes, or nil.
func (z *Zone) ForOrder(name string) *Mode {
	if name == "fast-trip" && z.Mode(name) == nil {
		return z.Mode("no-reclose")
	}
	return z.Mode(name)
}

// Serving returns the mode in which the zone must be for a switch to be away.
func (z *Zone) Serving(site int) *Mode {
	if i := slices.IndexFunc(z.Modes, func(m Mode) bool { return m.Kind != "order" && m.From == "" && m.Switch == site }); i >= 0 {
		return &z.Modes[i]
	}
	return z.Mode(Normal)
}

// ServingOn is Serving, or the switch's mode from fast trip if relays on these groups are in that.
func (z *Zone) ServingOn(site int, groups []int) *Mode {
	if i := slices.IndexFunc(z.Modes, func(m Mode) bool { return m.From != "" && m.Switch == site && z.In(&m, groups) }); i >= 0 {
		return &z.Modes[i]
	}
	return z.Serving(site)
}

// starts gives each relay's default before a mode's first move.
func (z *Zone) starts(m *Mode) []int {
	if m.From != "" {
		return z.Defaults(z.Mode(m.From))
	}
	groups := make([]int, len(z.Relays))
	for i := range groups {
		groups[i] = len(z.Relays[i].Ladder)
	}
	return groups
}

// Defaults gives each relay's default in a mode.
func (z *Zone) Defaults(m *Mode) []int {
	groups := z.starts(m)
	for _, move := range m.Moves {
		groups[move.Relay] = move.To
	}
	return groups
}

// In reports whether relays on these groups have made all of a mode's moves, and no other.
func (z *Zone) In(m *Mode, groups []int) bool {
	for i, due := range z.Defaults(m) {
		if groups[i] != Anywhere && z.Relays[i].Fallback(groups[i]) != due {
			return false
		}
	}
	return true
}

// Unbacked reports whether relays on these groups are in, or on the way to, a mode that names one of them as that.
func (z *Zone) Unbacked(relay int, groups []int) bool {
	return !z.In(z.Mode(Normal), groups) && slices.ContainsFunc(z.Modes, func(m Mode) bool { return slices.Contains(m.Unbacked, relay) && z.reaches(&m, groups) })
}

// Spares reports whether relays on these groups are in normal, or in or on the way to a mode that is proven without one of them.
func (z *Zone) Spares(relay int, groups []int) bool {
	return z.In(z.Mode(Normal), groups) || slices.ContainsFunc(z.Modes, func(m Mode) bool { return slices.Contains(m.Spares, relay) && z.reaches(&m, groups) })
}

// Disorder describes why no proven change of mode passes through these groups and positions, or is empty.
func (z *Zone) Disorder(groups []int, position func(site int) int) string {
	for _, site := range z.Sites {
		if m := z.ServingOn(site.Index, groups); site.Control == Switched && position(site.Index) == Away && !z.In(m, groups) {
			return fmt.Sprintf("%s is away, and %s is on %v, not in %s", site.Name, z.Name, groups, m.Name)
		}
	}
	if z.In(z.Mode(Normal), groups) {
		return ""
	}
	for i, group := range groups {
		if z.Relays[i].Leased(group) {
			return fmt.Sprintf("r%d.%d has a lease, and %s is on %v", z.Index, i, z.Name, groups)
		}
	}
	if slices.ContainsFunc(z.Modes, func(m Mode) bool { return z.reaches(&m, groups) && (!m.Isolated || position(m.Switch) != Home) }) {
		return ""
	}
	return fmt.Sprintf("no mode of %s passes through %v with its switches as they are", z.Name, groups)
}

// reaches reports whether the groups come from moves that include all that they wait for.
func (z *Zone) reaches(m *Mode, groups []int) bool {
	made, arrived := make([]bool, len(m.Moves)), map[int]bool{}
	for i, move := range slices.Backward(m.Moves) {
		arrived[move.Relay] = arrived[move.Relay] || groups[move.Relay] == move.To
		made[i] = arrived[move.Relay]
	}
	starts := z.starts(m)
	for i, group := range groups {
		unmoved := group == starts[i] || slices.Contains(m.SideSteps, SideStep{i, group})
		if group != Anywhere && !unmoved && !arrived[i] {
			return false
		}
	}
	for i, move := range m.Moves {
		ready := !slices.ContainsFunc(move.After, func(before int) bool { return !made[before] })
		if groups[move.Relay] == Anywhere {
			made[i] = ready // what waits for it still waits for what it does
		} else if made[i] && !ready {
			return false
		}
	}
	return true
}

// BeatsFuse says whether a relay on a group need not wait for a device beyond it: that is a fuse, and the group is of a mode that gives those up.
func (z *Zone) BeatsFuse(relay, group int, beyond *Settings) bool {
	for _, mode := range z.Modes {
		for _, move := range mode.Moves {
			if move.Relay == relay && move.To == group && slices.Contains(mode.GivesUp, "line fuses") {
				return beyond.Phase.melts()
			}
		}
	}
	return false
}
