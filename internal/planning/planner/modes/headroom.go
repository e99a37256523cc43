package modes

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// headrooms are those that a change is designed with, in turn. Only a restoration has relays on another feeder, which should
// not have to change as this one grows. The other modes need their sensitivity more.
func (c *change) headrooms() []study.Headroom {
	if c.kind == plan.Restoration {
		return []study.Headroom{study.Ample, study.Slight, study.None}
	}
	return []study.Headroom{study.Slight, study.None}
}

// unbeatable says whether a design with less headroom is not worth trying.
func (c *change) unbeatable() bool { return c.sound() && len(c.unbacked) == 0 }

// sound says whether a design has all that its kind looks for, backups aside.
func (c *change) sound() bool {
	switch {
	case c.refused != "":
		return false
	case c.kind == plan.Restoration:
		return len(c.order) == 0 || c.prompt()
	case c.kind == plan.Island:
		return c.live != nil
	}
	return c.sharp()
}

// outdoes says whether a design is enough better than another to be worth its headroom, or its being loaded already.
func (c *change) outdoes(other *change) bool {
	switch {
	case c.refused != "" || other.refused != "":
		return other.refused != ""
	case c.kind == plan.Ordered:
		return !c.renamed && (other.renamed || c.betters(other))
	}
	return c.sound() && !other.sound()
}

// backsMore says whether a design with some headroom is as good as a roomier one, and is worth taking for its backups.
// Ample headroom gives way to any one backup. The last of it gives way only to a mode that then has them all.
func (c *change) backsMore(roomier *change, headroom study.Headroom) bool {
	more := len(c.unbacked) < len(roomier.unbacked) && (headroom != study.None || len(c.unbacked) == 0)
	return more && c.refused == "" && !roomier.outdoes(c)
}

// Blunt lists the feeders whose fast trip is lacking, has over two levels or takes over three waves. Headroom in normal's groups can cause that.
func (m *Modes) Blunt() (feeders []int) {
	for _, c := range m.list {
		if c.lacksFastTrip() || c.name == plan.FastTrip && (!c.twoLevels() || !c.brief()) {
			feeders = append(feeders, c.feeder)
		}
	}
	return feeders
}

// BlunterThan lists the feeders whose fast trip is blunt where another design's is not, or takes longer than that.
func (m *Modes) BlunterThan(other *Modes) []int {
	feeders := slices.DeleteFunc(m.Blunt(), func(feeder int) bool { return slices.Contains(other.Blunt(), feeder) })
	for _, c := range m.list {
		isBeatenBy := func(rival *change) bool {
			return rival.name == plan.FastTrip && rival.feeder == c.feeder && rival.refused == "" && rival.speed.longestS < c.speed.longestS
		}
		if c.name == plan.FastTrip && slices.ContainsFunc(other.list, isBeatenBy) {
			feeders = append(feeders, c.feeder)
		}
	}
	return feeders
}
