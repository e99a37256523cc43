package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// running is a plan whose modes keep their groups wherever those are still proven. The zero value has none.
type running struct {
	plan *plan.Plan
	// ladders has nil for a relay that can keep no group.
	ladders []study.Ladder
}

// Keep has Plan try each mode's running groups before it designs any.
func (a *Ahead) Keep(p *plan.Plan, ladders []study.Ladder) { a.running = running{p, ladders} }

// pathsOf gives a change's running groups, or nil if it has none or a relay cannot keep its own.
func (r running) pathsOf(p *part, c *change) paths {
	if r.plan == nil {
		return nil
	}
	kept := p.still()
	for _, feeder := range c.zones() {
		zone := r.plan.Zones[feeder]
		number, _ := zone.ModeNamed(c.name)
		if number == 0 {
			return nil
		}
		for i, path := range zone.Paths(&zone.Modes[number-1]) {
			place := p.RelayNamed(zone.Relays[i].Name)
			if len(path) == 1 || place < 0 {
				continue
			}
			for _, number := range path[1:] {
				group := &Group{Settings: study.Reenter(p.relay(place), *zone.Relays[i].Settings(number)), Number: len(p.ladders[place]) + 1}
				if !group.Trips() {
					group = resting
				}
				kept[place] = append(kept[place], group)
			}
			if r.ladders[place] == nil || !p.movable(place) || p.holds(place, kept[place], len(path)-1) != nil {
				return nil
			}
		}
	}
	return kept
}

// keep returns a solved change on its running groups, with a new one for each relay whose own fails. It is nil if that is not proven.
func (r running) keep(p *part, solved change) *change {
	kept := r.pathsOf(p, &solved)
	if kept == nil {
		return nil
	}
	if c := r.prove(p, solved, kept); c != nil {
		return c
	}
	if solved.name == plan.HeadAlone { // it may fail only on the groups that it shares with fast trip
		if c := r.prove(p, solved, kept.straight()); c != nil {
			return c
		}
	}
	if solved.kind == plan.Restoration { // its groups may need the closer bounds
		if away, err := p.away(solved.index, true); err == nil {
			solved.ending = away
		}
		if c := r.prove(p, solved, kept); c != nil {
			return c
		}
	}
	for _, headroom := range solved.headrooms() {
		for _, stepped := range [...]bool{false, true} {
			d := &designer{part: p, headroom: headroom, stepped: stepped}
			if c := r.prove(p, solved, d.mend(&solved, kept, r.isLive(&solved))); c != nil {
				return c
			}
		}
	}
	return nil
}

// straight returns the paths without the groups that they only pass.
func (p paths) straight() paths {
	less := slices.Clone(p)
	for r, path := range p {
		less[r] = slices.Compact([]*Group{path[0], path[len(path)-1]})
	}
	return less
}

// isLive says whether a change's running mode suits the normal topology too.
func (r running) isLive(c *change) bool {
	zone := r.plan.Zones[c.feeder]
	number, _ := zone.ModeNamed(c.name)
	return !zone.Modes[number-1].Isolated
}

// prove returns a solved change on some paths, if they give what the running mode does.
func (r running) prove(p *part, c change, paths paths) *change {
	failures := (&verifier{p, make([]Given, len(p.normal))}).judgePaths(&c, paths)
	needsOutage := c.ordered == nil && r.isLive(&c)
	if len(failures) > 0 || needsOutage || c.kind == plan.Ordered && !c.fast() {
		return nil
	}
	c.kept = true
	return &c
}

// mend returns some paths with new ends for the relays that move, trip, and either fail or hold up a backup that does.
func (d *designer) mend(c *change, kept paths, live bool) paths {
	worlds := []*world{c.ending, c.ordered}
	if c.kind == plan.Island && live {
		worlds = []*world{d.onGrid(c), c.ending}
	}
	worlds = slices.DeleteFunc(worlds, func(w *world) bool { return w == nil })
	p, ends := slices.Clone(kept), kept.last()
	exact := &designer{part: d.part}
	for _, each := range [...]*designer{d, exact} {
		each.setDeadlines(func(post *bounds.Post) fate { return kept.fateOf(worlds[0].place(post)) }, worlds)
	}
	for _, post := range slices.Backward(worlds[0].Posts) {
		r := worlds[0].place(post)
		if kept.fateOf(r) == refits && (!exact.meets(r, ends[r][0], worlds[0]) || !suits(r, ends, worlds)) {
			ends[r] = []*Group{d.fit(r, ends, worlds, final)}
			p[r] = append(slices.Clone(p[r][:len(p[r])-1]), ends[r]...)
		}
	}
	return p
}
