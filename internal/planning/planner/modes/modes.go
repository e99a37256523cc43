// Package modes plans a feeder's other defaults (fast trip, restoration and islands), and proves
// the way to each as a partial order of moves.
//
// Only hazards.go, yield.go, prove.go and backup.go bear on safety. The rest looks for groups and orders that pass them.
package modes

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/crew"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// change is the way from normal to one mode, or why there is none.
type change struct {
	name string
	kind plan.Kind
	// feeder is the mode's zone: in a restoration the supplier, beside the one that is fed.
	feeder, fed int
	// Unless it is ordered, index is its transfer or island in the grid, and site that switch's place in the plan.
	index, site int

	paths paths
	order order
	// Every state of the order must be safe in ordered, and the last one in ending. Either may be nil.
	ordered, ending *world
	// rest is what the grid still feeds of an island's feeder, where every state must be safe too. It is nil if none of that moves.
	rest      *world
	groundOhm float64
	speed     speed
	// unbacked are the relays whose backups are not proven to clear all of their faults.
	unbacked []int
	// live is another design of an island, which suits the grid too.
	live *change
	// A restoration for a fire day moves one feeder, from its fast trip, which is base. plain is the same restoration on any other day.
	base, plain *change
	// first is the fast trip whose order it is to extend. kept says that it has its running groups.
	first *change
	kept  bool
	// pairings are a restoration's other ends, with the other feeder in another change.
	pairings []pairing

	refused string
	// shortfall is why a fast trip is not one. The change is then refused, or only stops reclosing.
	shortfall *plan.Shortfall
	// renamed says that it was asked for as a fast trip, and is no-reclose.
	renamed bool
}

func (c *change) refuse(why string) { c.refused = why }

func (c *change) zones() []int {
	if c.base != nil {
		return c.base.zones()
	}
	if c.kind == plan.Restoration {
		return []int{c.feeder, c.fed}
	}
	return []int{c.feeder}
}

// asked lists the changes that the grid asks for. Where groups run short, they go to those that come first.
func (p *part) asked() []*change {
	g := p.Part.Grid
	var changes, last []*change
	for _, feeder := range p.Part.Feeders {
		if g.Feeders[feeder].FireRisk {
			changes = append(changes, &change{name: plan.FastTrip, kind: plan.Ordered, feeder: feeder})
			last = append(last, &change{name: plan.HeadAlone, kind: plan.Ordered, feeder: feeder})
		}
	}
	for _, i := range p.Part.Islands {
		changes = append(changes, &change{name: g.Islands[i].Name, kind: plan.Island, feeder: g.Islands[i].Feeder, index: i, site: len(g.Sites) + len(g.Transfers) + i})
	}
	for _, i := range p.Part.Permitted() {
		if t := &g.Transfers[i]; t.Restoration {
			changes = append(changes, &change{name: t.Name, kind: plan.Restoration, feeder: t.To, fed: t.From, index: i, site: len(g.Sites) + i})
		}
	}
	return append(changes, last...)
}

// solve gives a change its worlds.
func (p *part) solve(c *change) (err error) {
	if c.kind == plan.Island {
		c.ending, err = p.islandWorld(c.index)
		return err
	}
	if c.ordered, err = p.home(c.feeder, c.kind, c.haste()); err == nil && c.kind == plan.Restoration {
		if c.ending, err = p.away(c.index, false); err == nil {
			err = p.addLeftBehind(c)
		}
	}
	return err
}

// passed lists the worlds in which every state of the order must be safe.
func (c *change) passed() []*world {
	return slices.DeleteFunc([]*world{c.ordered, c.rest}, func(w *world) bool { return w == nil })
}

// failures proves the change.
func (c *change) failures() (failures []proof.Failure) {
	for _, w := range c.passed() {
		failures = append(failures, w.prove(c.paths, c.order)...)
	}
	if c.ending != nil {
		failures = append(failures, c.ending.prove(c.paths.last(), nil)...)
	}
	return failures
}

// Modes are the proven changes of one part, and those that it has to do without.
type Modes struct {
	*part
	list []*change
	// onward has the restorations for a fire day.
	onward []*change
	// others are each relay's groups after its ladder, and rivals what they are measured against.
	others [][]*Group
	rivals []*Rival
}

// Movable says whether a relay can have other modes' defaults. One that is blind for long can only if the grid accepts that.
func Movable(relay *grid.Relay) bool { return pinOf(relay) == "" }

// pinOf is the first of a relay's pins, if it has any.
func pinOf(relay *grid.Relay) plan.Pin { return cmp.Or(pinsOf(relay)...) }

func pinsOf(relay *grid.Relay) (pins []plan.Pin) {
	if relay.Fixed != nil {
		return []plan.Pin{plan.FixedSettings}
	}
	if relay.Groups <= 1 {
		pins = append(pins, plan.OneGroup)
	}
	if relay.SwitchTime > study.BlindAllowance && !relay.AcceptBlind {
		pins = append(pins, plan.BlindForLong)
	}
	return pins
}

// exposes says whether a relay's blind time is left out of every mode's proof.
func exposes(relay *grid.Relay) bool {
	return relay.AcceptBlind && relay.SwitchTime > study.BlindAllowance
}

// allowedBlindS is the blind time that a mode's groups leave room for.
func allowedBlindS(relay *grid.Relay) float64 {
	if exposes(relay) {
		return 0
	}
	return relay.SwitchTime.Seconds()
}

// Room returns how many of a relay's groups the modes that its feeder asks for may need.
func Room(g *grid.Grid) func(*grid.Relay) int {
	wanted := make([]int, len(g.Feeders))
	for i, feeder := range g.Feeders {
		if feeder.FireRisk {
			wanted[i] += 2
		}
	}
	for _, t := range g.Transfers {
		if t.Restoration {
			wanted[t.From]++
			wanted[t.To]++
		}
	}
	for _, island := range g.Islands {
		wanted[island.Feeder]++
	}
	return func(relay *grid.Relay) int {
		groups := wanted[relay.Feeder]
		if groups == 0 || !Movable(relay) {
			return 0
		}
		if relay.Spec().Directional {
			groups++ // for a bridge
		}
		return min(groups, relay.Groups-1)
	}
}

// Plan designs and proves the modes that a part asks for, under its proven ladders.
func (a *Ahead) Plan(s *study.Study, ladders []study.Ladder) (*Modes, error) {
	p, err := newPart(s, ladders)
	if err != nil {
		return nil, err
	}
	a.solving.Wait()
	p.moves, p.homes, p.aways = a.early.moves, a.early.homes, a.early.aways
	m := &Modes{part: p, list: p.asked(), others: make([][]*Group, len(p.normal))}
	var workers errgroup.Group
	for _, c := range m.list {
		workers.Go(func() (err error) {
			a.crew.Do(crew.First/2+a.urgency, func() { err = p.settle(c, a.running) })
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	m.preferLive()
	for i, c := range m.list {
		if m.admitExtended(c); c.refused != "" && c.kind == plan.Island {
			m.list[i] = p.orUnmoved(c)
		}
	}
	m.addOneShots(silence, a.running)
	a.crew.Do(crew.First/2+a.urgency, func() { m.planFireDays(a.running) })
	m.addOneShots(person, a.running)
	return m, nil
}

// orUnmoved gives an island that has no groups of its own the normal defaults, if those are proven in it.
func (p *part) orUnmoved(refused *change) *change {
	c := &change{name: refused.name, kind: refused.kind, feeder: refused.feeder, index: refused.index, site: refused.site}
	if refused.ending == nil || len((&verifier{p, make([]Given, len(p.normal))}).judge(c)) > 0 {
		return refused
	}
	return c
}

// settle gives a change its running groups if they will do, and otherwise new ones with as much headroom as costs it nothing.
func (p *part) settle(c *change, r running) error {
	if err := p.solve(c); err != nil {
		c.refuse(err.Error())
		c.shortfall = unsolved(err)
		return nil
	}
	solved, kept := *c, r.keep(p, *c)
	if kept != nil && (c.kind != plan.Ordered || kept.twoLevels() && (kept.brief() || c.name == plan.HeadAlone)) {
		*c = *kept
		return nil
	}
	var chosen *designer
	for i, headroom := range c.headrooms() {
		tried, d := solved, &designer{part: p, headroom: headroom}
		if err := d.design(&tried); err != nil {
			return err
		}
		if i == 0 || tried.outdoes(c) || tried.backsMore(c, headroom) {
			*c, chosen = tried, d
		}
		if c.unbeatable() {
			break
		}
	}
	if c.kind == plan.Restoration && c.refused == "" && chosen.headroom == study.None {
		chosen.orScant(c, solved).loosen(c)
	}
	if kept != nil && !c.outdoes(kept) {
		*c = *kept
	}
	return nil
}

// design gives a solved change its paths and its order and proves them, or else refuses it.
func (d *designer) design(c *change) error {
	find := map[plan.Kind]func(*change) *proof.Failure{plan.Ordered: d.forFire, plan.Restoration: d.restoration, plan.Island: d.island}[c.kind]
	if failure := find(c); failure != nil {
		c.refuse(failure.String())
		return nil
	}
	if lapses := d.proveBackups(c); len(lapses) > 0 && c.kind == plan.Restoration {
		d.widen(c, lapses)
	}
	if c.live != nil {
		d.proveBackups(c.live)
	}
	if failures := c.failures(); len(failures) > 0 {
		return fmt.Errorf("mode %s: the order that was found fails its proof: %v", c.name, &failures[0])
	}
	return nil
}

// Restores says whether a transfer has a proven mode.
func (m *Modes) Restores(transfer int) bool {
	return slices.ContainsFunc(m.list, func(c *change) bool { return c.kind == plan.Restoration && c.index == transfer && c.refused == "" })
}
