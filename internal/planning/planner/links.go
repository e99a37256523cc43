package planner

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Links finds the fuses that blow on load, or before a fuse beyond them. By the fuses' names, it gives the smallest standard link
// that would not, or an empty one if there is none. The proof judges them afterwards, like any others.
func (t *Trier) Links(g *grid.Grid) map[string]protection.Link {
	studies, _ := studiesOf(g) // a try gives the same error
	links := map[string]protection.Link{}
	for _, s := range studies {
		t.work.Add(int64(workOf(s)))
		order, _ := s.Order()
		judge, fuses := proof.NewJudge(s, func(int) bool { return false }), map[study.Unit]*protection.Settings{}
		for _, u := range order {
			relay := s.Relay(u)
			if u.Reverse() || !study.Melts(relay) || !s.InService(u) {
				continue
			}
			duty := s.Duties[u][0]
			duty.Weakest = nil // a larger link reaches no further
			holds := func(fuse *protection.Settings) bool {
				return judge.Duty(u, &duty, fuse) == nil && !slices.ContainsFunc(duty.Links, func(l study.Link) bool {
					return fuses[l.Primary] != nil && !judge.Trails(u, &l, fuse, fuses[l.Primary])
				})
			}
			fuses[u] = relay.Fixed
			if holds(relay.Fixed) {
				continue
			}
			links[relay.Name], fuses[u] = "", nil
			for _, link := range protection.LinksAbove(&relay.Fixed.Phase) {
				if larger, _ := link.Settings(); holds(larger) {
					links[relay.Name], fuses[u] = link, larger
					break
				}
			}
		}
	}
	return links
}
