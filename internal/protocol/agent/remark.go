package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// HearRemark is zone.HearRemark. An agent that does not lead has logged nothing of it.
func HearRemark(a *Agent, now node.Time, from node.ID, act node.Act) (outdatedBy time.Time, logged bool) {
	if a.leader == nil || !a.leader.Granting() {
		return time.Time{}, false
	}
	return zone.HearRemark(a.leader, now, from, act)
}
