package truegrid

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// switchgear is that of a transfer or an island, with the control system that asks for it. If its
// site is Switched, its node moves it. Otherwise it moves, either way, only while the site's limit
// is 1, and the request is dropped only once it is back.
type switchgear struct {
	site    *site
	feeders []int
	// restores is set for a transfer that only a restoration asks for.
	restores bool
	position plan.Position
	// wanted is set while it is asked to be Away, and byHand if that waits for no permit.
	wanted, byHand, withheld bool
	// returns is set for an island that goes Home by itself.
	returns bool
	// guard is an island's battery's.
	guard
}

func (t *switchgear) id() node.ID { return node.Site(t.site.Index) }

func (t *switchgear) forms() bool { return t.site.Island && t.position == plan.Away && !t.stopped }

func (g *Grid) addSwitchgear(s *site) error {
	t := &switchgear{site: s}
	g.switches = append(g.switches, t)
	if s.Island {
		t.feeders = []int{g.part.Grid.Islands[s.inGrid].Feeder}
		return nil
	}
	transfer := &g.part.Grid.Transfers[s.inGrid]
	t.feeders, t.restores = []int{transfer.From, transfer.To}, transfer.Restoration
	if _, err := g.part.Tree(s.inGrid); err != nil && s.Refused == "" {
		return fmt.Errorf("transfer %s: %w", transfer.Name, err)
	}
	return nil
}

func (g *Grid) switchOf(id node.ID) *switchgear {
	if i := slices.IndexFunc(g.switches, func(t *switchgear) bool { return t.id() == id }); i >= 0 {
		return g.switches[i]
	}
	return nil
}

// busy reports whether one of a switch's feeders is part of a transfer or an island.
func (g *Grid) busy(t *switchgear) bool {
	return slices.ContainsFunc(g.switches, func(other *switchgear) bool {
		if other == t && t.site.Control == plan.Switched && t.position == plan.Open {
			return t.wanted // It may ask again on its way home.
		}
		return other.shares(t) && (other.site.status.Connected || other.position != plan.Home)
	})
}

// barred reports whether another switch has one of this one's feeders Away. An interlock then keeps it from closing.
func (g *Grid) barred(t *switchgear) bool {
	return slices.ContainsFunc(g.switches, func(other *switchgear) bool { return other != t && other.shares(t) && other.position == plan.Away })
}

func (t *switchgear) shares(other *switchgear) bool {
	return slices.ContainsFunc(other.feeders, func(feeder int) bool { return slices.Contains(t.feeders, feeder) })
}

// askTransfer starts a transfer or a restoration between two feeders that are not busy.
//
// A feeder takes part in one transfer at a time, and a request that finds none free is dropped. An island still forms by itself
// while a tie is being prepared, but not once that has closed.
//
//reference:testbed The grid and its devices
func (g *Grid) askTransfer(request *timeline.Transfer, scheduled time.Duration) {
	free := slices.DeleteFunc(slices.Clone(g.switches), func(t *switchgear) bool {
		suits := !t.restores && t.site.Refused == ""
		if request.Restores {
			suits = g.mayRestore(t)
		}
		return t.site.Island || !suits || t.withheld || g.busy(t)
	})
	if len(free) > 0 {
		g.ask(free[int(request.Pick*float64(len(free)))], request, scheduled)
	}
}

func (g *Grid) mayRestore(t *switchgear) bool {
	return t.restores || slices.ContainsFunc(g.zones, func(z *plan.Zone) bool { return z.ModeOf(t.site.Index) > 0 })
}

func (g *Grid) ask(t *switchgear, request *timeline.Transfer, scheduled time.Duration) {
	busy := g.busy(t)
	if t.site.Island && request.ByHand {
		busy = g.barred(t) // it forms whatever a tie is waiting for
	}
	switch {
	case t.site.Refused != "" || t.site.Control != plan.Switched && (t.restores || t.site.Island):
		g.decline(t, strings.SplitN("not proven: "+t.site.Refused, "\n", 2)[0])
		return
	case t.wanted || g.Quiet && t.site.Control == plan.Switched:
		return // it is asking already, or may not
	case busy || request.ByHand && t.position != plan.Home:
		g.decline(t, "its feeder is part of a transfer or an island")
		return
	}
	t.wanted, t.byHand, t.returns = true, request.ByHand, request.Returns
	g.change(t.site, plan.Status{Connected: true, Output: plan.FullOutput}, scheduled)
	if request.Restores {
		g.force(t, plan.Open)
	}
	g.timers.Add(scheduled+request.For, func() {
		switch t.wanted = false; {
		case t.site.Control == plan.Switched:
			g.change(t.site, plan.Status{}, g.now)
		case t.position == plan.Home:
			g.end(t, "withdrawn: not permitted in time")
		}
	})
}

func (g *Grid) decline(t *switchgear, why string) {
	g.out.Add(&history.Record{At: g.now, Kind: history.Declined, Node: t.id(), Zone: g.zoneOf(t.feeders[0]), Text: why})
}

// force moves a switch with no command from its node, once no fault is being cleared.
func (g *Grid) force(t *switchgear, to plan.Position) {
	g.whenCalm = append(g.whenCalm, func() {
		if t.wanted && t.position == plan.Home {
			g.move(t, to, "")
		}
	})
}

// Withhold has the operator stop asking for a transfer, or start again. It reports whether the
// transfer is back to normal and not asked for.
func (g *Grid) Withhold(id node.ID, withheld bool) bool {
	t := g.switchOf(id)
	t.withheld = withheld
	return !t.site.status.Connected && t.position == plan.Home
}

// Abort ends a transfer or an island of a grid's previous life. A switch that has a node is left Open for it to close.
func (g *Grid) Abort(id node.ID, why string) {
	switch t := g.switchOf(id); {
	case t == nil:
	case t.site.Control == plan.Switched:
		g.move(t, plan.Open, why)
		g.change(t.site, plan.Status{}, g.now)
	default:
		g.end(t, why)
	}
}

// AtHome reports whether every switch that has a node of its own is Home and not asked for.
func (g *Grid) AtHome() bool {
	return !slices.ContainsFunc(g.switches, func(t *switchgear) bool {
		return t.site.Control == plan.Switched && (t.site.status.Connected || t.position != plan.Home)
	})
}

// moveSwitches moves whatever may move by itself. Nobody switches while a fault is being cleared.
func (g *Grid) moveSwitches() {
	if !g.calm() {
		return
	}
	for _, move := range g.whenCalm {
		move()
	}
	g.whenCalm = nil
	for _, t := range g.switches {
		switched := t.site.Control == plan.Switched
		switch mayMove := t.byHand || !switched && t.site.allowed() > 0; {
		case t.wanted && t.position != plan.Away && (mayMove || switched && g.Hasty) && !g.barred(t):
			g.move(t, plan.Away, "")
		case t.returns && !t.wanted && t.position == plan.Away:
			t.byHand = true
			g.move(t, plan.Home, "returned by itself")
		case t.wanted || t.position != plan.Away || !mayMove || switched: // its node brings it back, under a permit
		default:
			g.end(t, "finished")
		}
	}
}

func (g *Grid) move(t *switchgear, to plan.Position, why string) {
	r := history.Record{At: g.now, Kind: history.Moved, Node: t.id(), Position: to, ByHand: t.byHand, Text: why}
	if t.position = to; to == plan.Away {
		r.Level = 1
	} else {
		t.byHand = false
	}
	g.out.Add(&r)
	for _, index := range g.zones[grid.Local(g.part.Feeders, t.feeders[0])].Sheds(t.site.Index) {
		s := g.sites[node.Site(index)]
		if s.shed = to != plan.Home; s.offered() != s.status {
			g.change(s, s.offered(), g.now)
		}
	}
	if g.arrange(); t.site.Control == plan.Switched {
		g.tell(t.site)
	}
}

func (g *Grid) end(t *switchgear, why string) {
	g.move(t, plan.Home, why)
	g.change(t.site, plan.Status{}, g.now)
}

// arrange brings the topology up to date with the switches.
func (g *Grid) arrange() {
	model, state := g.part.Grid, &g.state
	state.Transfers, state.Islands, state.Opened, g.stale = nil, nil, nil, true
	var formed []int
	for _, t := range g.switches {
		switch index := t.site.inGrid; {
		case t.position == plan.Home:
		case t.forms():
			state.Islands, formed = append(state.Islands, index), append(formed, index)
		case t.site.Island:
			if state.Opened = append(state.Opened, model.Islands[index].Boundary); t.position == plan.Away {
				formed = append(formed, index)
			}
		case t.position == plan.Open:
			state.Opened = append(state.Opened, model.Transfers[index].Open)
		default:
			state.Transfers = append(state.Transfers, index)
		}
	}
	var err error
	if g.tree, err = g.part.TreeWith(state.Transfers, formed); err != nil {
		panic(fmt.Sprintf("transfers %v and islands %v are each sound and share no feeder, and yet: %v", state.Transfers, formed, err))
	}
}

// openByHand takes a branch off supply for a while, unless a fault is being cleared.
func (g *Grid) openByHand(opening *timeline.Opening) {
	r := &g.relays[int(opening.Pick*float64(len(g.relays)))]
	if !g.calm() || slices.Contains(g.opened, r) {
		return
	}
	g.opened = append(g.opened, r)
	g.recordLoad("opened by hand at " + r.id.String())
	g.timers.Add(g.now+opening.For, func() {
		g.opened = slices.DeleteFunc(g.opened, func(other *relay) bool { return other == r })
		g.recordLoad("closed by hand at " + r.id.String())
	})
}

func (g *Grid) zoneOf(feeder int) int { return g.zones[grid.Local(g.part.Feeders, feeder)].Index }
