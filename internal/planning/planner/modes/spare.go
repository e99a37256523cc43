package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
)

// A bypassed relay trips nothing. A change may go on without it if the others, in the same order, are safe
// in every state that they can reach, and in normal.

// without returns the paths with a relay at rest all along its own.
func (p paths) without(relay int) paths {
	less := slices.Clone(p)
	less[relay] = slices.Repeat([]*Group{resting}, len(p[relay]))
	return less
}

// spares lists those of a zone's relays without which a change is proven, one at a time.
//
// A supplier's relay on the way to a tie is never spared. On a feeder without `fire_risk`, the first laterals are not tried. While a
// relay is bypassed only the grid's resistances are proven, and not a fast trip's 40 Ω.
//
//reference:modes What is proven
func (m *Modes) spares(c *change, zone int) (relays []int) {
	home, err := m.home(zone, plan.Ordered, careful)
	if err != nil {
		return nil
	}
	for r := range c.paths {
		less := *c
		less.paths = c.paths.without(r)
		// With no other move, a lost log would leave no trace of the mode.
		others := slices.ContainsFunc(c.order, func(o move) bool { return o.relay != r && m.relay(o.relay).Feeder == zone })
		if m.relay(r).Feeder == zone && len(m.others[r]) > 0 && others && !c.feedsAnother(r) && c.pairsWithout(r) && home.safe(m.still().without(r), nil) &&
			!slices.ContainsFunc(c.passed(), func(w *world) bool { return !w.safe(less.paths, c.order) }) && (c.ending == nil || c.ending.safe(less.paths.last(), nil)) &&
			(c.kind != plan.Island || slices.Equal(m.sheds(c.ending, c.paths), m.sheds(c.ending, less.paths))) {
			relays = append(relays, r)
		}
	}
	if c.base != nil { // it returns to that
		also := m.spares(c.base, zone)
		return slices.DeleteFunc(relays, func(r int) bool { return !slices.Contains(also, r) })
	}
	return relays
}

func (c *change) pairsWithout(relay int) bool {
	return !slices.ContainsFunc(c.pairings, func(p pairing) bool { return !p.safe(p.ends.without(relay), nil) })
}

// feedsAnother says whether a relay of the supplier has one of the other zone's beyond it. Each zone may have a relay out, and no proof has both.
func (c *change) feedsAnother(relay int) bool {
	if c.kind != plan.Restoration {
		return false
	}
	w, own := c.ending, c.ending.postOf(relay)
	return own != nil && slices.ContainsFunc(w.Posts, func(post *bounds.Post) bool {
		return w.relay(post).Feeder != w.relay(own).Feeder && isBeyond(post, own)
	})
}
