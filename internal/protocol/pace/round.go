package pace

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Most of what an idle zone's chore costs is waking a thread and fetching the zone's state. So all of its chores
// are done in one round each second, which it shares with its neighbours. No shift is so long as to delay a move.
const roundEvery, shifts, zonesInAShift = time.Second, 20, 4

// Round brings a time forward to the last of a zone's rounds that is no later.
func Round(at node.Time, zone int) node.Time {
	phase := time.Duration(zone/zonesInAShift%shifts) * roundEvery / shifts
	return (at - phase).Truncate(roundEvery) + phase
}
