package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// fence cuts a node off from its agents, as a partition would, while its plan is changed.
type fence struct {
	up bool
	// quietAt is when the last agent that it let through has no more effect.
	quietAt node.Time
}

// Fence has the node ignore its agents, or hear them again.
func (n *Node) Fence(up bool) { n.fence.up = up }

func (f *fence) admits(now node.Time, from node.ID) bool {
	if from.Role() != node.RoleAgent {
		return true
	}
	if !f.up {
		f.quietAt = now + plan.Promise
	}
	return !f.up
}

func (f *fence) obeys(now node.Time) bool { return !f.up || now < f.quietAt }
