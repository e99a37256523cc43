package truegrid

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// transfer is the operator's side of a load transfer. The switches move, either way, only
// while the site's limit is 1, and the wish is dropped only once they are back.
type transfer struct {
	site                  *site
	feeders               [2]int
	wanted, moved, byHand bool
	withheld              bool
}

func (g *Grid) addTransfer(s *site) error {
	if s.Refused != "" {
		return nil
	}
	t := &g.part.Grid.Transfers[s.inGrid]
	if _, err := g.part.Tree(s.inGrid); err != nil {
		return fmt.Errorf("transfer %s: %w", t.Name, err)
	}
	g.transfers = append(g.transfers, &transfer{site: s, feeders: [2]int{t.From, t.To}})
	return nil
}

// askTransfer starts a transfer between two feeders that are not part of one already.
func (g *Grid) askTransfer(request *timeline.Transfer, scheduled time.Duration) {
	var busy []int
	for _, t := range g.transfers {
		if t.site.status.Connected {
			busy = append(busy, t.feeders[:]...)
		}
	}
	free := slices.DeleteFunc(slices.Clone(g.transfers), func(t *transfer) bool {
		return t.withheld || slices.Contains(busy, t.feeders[0]) || slices.Contains(busy, t.feeders[1])
	})
	if len(free) == 0 {
		return
	}
	t := free[int(request.Pick*float64(len(free)))]
	t.wanted, t.byHand = true, request.ByHand
	g.change(t.site, plan.Status{Connected: true, Output: plan.FullOutput}, scheduled)
	g.timers.Add(scheduled+request.For, func() {
		if t.wanted = false; !t.moved {
			g.end(t, "withdrawn: not permitted in time")
		}
	})
}

// Withhold has the operator stop asking for a transfer, or start again. It reports whether the
// transfer is back to normal and not asked for.
func (g *Grid) Withhold(id node.ID, withheld bool) bool {
	for _, t := range g.transfers {
		if t.site.Index == id.Index() {
			t.withheld = withheld
			return !t.site.status.Connected
		}
	}
	return true
}

// moveTransfers moves whatever may move. Nobody switches while a fault is being cleared.
func (g *Grid) moveTransfers() {
	for _, t := range g.transfers {
		if t.wanted == t.moved || t.site.allowed() == 0 && !t.byHand || !g.calm() {
			continue
		}
		t.moved, t.site.inForce, g.stale = t.wanted, 0, true
		if t.moved && !t.byHand {
			t.site.inForce = 1
		}
		g.state.Transfers = slices.DeleteFunc(slices.Clone(g.state.Transfers), func(other int) bool { return other == t.site.inGrid })
		if t.moved {
			g.state.Transfers = append(g.state.Transfers, t.site.inGrid)
			g.out.Add(&history.Record{At: g.now, Kind: history.Moved, Node: node.Site(t.site.Index), Level: 1, ByHand: t.byHand})
		} else {
			g.end(t, "finished")
		}
		g.tree = g.topology()
	}
}

func (g *Grid) end(t *transfer, reason string) {
	g.out.Add(&history.Record{At: g.now, Kind: history.Moved, Node: node.Site(t.site.Index), ByHand: t.byHand, Text: reason})
	g.change(t.site, plan.Status{}, g.now)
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

func (g *Grid) topology() *grid.Tree {
	tree, err := g.part.Tree(g.state.Transfers...)
	if err != nil {
		panic(fmt.Sprintf("transfers %v are each sound and share no feeder, and yet: %v", g.state.Transfers, err))
	}
	return tree
}
