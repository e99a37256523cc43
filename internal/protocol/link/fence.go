package link

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Fence cuts a node off from its agents, as a partition would, while its plan is changed.
type Fence struct {
	// Standing has the number of each change that has put it up.
	Standing []int
	// quietAt is when the last agent that it let through has no more effect.
	quietAt node.Time
}

func (f *Fence) up() bool { return len(f.Standing) > 0 }

// Admits reports whether a message is let through.
func (f *Fence) Admits(now node.Time, from node.ID) bool {
	if from.Role() != node.RoleAgent {
		return true
	}
	if !f.up() {
		f.quietAt = now + plan.Promise
	}
	return !f.up()
}

// Obeys reports whether an agent could still have an effect.
func (f *Fence) Obeys(now node.Time) bool { return !f.up() || now < f.quietAt }
