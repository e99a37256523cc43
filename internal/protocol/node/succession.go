package node

import "slices"

// Succession lists a zone's agents by index, in the order in which they should lead. It may be empty, and bears only on speed:
// any agent can still be elected, and agents need not agree on it.
type Succession []int

// Before returns the agents that come before one.
func (s Succession) Before(agent int) Succession { return s[:max(0, slices.Index(s, agent))] }

// Turn is an agent's place among those that could replace a leader, from 0. With no succession, the next agent along is first.
func (s Succession) Turn(agent, leader, agents int) int {
	if len(s) == 0 {
		return (agent - leader - 1 + agents) % agents
	}
	before := s.Before(agent)
	if slices.Contains(before, leader) {
		return len(before) - 1
	}
	return len(before)
}

// Preferred is the agent's succession, or else an empty one.
func (c *Config) Preferred() Succession {
	if c.Succession == nil {
		return nil
	}
	return c.Succession()
}

// Fits reports whether it is empty, or has each of so many agents once.
func (s Succession) Fits(agents int) bool {
	for agent := range s {
		if !slices.Contains(s, agent) {
			return false
		}
	}
	return len(s) == 0 || len(s) == agents
}
