package agent

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// HearRemark is zone.HearRemark. An agent that does not lead has logged nothing of it.
func HearRemark(a *Agent, now node.Time, act node.Act) (logged bool) {
	return a.leader != nil && a.leader.Granting() && zone.HearRemark(a.leader, now, act)
}
