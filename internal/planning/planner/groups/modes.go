package groups

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// none is the element of a group that does not trip.
const none = "none"

// word is a mode's name as the column mode has it, where spaces lie between names.
func word(name string) string { return strings.Join(strings.Fields(name), "_") }

func (g *group) isNormal() bool { return len(g.modes) == 0 || slices.Contains(g.modes, plan.Normal) }

func keywords() []string {
	return []string{plan.Normal, plan.FastTrip, plan.HeadAlone, plan.NoReclose, modes.Bridge, plan.OneShot}
}

// modeNamed undoes word, for a mode of one feeder. A name may be in any letter case, so long as it then fits only one.
func (t *Table) modeNamed(row sheet.Row, text string, feeder int) string {
	switches := t.switches[strings.ToLower(text)]
	names := slices.DeleteFunc(keywords(), func(name string) bool { return !strings.EqualFold(text, name) })
	for _, s := range switches {
		if s.from == feeder || s.to == feeder {
			names = append(names, s.name)
		}
	}
	if exact := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return word(name) != text }); len(exact) > 0 {
		names = exact
	}
	switch {
	case len(names) == 1:
		return names[0]
	case len(names) > 1:
		row.Failf("mode", "%q fits each of %q", text, names)
	case len(switches) > 0:
		row.Failf("mode", "%q is a transfer or an island of another feeder", text)
	}
	return text
}

// CheckNames refuses a grid in which a table could not tell a switch's mode from another mode of its feeders.
//
// No transfer or island may be named exactly as a built-in mode, or as `bridge`.
//
//reference:modes Your own groups
func CheckNames(g *grid.Grid) error {
	t := New(g)
	t.listSwitches()
	for _, key := range slices.Sorted(maps.Keys(t.switches)) {
		for i, s := range t.switches[key] {
			if slices.Contains(keywords(), word(s.name)) || slices.ContainsFunc(t.switches[key][:i], func(other switchMode) bool {
				return word(other.name) == word(s.name) && (other.from == s.from || other.from == s.to || other.to == s.from || other.to == s.to)
			}) {
				return fmt.Errorf("the transfer or island %q needs another name: in %s, %s also stands for another mode of its feeder", s.name, FileName, word(s.name))
			}
		}
	}
	return nil
}

// switchMode is a mode that a transfer or an island begins, and its feeders.
type switchMode struct {
	name     string
	from, to int
}

func (t *Table) listSwitches() {
	t.switches = map[string][]switchMode{}
	add := func(s switchMode) {
		key := strings.ToLower(word(s.name))
		t.switches[key] = append(t.switches[key], s)
	}
	for _, transfer := range t.g.Transfers {
		add(switchMode{transfer.Name, transfer.From, transfer.To})
		add(switchMode{plan.FireDayName(transfer.Name), transfer.From, transfer.To})
	}
	for _, island := range t.g.Islands {
		add(switchMode{island.Name, island.Feeder, island.Feeder})
	}
}

// readModes takes the cells that describe a whole group, which any of its rows may fill.
//
// The column `mode` lists the modes that a group serves, with spaces between, or `bridge` or `one-shot`. Empty is `normal`. Write a
// space in a name as `_`. The column `fallback` is the number of the group's default, which outside `normal` is its own.
//
//reference:modes Your own groups
func (t *Table) readModes(row sheet.Row, g *group, feeder int) {
	var names []string
	for _, text := range strings.Fields(row.Text("mode")) {
		names = append(names, t.modeNamed(row, text, feeder))
	}
	slices.Sort(names)
	if names = slices.Compact(names); names != nil {
		if g.modes != nil && !slices.Equal(names, g.modes) {
			row.Failf("mode", "another row of this group says %q", strings.Join(g.modes, " "))
		}
		g.modes = names
	}
	if row.Text("fallback") != "" {
		if fallback := row.Int("fallback"); fallback < 1 || g.fallback != 0 && fallback != g.fallback {
			row.Failf("fallback", "must be a group's number, and the same in each row of this group")
		} else {
			g.fallback = fallback
		}
	}
}

// defaultOf is the number of a relay's highest group in normal, or 0.
func defaultOf(groups []group) (number int) {
	for g := range groups {
		if groups[g].isNormal() {
			number = g + 1
		}
	}
	return number
}

// checkModes refuses what the running system cannot do: only normal has groups below its default.
func checkModes(groups []group) error {
	top, served := defaultOf(groups), map[string]bool{}
	for i := range groups {
		g, number := &groups[i], i+1
		switch {
		case top == 0:
			return fmt.Errorf("has no group for the mode %s", plan.Normal)
		case g.isNormal() && g.rests:
			return fmt.Errorf("group %d does not trip, which only a group of another mode than %s may", number, plan.Normal)
		case g.isNormal() && g.fallback != 0 && g.fallback != top:
			return fmt.Errorf("group %d falls back to %d, but the default of %s is its highest group, %d; a second default needs a mode of its own", number, g.fallback, plan.Normal, top)
		case g.isNormal() && number < top && len(g.modes) > 1:
			return fmt.Errorf("group %d is leased in %s, so it cannot be the default of another mode", number, plan.Normal)
		case !g.isNormal() && (g.fallback != 0 && g.fallback != number || g.envelope != "" && g.envelope != everywhere):
			return fmt.Errorf("group %d must be its own fallback, and hold in every envelope: only %s has leased groups", number, plan.Normal)
		}
		for _, name := range g.modes {
			if served[name] && !slices.Contains([]string{plan.Normal, modes.Bridge, plan.OneShot}, name) {
				return fmt.Errorf("has two groups for the mode %s, and only %s has leased groups", name, plan.Normal)
			}
			served[name] = true
		}
	}
	return nil
}

// Restores says whether the table has a mode for a transfer.
func (t *Table) Restores(transfer int) bool {
	t.listModes()
	return t.named[t.g.Transfers[transfer].Name]
}

// MayRestoreAll says whether the table has the column mode, and no leased group or reverse element in normal, as under the scheme that leases nothing.
func (t *Table) MayRestoreAll() bool {
	t.listModes()
	return t.named[plan.Normal] && !t.coversTransfers
}

func (t *Table) listModes() {
	if t.named != nil {
		return
	}
	t.named = map[string]bool{}
	for _, groups := range t.relays {
		for i := range groups {
			reverse := groups[i].ReversePhase.PickupA+groups[i].ReverseGround.PickupA > 0
			t.coversTransfers = t.coversTransfers || groups[i].isNormal() && (i+1 < defaultOf(groups) || reverse)
			for _, name := range groups[i].modes {
				t.named[name] = true
			}
		}
	}
}

// Given returns the groups of one part's other modes.
func (t *Table) Given(s *study.Study) []modes.Given {
	given := make([]modes.Given, len(s.Part.Relays))
	for r, index := range s.Part.Relays {
		given[r].DefaultNumber = defaultOf(t.relays[index])
		for i, g := range t.relays[index] {
			if g.isNormal() {
				given[r].Stays = slices.DeleteFunc(append(given[r].Stays, g.modes...), func(name string) bool { return name == plan.Normal })
				continue
			}
			own := modes.Group{Settings: g.withShots(&t.g.Relays[index]), Number: i + 1}
			given[r].Groups = append(given[r].Groups, modes.GivenGroup{Group: own, Modes: g.modes})
		}
	}
	return given
}

// Runnable says why the groups cannot keep their numbers in a plan, where normal's come first.
func (t *Table) Runnable() error {
	for index, groups := range t.relays {
		if i := slices.IndexFunc(groups, func(g group) bool { return !g.isNormal() }); i >= 0 && i < defaultOf(groups) {
			return fmt.Errorf("relay %q: to be run, its groups for %s must have the lowest numbers, and group %d is another mode's", t.g.Relays[index].Name, plan.Normal, i+1)
		}
	}
	return nil
}

// withModes returns a ladder with the relay's other groups after it, each with the modes that it serves.
func withModes(ladder []group, zone *plan.Zone, relay int, paths [][][]plan.Group) []group {
	groups := slices.Clone(ladder)
	for i := range groups {
		groups[i].modes = []string{plan.Normal}
	}
	for _, settings := range zone.Relays[relay].Others {
		other := newGroup(settings)
		other.rests = !(&modes.Group{Settings: settings}).Trips()
		groups = append(groups, other)
	}
	for m := range zone.Modes {
		path := paths[m][relay]
		last := &groups[path[len(path)-1]-1]
		last.modes = append(last.modes, word(zone.Modes[m].Name))
	}
	for i := len(ladder); i < len(groups); i++ {
		g, number := &groups[i], plan.Group(i+1)
		passed := slices.ContainsFunc(paths, func(all [][]plan.Group) bool { return slices.Index(all[relay][:len(all[relay])-1], number) > 0 })
		if passed || g.modes == nil && !zone.IsSideStep(relay, number) {
			g.modes = append(g.modes, modes.Bridge)
		}
		if lockedOut := g.Reclosing != nil && g.Shots() == 1; lockedOut && !modes.TripsOnce(g.modes) {
			g.modes = append(g.modes, plan.OneShot)
		}
	}
	return groups
}
