package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// The modes whose names have a meaning.
const (
	// Normal is the mode that every zone has: the ladders.
	Normal = "normal"
	// FastTrip is the one for a day of fire risk, and HeadAlone one in which only the head trips.
	FastTrip  = "fast-trip"
	HeadAlone = FastTrip + "-head"
	// NoReclose stands in for a fast trip that cannot be had. It stops reclosing, and is not fast.
	NoReclose = "no-reclose"
)

// Kind says what begins a mode.
type Kind string

// The kinds.
const (
	// Ordered modes begin on an operator's order.
	Ordered Kind = "order"
	// Restoration modes begin when a tie asks to close. The feeder that it takes over has one, and so has the supplier.
	Restoration Kind = "restoration"
	// Island modes begin when a boundary asks to form one, or reports that it has.
	Island Kind = "island"
)

// Mode is another default for each of a zone's relays, and the proven way there from normal's defaults.
// The way back is the same order in reverse, and one mode leads to another only through normal, unless its order Extends that.
type Mode struct {
	// Name is unique in the zone. A switch's mode has the switch's name.
	Name string `json:"name"`
	// Kind is what begins it: "order", "restoration" or "island".
	Kind Kind `json:"kind"`
	// Switch is the place among the plan's sites of the switch that may be away once every move is made. An ordered mode has none.
	Switch int `json:"switch,omitempty"`
	// From names the mode from which its moves start, and to which they return, if that is not normal.
	From string `json:"from,omitempty"`
	// Isolated says that the switch must not be at home from the first move there to the last move back.
	Isolated bool `json:"isolated,omitempty"`
	// GivesUp names what it no longer rides through or does, such as "inrush".
	GivesUp []string `json:"gives_up,omitempty"`
	// LongestS is the longest that a fault within the grid's resistances is proven to wait for its trip, once every move is made.
	// The breaker's own time comes on top. It is 0 in a plan of an earlier release, which proved none.
	LongestS float64 `json:"longest_s,omitempty"`
	// Unbacked lists the relays that, in the mode or on the way to it, clear a fault which their backup is not proven to clear in time.
	Unbacked []int `json:"unbacked,omitempty"`
	// GroundOhm is the resistance to which ground faults are proven to be seen, if that is above the grid's.
	GroundOhm float64 `json:"ground_ohm,omitempty"`
	// Sheds lists the places among the plan's sites of the machines that an island's switchgear must keep off while it is not at home.
	Sheds []int `json:"sheds,omitempty"`
	// Spares lists the relays of which any one may be bypassed. The others are then proven in the same order, and in normal.
	Spares []int `json:"spares,omitempty"`
	// Moves are a partial order. Every set of them that includes whatever its members come after is safe indefinitely.
	Moves []Move `json:"moves"`
	// SideSteps are for the relays that would otherwise reclose while the change is held up.
	SideSteps []SideStep `json:"side_steps,omitempty"`

	// without lists the relays whose moves have been taken out. They count as on normal's defaults.
	without []int
}

// Move takes a relay to a default that it has not had before in this change.
type Move struct {
	Relay int   `json:"relay"`
	To    Group `json:"to"`
	// After lists earlier moves that must be made first. The relay's own earlier moves go without saying.
	After []int `json:"after,omitempty"`
}

// Position is where a switch stands. Each closed position needs a permit, and Open needs none.
type Position uint8

// The positions.
const (
	// Home is the normal topology.
	Home Position = iota
	// Open has the load cut off and locked out on both sides.
	Open
	// Away has it fed through the tie, or by the island's battery.
	Away
)

// Groups is how many groups the relay has, in all modes.
func (r *Relay) Groups() Group { return Group(len(r.Ladder) + len(r.Others)) }

// Fallback is where a group leads without a lease. A default is its own.
func (r *Relay) Fallback(g Group) Group { return max(g, r.Default()) }

// ModeNamed returns a mode's number: 0 for normal, and otherwise its place in Modes plus 1.
func (z *Zone) ModeNamed(name string) (number int, found bool) {
	number = 1 + slices.IndexFunc(z.Modes, func(m Mode) bool { return m.Name == name })
	return number, number > 0 || name == Normal
}

// ModeName undoes ModeNamed.
func (z *Zone) ModeName(number int) string {
	if number == 0 {
		return Normal
	}
	return z.Modes[number-1].Name
}

// ModeOf is the number of the mode that a switch needs in this zone, from normal. With 0, normal covers it.
func (z *Zone) ModeOf(site int) int { return z.ModeFrom(0, site) }

// Sheds lists the machines that a switch must keep off while it is not Home.
func (z *Zone) Sheds(site int) []int {
	if mode := z.ModeOf(site); mode > 0 {
		return z.Modes[mode-1].Sheds
	}
	return nil
}

// NormalCovers reports whether a site is a transfer that may be in force on normal's groups.
func (p *Plan) NormalCovers(index int) bool {
	site := &p.Sites[index]
	return site.Transfer && site.Refused == "" && !slices.ContainsFunc(site.Zones, func(z int) bool { return p.Zones[z].ModeOf(site.Index) > 0 })
}

// MayBypass reports whether any of some modes, by their numbers, spares a relay.
func (z *Zone) MayBypass(relay int, modes ...int) bool {
	return slices.ContainsFunc(modes, func(mode int) bool { return slices.Contains(z.Modes[mode-1].Spares, relay) })
}

// Sparable reports whether any mode spares a relay.
func (z *Zone) Sparable(relay int) bool {
	return slices.ContainsFunc(z.Modes, func(m Mode) bool { return slices.Contains(m.Spares, relay) })
}

// Without returns the mode less a relay's moves. What waited for one of those waits for all that it waited for.
func (m *Mode) Without(relay int) *Mode {
	less := *m
	less.Moves = nil
	if m.From != "" {
		less.without = append(slices.Clip(m.without), relay)
	}
	less.SideSteps = slices.DeleteFunc(slices.Clone(m.SideSteps), func(s SideStep) bool { return s.Relay == relay })
	// stands[i] has the new numbers of the moves that stand for move i, and own those for the relay's last.
	stands, own := make([][]int, len(m.Moves)), []int(nil)
	for i, move := range m.Moves {
		var after []int
		for _, earlier := range move.After {
			after = append(after, stands[earlier]...)
		}
		if move.Relay == relay {
			own = slices.Concat(own, after)
			stands[i] = own
			continue
		}
		slices.Sort(after)
		stands[i], less.Moves = []int{len(less.Moves)}, append(less.Moves, Move{move.Relay, move.To, slices.Compact(after)})
	}
	return &less
}

// Paths gives each relay's defaults from its base's to the mode's.
func (z *Zone) Paths(m *Mode) [][]Group {
	paths := make([][]Group, len(z.Relays))
	for r, start := range z.Ends(z.baseOf(m)) {
		paths[r] = []Group{start}
	}
	for _, r := range m.without {
		if within(r, len(paths)) {
			paths[r][0] = z.Relays[r].Default()
		}
	}
	for _, move := range m.Moves {
		paths[move.Relay] = append(paths[move.Relay], move.To)
	}
	return paths
}

// Uses says what each of a relay's Others is for: the modes that end on it, or else that it is a side step or a bridge.
func (z *Zone) Uses(relay int) []string {
	planned := &z.Relays[relay]
	ending := make([][]string, len(planned.Others))
	for _, mode := range z.Modes {
		last := planned.Default()
		for _, move := range mode.Moves {
			if move.Relay == relay {
				last = move.To
			}
		}
		if i := int(last) - len(planned.Ladder) - 1; i >= 0 {
			ending[i] = append(ending[i], mode.Name)
		}
	}
	uses := make([]string, len(ending))
	for i, names := range ending {
		if z.IsSideStep(relay, planned.Default()+Group(i+1)) {
			names = append(names, OneShot)
		}
		uses[i] = cmp.Or(strings.Join(names, ", "), "bridge")
	}
	return uses
}

// Waves gives each move its place, from 1, in the longest chain of moves that ends with it.
func (m *Mode) Waves() []int {
	waves, last := make([]int, len(m.Moves)), map[int]int{}
	for i, move := range m.Moves {
		waves[i] = last[move.Relay] + 1
		for _, before := range move.After {
			waves[i] = max(waves[i], waves[before]+1)
		}
		last[move.Relay] = waves[i]
	}
	return waves
}

func (z *Zone) validateMode(index int) error {
	m := &z.Modes[index]
	if number, _ := z.ModeNamed(m.Name); number != index+1 || m.Name == Normal || m.Name == "" {
		return errors.New("needs a name of its own")
	}
	if err := z.validateBase(m); err != nil {
		return err
	}
	switch m.Kind {
	case Ordered:
		if m.Isolated {
			return errors.New("has no switch to isolate it")
		}
	case Restoration, Island:
		if z.ModeFrom(z.baseOf(m), m.Switch) != index+1 || !slices.ContainsFunc(z.Sites, func(s Site) bool { return s.Index == m.Switch && s.Control == Switched }) {
			return fmt.Errorf("site %d is no switch of its own", m.Switch)
		}
	default:
		return fmt.Errorf("unknown kind %q", m.Kind)
	}
	if slices.ContainsFunc(slices.Concat(m.Spares, m.Unbacked), func(r int) bool { return !within(r, len(z.Relays)) }) {
		return errors.New("it names a relay that the zone does not have")
	}
	for _, site := range m.Sheds {
		if m.Kind != Island || !slices.ContainsFunc(z.Sites, func(s Site) bool { return s.Index == site && !s.Transfer }) {
			return fmt.Errorf("it cannot shed site %d", site)
		}
	}
	for i, move := range m.Moves {
		switch {
		case !z.isOther(move.Relay, move.To):
			return fmt.Errorf("move %d is to no other default of a relay", i)
		case slices.ContainsFunc(m.Moves[:i], func(o Move) bool { return o.Relay == move.Relay && o.To == move.To }):
			return fmt.Errorf("move %d visits a group twice", i)
		case slices.ContainsFunc(move.After, func(before int) bool { return !within(before, i) }):
			return fmt.Errorf("move %d waits for one that is not before it", i)
		}
	}
	return z.validateSideSteps(m)
}

// isOther reports whether the zone has a relay, and that has a group among its Others.
func (z *Zone) isOther(relay int, group Group) bool {
	return within(relay, len(z.Relays)) && group > z.Relays[relay].Default() && group <= z.Relays[relay].Groups()
}
