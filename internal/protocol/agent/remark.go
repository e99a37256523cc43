package agent

import "github.com/epochrelay/epochrelay/internal/protocol/node"

// HearRemark is zone.Leader.HearRemark. An agent that does not lead has logged nothing of it.
func (a *Agent) HearRemark(now node.Time, act node.Act) (logged bool) {
	return a.leader != nil && a.leader.Granting() && a.leader.HearRemark(now, act)
}
