package world

import (
	"maps"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// Keys says which of each node's keys a node has been given. They are numbered from 0, so the zero
// Keys has everyone's first. Its maps are never changed.
type Keys struct {
	InUse map[node.ID]int
	// Also has the second key that is accepted, while one is being changed.
	Also map[node.ID]int
}

// next returns the keys in use once those of some nodes have changed.
func (k Keys) next(changing []node.ID) map[node.ID]int {
	next := map[node.ID]int{}
	maps.Copy(next, k.InUse)
	for _, id := range changing {
		next[id]++
	}
	return next
}

// ListKeys puts in a header each public key that a station's agents can have in a run.
func ListKeys(h *history.Header, t *timeline.Timeline, station *timeline.Station, key func(id node.ID, number int) history.Hash) {
	for _, zone := range station.Zones {
		for _, id := range node.Agents(zone) {
			h.Keys[id] = key(id, 0)
			for i := range t.Scenario.Operation.All() {
				h.LaterKeys[id] = append(h.LaterKeys[id], key(id, i+1))
			}
		}
	}
}
