package sim

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// Shuffle says which agents are given a random succession, in place of their layout's.
type Shuffle int

// The shuffles.
const (
	Unshuffled Shuffle = iota
	// ByZone gives all of a zone's agents the same.
	ByZone
	// ByLife has them disagree, as they do while a new layout is rolled out.
	ByLife
)

// succession is what an agent of a zone is given as it starts.
func (s *station) succession(zone int) node.Succession {
	switch agents := s.Zone(zone).Agents; s.run.Shuffle {
	case ByZone:
		return s.run.dice.For(-7).For(zone).Rand().Perm(agents)
	case ByLife:
		return s.random.Perm(agents)
	default:
	}
	if s.run.timeline.Scenario.Servers == 0 {
		return nil
	}
	return s.Successions[zone]
}
