// Package truegrid is the simulated grid of one substation. It holds what the sites, ties
// and breakers really do, solves the network, and feeds currents to the relays. It knows
// nothing of epochs or of the coordination table, and does no I/O.
package truegrid

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Output takes the grid's records and feeds. It does not call back.
type Output interface {
	history.Sink
	Feed(equipment.Feed)
}

// Grid is one substation. A driver in real time runs it a little ahead of the clock, so
// that each feed arrives before it comes into force.
type Grid struct {
	part      *grid.Part
	firstZone int
	stream    *timeline.Stream
	out       Output
	solver    *fault.Solver

	now, begin time.Duration
	timers     timeline.Agenda[func()]
	state      fault.State
	tree       *grid.Tree
	// stale is set when the relays' currents may no longer be those of the state.
	stale bool

	relays    []relay
	relayOf   map[node.ID]*relay
	sites     map[node.ID]*site
	sources   []*site
	transfers []*transfer
	faults    faults
	// The relays whose breakers are open, by their own trip or by hand.
	tripped, opened []*relay
}

// New sets up a station as its stream begins. The grid passes over the stream's upsets.
func New(now time.Duration, station *timeline.Station, stream *timeline.Stream, out Output) (*Grid, error) {
	tree, err := station.Part.Tree()
	if err != nil {
		return nil, err
	}
	g := &Grid{
		part: station.Part, firstZone: station.Zones[0].Index, stream: stream, out: out, solver: fault.NewNetwork(station.Part).NewSolver(),
		now: now, begin: node.Never, tree: tree, stale: true,
	}
	g.addRelays(station)
	if err := g.addSites(station); err != nil {
		return nil, err
	}
	for _, action := range stream.Initial {
		g.act(action, now)
	}
	return g, nil
}

// Begin sets the scenario's time zero. Until then the grid stays as it starts.
func (g *Grid) Begin(zero time.Duration) { g.begin = zero }

// Signal takes in what a relay or a site says. The driver steps the grid next.
func (g *Grid) Signal(now time.Duration, s equipment.Signal) {
	g.now = max(g.now, now)
	if site := g.sites[s.Node]; site != nil {
		g.hearSite(site, s)
		return
	}
	switch r := g.relayOf[s.Node]; {
	case r == nil:
	case s.Kind == equipment.Started:
		g.feed(r)
	case s.Kind == equipment.Switching:
		g.aimAt(r)
	case s.Kind == equipment.Tripped:
		g.timers.Add(s.At+Breaker, func() { g.openBreaker(r) })
	}
}

// Step does what is due, and returns when it next needs to be called.
func (g *Grid) Step(now time.Duration) time.Duration {
	g.now = max(g.now, now)
	for {
		switch action, timer := g.actionDue(), g.timers.Due(); {
		case timer <= min(action, g.now):
			g.timers.Take()()
		case action <= g.now:
			g.act(g.stream.Take(), action)
		default:
			g.moveTransfers()
			g.strike()
			g.solve()
			return min(action, g.timers.Due())
		}
	}
}

func (g *Grid) actionDue() time.Duration {
	if g.begin == node.Never || g.stream.Due() == node.Never {
		return node.Never
	}
	return g.begin + g.stream.Due()
}

func (g *Grid) act(a timeline.Action, scheduled time.Duration) {
	switch {
	case a.Site != nil:
		s := g.sites[node.Site(a.Site.Site)]
		s.scripted = a.Site.Status
		g.change(s, s.shaded(), scheduled)
	case a.Load != nil:
		g.state.Load, g.state.SourcePU, g.state.Outage = a.Load.Share, a.Load.SourcePU, a.Load.Outages > 0
		g.recordLoad("")
	case a.Opening != nil:
		g.openByHand(a.Opening)
	case a.Transfer != nil:
		g.askTransfer(a.Transfer, scheduled)
	case a.Fault != nil:
		g.await(a.Fault)
	}
}

// recordLoad notes a change of the network that no node is told of.
func (g *Grid) recordLoad(text string) {
	if g.stale = true; text == "" && g.state.Outage {
		text = "a transformer is out"
	}
	g.out.Add(&history.Record{At: g.now, Kind: history.Load, Zone: g.firstZone, Share: g.state.Load, Text: text})
}

// solve brings the relays' currents up to date.
func (g *Grid) solve() {
	if !g.stale {
		return
	}
	g.stale = false
	g.state.Tripped = nil
	for _, r := range slices.Concat(g.tripped, g.opened) {
		g.state.Tripped = append(g.state.Tripped, r.index)
	}
	g.solver.Set(g.state)
	if g.faults.burning == nil {
		g.measure(g.solver.Flow())
		return
	}
	g.measure(g.solver.Solve(g.faults.burning.Fault))
	g.recordCurrents()
}
