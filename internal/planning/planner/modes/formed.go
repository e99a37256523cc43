package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// An island that forms by itself finds its relays on normal's groups, which must keep their margins in it.

// What an island gives up, where they are not proven to.
const (
	MarginsUntilMoved = "margins until its relays have moved"
	BackFedUntilMoved = "margins of back-fed relays until they have moved"
)

func (m *Modes) islands() []*change {
	return slices.DeleteFunc(slices.Clone(m.list), func(c *change) bool { return c.kind != plan.Island || c.refused != "" })
}

// Formed returns a study in which each pair must also keep its margin at the currents of the
// proven islands, or nil if there are none. It leaves out the relays that a battery feeds backwards.
func (m *Modes) Formed(s *study.Study) *study.Study {
	if len(m.islands()) == 0 {
		return nil
	}
	formed := *s
	formed.Duties = slices.Clone(s.Duties)
	for _, c := range m.islands() {
		w := c.ending
		for _, relay := range w.Posts {
			if u := w.unit(relay); !relay.Reversed {
				links := w.links(&formed, relay)
				for i := range links {
					links[i].Worst.Line = s.Part.Lines[links[i].Worst.Line]
				}
				formed.Duties[u] = slices.Clone(formed.Duties[u])
				formed.Duties[u][0].Links = slices.Concat(formed.Duties[u][0].Links, links)
			}
		}
	}
	return &formed
}

// FormedIslands lists the grid's islands that Formed covers.
func (m *Modes) FormedIslands() (islands []int) {
	for _, c := range m.islands() {
		islands = append(islands, c.index)
	}
	return islands
}

// NameUnformed has each island say which margins of normal's groups are not proven in it. Proven says that they hold in
// the Formed study. A relay that is fed backwards may pick up forwards, since the battery's limit turns the currents.
func (m *Modes) NameUnformed(proven bool) {
	for _, c := range m.islands() {
		switch w := c.ending; {
		case !proven:
			w.givesUp = append(w.givesUp, MarginsUntilMoved)
		case slices.ContainsFunc(w.Posts, func(post *bounds.Post) bool { return post.Reversed }):
			w.givesUp = append(w.givesUp, BackFedUntilMoved)
		}
	}
}

// Proven counts the changes that are.
func (m *Modes) Proven() int {
	return len(slices.DeleteFunc(slices.Clone(m.list), func(c *change) bool { return c.refused != "" }))
}

func (w *world) unit(post *bounds.Post) study.Unit {
	return study.UnitOf(w.place(post), post.Unit.Reverse())
}

// flat restates a bound for another study, with every site at nameplate.
func (w *world) flat(s *study.Study, b *study.Bound) *study.Bound {
	return s.NewBound(int32(b.At[w.Top()]), nil)
}

// links restates for another study those from a relay to the next ones.
func (w *world) links(s *study.Study, relay *bounds.Post) (links []study.Link) {
	for _, post := range w.trailed(relay, relay) {
		for _, link := range relay.Spans[post].Links {
			link.Primary, link.Through, link.Excess = w.unit(post), w.flat(s, link.Through), w.flat(s, link.Excess)
			links = append(links, link)
		}
	}
	return links
}
