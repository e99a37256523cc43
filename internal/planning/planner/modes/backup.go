package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Backup is given up by a mode that has unbacked relays, in any of its zones.
const Backup = "backup"

// reliance is a backup on a group, that must clear a post's lines if the breaker of their primary fails.
type reliance struct {
	bounds.Sight
	group   *Group
	primary *bounds.Post
}

// reliances lists those of every state that an order can reach.
func (w *world) reliances(p paths, o order) (list []reliance) {
	closures, index := o.closures()
	var beyond func(r reliance, before []stance)
	beyond = func(r reliance, before []stance) {
		for _, post := range r.Of.Children {
			for step, group := range p[w.place(post)] {
				next, stances := r, append(slices.Clip(before), stance{w.place(post), step})
				if next.Of = post; group.Trips() && r.primary != nil || !reaches(stances, closures, index) {
					continue
				} else if group.Trips() {
					next.primary = post
				}
				if next.primary != nil && w.relay(next.primary).NoBackup == "" {
					list = append(list, next)
				}
				beyond(next, stances)
			}
		}
	}
	for _, post := range w.Posts {
		for step, group := range p[w.place(post)] {
			if group.Trips() {
				beyond(reliance{Sight: bounds.Sight{By: post, Of: post}, group: group}, []stance{{w.place(post), step}})
			}
		}
	}
	return list
}

// lapse is a reliance that does not hold, with the faults that it is for.
type lapse struct {
	reliance
	weakest []study.Weak
}

// lapses lists the backups that, in some state that an order can reach, are not proven to clear a fault in time.
func (p *part) lapses(w *world, paths paths, o order) (lapses []lapse) {
	list := slices.DeleteFunc(w.reliances(paths, o), func(r reliance) bool {
		// The ladders' own proof has these.
		asInNormal := w.Transfer == study.Normal && w.battery == nil && r.group == p.normal[w.place(r.By)]
		return asInNormal && r.Of.Parent == r.By && !w.yields(r.By) && !w.yields(r.Of)
	})
	sights := make([]bounds.Sight, len(list))
	for i, r := range list {
		sights[i] = r.Sight
	}
	solve := bounds.Weakest
	if w.battery != nil {
		solve = w.battery.weakest
	}
	weakest := solve(sights)
	for _, r := range list {
		if r.standsIn() || !w.judge.BacksUp(r.By.Unit, weakest[r.Sight], &r.group.Settings) {
			lapses = append(lapses, lapse{r, weakest[r.Sight]})
		}
	}
	return lapses
}

// proveBackups finds the relays for which a proven change gives up backup, and returns why.
func (p *part) proveBackups(c *change) (all []lapse) {
	c.unbacked = nil
	add := func(w *world, paths paths, o order) {
		for _, l := range p.lapses(w, paths, o) {
			all, c.unbacked = append(all, l), append(c.unbacked, w.place(l.primary))
		}
	}
	for _, w := range c.passed() {
		add(w, c.paths, c.order)
	}
	if c.ending != nil {
		add(c.ending, c.paths.last(), nil)
	}
	slices.Sort(c.unbacked)
	c.unbacked = slices.Compact(c.unbacked)
	return all
}

// widen gives as many of a restoration's relays a backup as it can: by all their backups at once, or else by one after another.
func (d *designer) widen(c *change, lapses []lapse) {
	var backups []int
	for _, l := range lapses {
		backups = append(backups, c.ending.place(l.By))
	}
	slices.Sort(backups)
	if backups = slices.Compact(backups); d.backUp(c, lapses) || len(backups) == 1 {
		return
	}
	var met []lapse
	for _, r := range backups {
		own := slices.DeleteFunc(slices.Clone(lapses), func(l lapse) bool { return c.ending.place(l.By) != r })
		if more := slices.Concat(met, own); len(more) < len(lapses) && d.backUp(c, more) {
			met = more
		}
	}
}

// backUp designs a restoration again, on the same relays, with pickups low enough for the faults of some lapses.
// It keeps that, and says so, if more relays then have a backup.
func (d *designer) backUp(c *change, lapses []lapse) bool {
	d.backs = lapses
	p, failure := d.target(func(post *bounds.Post) fate { return c.paths.fateOf(c.ending.place(post)) }, c.ending, c.ordered)
	wider := *c
	if wider.order = nil; failure != nil || d.consider(&wider, p) != nil || wider.order.depth() > max(mostWaves, c.order.depth()) {
		return false
	}
	if d.proveBackups(&wider); len(wider.unbacked) >= len(c.unbacked) {
		return false
	}
	*c = wider
	return true
}
