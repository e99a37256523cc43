package deploy

import (
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
)

// Differences lists all that people must do to equipment, and what the zones can no longer do. It counts the other relays.
func (c *Change) Differences() (changes []api.Change, same int) {
	from, to, rewired := c.From.Plan, c.To.Plan, planner.Rewired(c.From.Grid, c.To.Grid)
	breakers := planner.NewBreakers(c.From.Grid, c.To.Grid)
	say := func(name, what string) { changes = append(changes, api.Change{Name: name, What: what}) }
	before, after := new(plan.Roster).With(from), new(plan.Roster).With(to)
	for i := range from.Sites {
		switch site, j := &from.Sites[i], after.Site(&from.Sites[i]); {
		case j < 0 && site.Transfer:
			say(site.Name, "goes: it must be in its normal position from step 1")
		case j < 0:
			say(site.Name, "goes: disconnect it before step 1")
		case site.Refused == "" && to.Sites[j].Refused != "":
			say(site.Name, "will be refused: "+to.Sites[j].Refused)
		}
	}
	for i := range to.Sites {
		switch site := &to.Sites[i]; {
		case before.Site(site) >= 0:
		case site.Transfer:
			say(site.Name, "is new: it must stay in its normal position until after the last step")
		default:
			say(site.Name, "is new: it must not connect before change-grid")
		}
	}
	for _, zone := range to.Zones {
		if before.Zone(zone) < 0 {
			say(zone.Name, "is a new feeder: it must stay dead until change-grid, and is on no standing order's list")
		}
	}
	for _, is := range c.To.Grid.Sites {
		if i := slices.IndexFunc(c.From.Grid.Sites, func(was grid.Site) bool { return was.Name == is.Name }); i >= 0 && !c.sameSite(c.From.Grid.Sites[i], is) {
			say(is.Name, "changes: it must stay as it is until change-grid")
		}
	}
	for _, z := range c.Route.Zones {
		old, next := from.Zones[z], to.ZoneNamed(from.Zones[z].Name)
		if next == nil {
			say(old.Name, "goes: its relays must protect until it is switched off, at change-grid. Its agents stay, and keep its record")
			continue
		}
		for _, mode := range old.Modes {
			if _, kept := next.ModeNamed(mode.Name); !kept {
				say(next.Name, "will lose its mode "+mode.Name)
			}
		}
		for i := range old.Relays {
			if next.RelayNamed(old.Relays[i].Name) == nil {
				say(old.Relays[i].Name, "goes: it must protect until change-grid")
			}
		}
		for i := range next.Relays {
			r, was := &next.Relays[i], before.Relay(z, next.Relays[i].Name)
			if breakers[r.Name] {
				say(r.Name, "has a new breaker: make that change as it is loaded, and not before")
			}
			switch {
			case was < 0:
				say(r.Name, "is new: it must stay bypassed until change-grid")
			case rewired[r.Name]:
				say(r.Name, "has new CTs or a new type: make that change as it is loaded, and not before")
			case !planner.SameSettings(&old.Relays[was], r):
				say(r.Name, "has new settings")
			case r.Leased() && losesPass(old, next, r.Name):
				say(r.Name, "keeps its settings, but must be commissioned again")
			case !breakers[r.Name]:
				same++
			}
		}
	}
	return changes, same
}

// sameSite compares buses by name, since the two grids may number them otherwise.
func (c *Change) sameSite(was, is grid.Site) bool {
	moved := c.From.Grid.Buses[was.Bus].Name != c.To.Grid.Buses[is.Bus].Name
	was.Bus = is.Bus
	return !moved && reflect.DeepEqual(was, is)
}
