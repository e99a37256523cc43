package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// orScant gives a restoration that has no headroom a design with a little, if that is as good. It returns the designer of the one that stands.
func (d *designer) orScant(c *change, solved change) *designer {
	scant := &designer{part: d.part, headroom: study.Scant}
	err := scant.design(&solved)
	if err != nil || !solved.matches(c) {
		return d
	}
	*c = solved
	return scant
}

// matches says whether a design is as good as a proven one.
func (c *change) matches(other *change) bool {
	return len(c.unbacked) <= len(other.unbacked) && !other.outdoes(c)
}

// loosen gives more headroom to each relay of a proven restoration whose backups can follow. Usually just one chain is tight.
func (d *designer) loosen(c *change) {
	worlds := []*world{c.ending, c.ordered}
	d.setDeadlines(func(post *bounds.Post) fate { return c.paths.fateOf(c.ending.place(post)) }, worlds)
	for _, post := range slices.Backward(c.ending.Posts) {
		r, ends := c.ending.place(post), c.paths.last()
		for _, headroom := range [...]study.Headroom{study.Slight, study.Scant} {
			roomy := &designer{part: d.part, headroom: headroom, deadlines: d.deadlines, stepped: d.stepped}
			if !d.movable(r) || !ends[r][0].Trips() || roomy.hasRoom(r, ends[r][0], ends, worlds) {
				break
			}
			next := d.raised(post, roomy.fit(r, ends, worlds, final), ends, worlds)
			if next != nil && (roomy.endOn(c, next) || d.endOn(c, next)) {
				break
			}
		}
	}
}

// endOn gives a restoration other last groups, and says so, if it is then proven and as good.
func (d *designer) endOn(c *change, ends paths) bool {
	p, other := d.still(), *c
	for r, end := range ends {
		if end[0] != d.normal[r] {
			p[r] = append(p[r], end...)
		}
	}
	other.order = nil
	if d.consider(&other, p) != nil || other.order.depth() > max(mostWaves, c.order.depth()) || len(other.failures()) > 0 {
		return false
	}
	d.proveBackups(&other)
	if !other.matches(c) {
		return false
	}
	*c = other
	return true
}

// raised returns some ends with a post on another group, and new groups for the relays before it that need them. It is nil if one fails.
func (d *designer) raised(post *bounds.Post, group *Group, ends paths, worlds []*world) paths {
	next := slices.Clone(ends)
	next[worlds[0].place(post)] = []*Group{group}
	for by := post; by != nil; by = by.Parent {
		r := worlds[0].place(by)
		if !next[r][0].Trips() || suits(r, next, worlds) {
			continue
		}
		if by == post || !d.movable(r) {
			return nil
		}
		next[r] = []*Group{d.fit(r, next, worlds, final)}
		if !suits(r, next, worlds) {
			return nil
		}
	}
	return next
}
