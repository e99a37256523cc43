package picture

import (
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Most of what a question costs an idle server is waking a loop, and a packet each way. So a slot has the zones that lie
// together among a server's loops, however many it has. Their questions then share packets, a wake-up and one beat.

// InSlots deals zones out to the slots of a round.
func InSlots(zones []*Zone) (slots [Slots][]*Zone) {
	for _, z := range zones {
		slot := host.SpotOf(node.Agent(z.Plan.Index, 0)) * Slots >> 16
		slots[slot] = append(slots[slot], z)
	}
	return slots
}
