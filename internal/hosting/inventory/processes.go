package inventory

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// AgentProcesses is the placement itself, since a machine has one process.
func (p Placement) AgentProcesses(Stations) Placement { return p }

// Successions is that of Placement.
func Successions(p Placement, stations Stations) map[int]node.Succession {
	return p.Successions(stations)
}
