package sim

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// starvedBacklog is how long a datagram waits on a starved server. The checker does not allow for it, so it must leave P4 in reach.
	starvedBacklog = 15 * time.Millisecond
	// starvingTurns is more than the servers, so that some spells starve none.
	starvingTurns = 6
)

// starved reports whether the process has agents, and it is their server's turn.
func (u *pulse) starved() bool {
	r := u.station.run
	if r.StarvingSpell == 0 || u.name.Role() != node.RoleAgent {
		return false
	}
	spell := int(u.station.now / r.StarvingSpell)
	return u.name.Index() == r.dice.For(-11).For(spell).Rand().IntN(starvingTurns)
}

func (u *pulse) backlog() time.Duration {
	if u.starved() {
		return starvedBacklog
	}
	return 0
}
